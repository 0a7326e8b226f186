//! Telling an opening that has been made before from one whose number is somebody else's.

use futures_util::future::try_join_all;
use kedge_api::Error;
use kedge_ledger::Opening;
use kedge_service::{Cursor, Opened, Refusal};

use crate::Client;
use crate::boxed;

/// So many statements are read at once. If none of those accounts was opened as asked, the batch
/// has run into somebody else's numbers, and no more are read.
const AT_ONCE: usize = 32;

impl Client {
    /// A leader goes by an account's present owner. Its statement tells who the first one was.
    #[boxed]
    pub(crate) async fn see_past_rekeys(
        &self,
        openings: &[Opening],
        results: &mut [Opened],
    ) -> Result<(), Error> {
        let remaining = self.countdown();
        let all = openings.iter().zip(results);
        let mut taken = Vec::from_iter(all.filter(|(_, result)| **result == Opened::Taken));
        for group in taken.chunks_mut(AT_ONCE) {
            let client = remaining();
            let found = try_join_all(group.iter().map(|it| client.was_opened(*it.0))).await?;
            if !found.contains(&true) {
                break;
            }
            group.iter_mut().zip(found).filter(|it| it.1).for_each(|(it, _)| *it.1 = Opened::Open);
        }
        Ok(())
    }

    async fn was_opened(&self, opening: Opening) -> Result<bool, Error> {
        if !self.account(opening.account).await?.is_some_and(|it| it.terms.fit_an_opening()) {
            return Ok(false);
        }
        let mut from = Cursor::default();
        loop {
            let page = match self.statement(opening.account, from, 1).await {
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(false),
                page => page?,
            };
            match page.items.first() {
                Some(line) => return Ok(line.recorded.record.opening() == Some(opening)),
                None if page.more => from = page.next,
                None => return Ok(false),
            }
        }
    }
}
