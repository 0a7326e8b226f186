//! Statements and feeds, a page at a time. Every cursor that they give names this ledger.

use kedge_api::{Error, Malformed};
use kedge_ledger::{AccountId, Epoch, Record, ShardId};
use kedge_service::{Cursor, Line, Page, Query, Recorded, Refusal, Reply, Request};

use crate::{Client, Member, access::Errand, network::Committee};

impl Client {
    /// A cursor for a place that is known to be this ledger's, such as that of a record just read.
    /// In a statement, a place with no epoch is taken to be in the account's first home.
    pub fn cursor(&self, place: impl Into<Cursor>) -> Cursor {
        place.into().marked(self.genesis())
    }

    /// Up to `limit` lines of an account's statement, from `from` on. The lines of one page are all
    /// from one of the account's homes. A record's place does not say which, so it is refused as a
    /// cursor once the account has moved.
    pub async fn statement(
        &self,
        account: AccountId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Line, Cursor>, Error> {
        let from = self.own(from.into())?;
        let remaining = self.countdown();
        let is_bare = from.mark.is_none() && from.epoch == Epoch(0) && from != Cursor::default();
        if is_bare && self.access.has_moved(account.bucket()).await? {
            let why = format!(
                "account {account} has moved, and {from} does not say in which of its homes it is; \
                 go on from a page's `next`, or begin again at 0.0"
            );
            return Err(Malformed(why).into());
        }
        self.mark(remaining().lines(account, from, limit).await)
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
        self.mark(self.access.persist(self.committee(shard).await?, Errand::Search, attempt).await)
    }

    /// A caller's cursor, unless it could be another ledger's.
    fn own(&self, from: Cursor) -> Result<Cursor, Error> {
        if !from.fits(self.genesis()) {
            return Err(Error::OtherLedger);
        }
        Ok(from)
    }

    /// Names this ledger in whichever cursor a read has ended with.
    fn mark<T, C: Into<Cursor>>(
        &self,
        read: Result<Page<T, C>, Error>,
    ) -> Result<Page<T, Cursor>, Error> {
        match read {
            Ok(page) => Ok(page.map_next(|next| self.cursor(next))),
            Err(Error::Refused(Refusal::Pruned(kept))) => {
                Err(Refusal::Pruned(self.cursor(kept)).into())
            }
            Err(error) => Err(error),
        }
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
            let from = self.cursor(from);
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
