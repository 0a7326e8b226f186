//! Statements and feeds, a page at a time. Every cursor that they give names this ledger.

use kedge_api::{Error, Malformed};
use kedge_ledger::{AccountId, Record, ShardId};
use kedge_service::{Cursor, Line, Page, Query, Recorded, Refusal, Reply, Request};

use crate::{Client, Member, access::Errand, network::Committee};

impl Client {
    /// A cursor for a place that is known to be this ledger's, such as that of a record just read.
    /// With no epoch, it serves in a statement only until the account moves.
    pub fn cursor(&self, place: impl Into<Cursor>) -> Cursor {
        place.into().marked(self.genesis())
    }

    /// Up to `limit` lines of an account's statement, from `from` on. The lines of one page are all
    /// from one of the account's homes. A record's place does not say which, nor does a feed's
    /// cursor, so both are refused once the account has moved.
    pub async fn statement(
        &self,
        account: AccountId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Line, Cursor>, Error> {
        let from = self.own(from.into())?;
        let remaining = self.countdown();
        if !from.names_its_home(self.genesis()) && self.access.has_moved(account.bucket()).await? {
            return Err(Malformed::homeless(account, from).into());
        }
        let read = remaining().lines(account, from, limit).await;
        mark(read, |it| it.marked_for_statement(self.genesis()))
    }

    /// Up to `limit` of a shard's records, from `from` on.
    pub async fn feed(
        &self,
        shard: ShardId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Recorded, Cursor>, Error> {
        let from = self.cursor(self.own(from.into())?);
        let attempt = |member: Member| async move { member.feed(from, limit).await };
        let read = self.access.persist(self.committee(shard).await?, Errand::Search, attempt).await;
        mark(read, |it| self.cursor(it))
    }

    /// A caller's cursor, unless it could be another ledger's.
    fn own(&self, from: Cursor) -> Result<Cursor, Error> {
        if !from.fits(self.genesis()) {
            return Err(Error::OtherLedger);
        }
        Ok(from)
    }

    async fn lines(
        &self,
        account: AccountId,
        mut from: Cursor,
        limit: u32,
    ) -> Result<Page<Line, Cursor>, Error> {
        let (remaining, mut pruned) = (self.countdown(), None);
        let accept = |reply| if let Reply::Statement(it) = reply { Some(it) } else { None };
        let read = async |from: Cursor| {
            let home = remaining().access.home_in(account.bucket(), from.epoch).await?;
            let from = from.marked_for_statement(self.genesis());
            let request = Request::Query(Query::Statement { account, from, limit });
            remaining().access.read(Committee::Shard(home), request, accept).await
        };
        let page = loop {
            from = match read(from).await {
                Ok(page) if page.items.is_empty() && page.next.epoch > from.epoch => page.next,
                Err(Error::Refused(Refusal::Pruned(kept))) if kept.epoch > from.epoch => {
                    *pruned.insert(kept)
                }
                page => break page?,
            };
        };
        // An account has lost nothing with homes that its bucket left before it was opened.
        let is_opening = |line: &Line| matches!(line.recorded.record, Record::Opened(_));
        match pruned {
            Some(kept) if !page.items.first().is_some_and(is_opening) => {
                Err(Refusal::Pruned(kept).into())
            }
            _ => Ok(page),
        }
    }
}

/// Names the ledger in whichever cursor a read has ended with.
fn mark<T>(
    read: Result<Page<T, Cursor>, Error>,
    marked: impl Fn(Cursor) -> Cursor,
) -> Result<Page<T, Cursor>, Error> {
    match read {
        Ok(page) => Ok(page.map_next(marked)),
        Err(Error::Refused(Refusal::Pruned(kept))) => Err(Refusal::Pruned(marked(kept)).into()),
        Err(error) => Err(error),
    }
}
