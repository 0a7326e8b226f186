//! Giving the later legs of a travelling entry its metadata, which stays in the entry's first block.

use std::sync::Arc;

use kedge_ledger::{Height, Place, ShardId};
use kedge_service::{Cause, Recorded};

use crate::{Error, Event, Source, Stream};

impl<S: Source> Stream<S> {
    /// Completes the causes of `events`, and tells how many are then whole. It waits for the ledger only if
    /// the first would not be.
    pub(crate) async fn complete_causes(
        self: &Arc<Self>,
        events: &mut [Event],
    ) -> Result<usize, Error> {
        for (count, event) in events.iter_mut().enumerate() {
            let Some(cause) = event.cause.as_mut().filter(|it| it.is_partial()) else { continue };
            let cached = cause.first.and_then(|first| self.cache.lock().origin(first));
            let (whole, first_block) = match cached {
                Some((Some(whole), _, blocks)) => (whole, Some(blocks.debit)),
                _ if count == 0 => self.whole_cause(cause).await?,
                _ => return Ok(count),
            };
            // A later shard cannot tell an entry from an exchange, whose steps are not its caller's.
            let step = whole.step.and(cause.step);
            (*cause, event.first_block) =
                (Arc::new(Cause { step, ..(*whole).clone() }), first_block);
        }
        Ok(events.len())
    }

    /// Also gives the block of the leg that the entry has its id from.
    async fn whole_cause(
        self: &Arc<Self>,
        part: &Cause,
    ) -> Result<(Arc<Cause>, Option<(ShardId, Height)>), Error> {
        let denied = || kedge_client::Error::BadReply(format!("a member denies key {}", part.key));
        let Some(first) = part.first else {
            let metadata = self.source().metadata(part.key).await?.ok_or_else(denied)?;
            return Ok((Arc::new(Cause { second_key: None, metadata, ..part.clone() }), None));
        };
        let Recorded { shard, place, .. } = self.source().order(first).await?.ok_or_else(denied)?;
        let mut section = self.section(shard, Place { index: 0, ..place }).await?;
        while section.start < section.next && section.next <= place {
            section = self.section(shard, section.next).await?;
        }
        let entry = section.entries.iter().find(|entry| entry.index == place.index);
        let cause = entry.and_then(|entry| entry.cause.clone()).filter(|it| it.key == part.key);
        Ok((cause.ok_or(Error::Disagreement(shard))?, Some((shard, place.height))))
    }
}
