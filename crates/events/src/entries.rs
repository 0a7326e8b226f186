//! Giving the later legs of a travelling entry its metadata, which stays in the entry's first block.

use std::{ops::ControlFlow, sync::Arc};

use kedge_ledger::{Origin, Place};
use kedge_service::{Cause, Section};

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
            let lacking = || kedge_client::Error::BadReply(format!("no origin of {}", cause.key));
            let origin = cause.origin.ok_or_else(lacking)?;
            let mut start = Place { height: origin.height, index: 0 };
            let whole = loop {
                let section = match self.ask_for(origin.shard, start) {
                    Ok(section) => section,
                    Err(fetch) if count == 0 => fetch.await?,
                    Err(_) => return Ok(count),
                };
                match cause_at(origin, &section) {
                    ControlFlow::Break(found) => break found,
                    ControlFlow::Continue(next) => start = next,
                }
            };
            let whole = whole.filter(|it| it.key == cause.key);
            let whole = whole.ok_or(Error::Disagreement(origin.shard))?;
            // A later shard cannot tell an entry from an exchange, whose steps are not its caller's.
            *cause = Arc::new(Cause { step: whole.step.and(cause.step), ..(*whole).clone() });
        }
        Ok(events.len())
    }
}

/// The cause of the entry that began at `origin`, or else the later section of that block to look in.
fn cause_at(origin: Origin, section: &Section) -> ControlFlow<Option<Arc<Cause>>, Place> {
    let Section { start, next, ref entries, .. } = *section;
    match entries.get(entries.partition_point(|entry| entry.index < origin.index)) {
        None if start < next && next.height == origin.height => ControlFlow::Continue(next),
        first => {
            let cause = first.and_then(|entry| entry.cause.clone());
            ControlFlow::Break(cause.filter(|it| it.origin == Some(origin)))
        }
    }
}
