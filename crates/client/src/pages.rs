//! Statements and feeds, a page at a time. Every cursor that they give names its ledger and its list.

use std::pin::pin;

use futures_util::FutureExt;
use kedge_api::{Error, Malformed};
use kedge_ledger::{AccountId, Amount, Epoch, Height, Home, Place, Posting, Record, ShardId, Side};
use kedge_service::{Cursor, Line, List, Page, Query, Recorded, Refusal, Reply, Request};

use crate::{
    Client, Member,
    access::Errand,
    detour::{settled, with_detour},
    homes::SILENCE,
    network::Committee,
};

/// A page of a statement, or why there is none.
type Lines = Result<Page<Line, Cursor>, Error>;

impl Client {
    /// A cursor for a place that is known to be on `shard` of this ledger, such as that of a record
    /// just read. It serves in that shard's feed, and in the statement of an account that has never
    /// lived anywhere else.
    pub fn cursor(&self, shard: ShardId, place: Place) -> Cursor {
        Cursor::from(place).marked(self.genesis(), List::Feed(shard))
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
        let (from, list): (Cursor, _) = (from.into(), List::Statement(account));
        from.check(self.genesis(), list)?;
        let remaining = self.countdown();
        if !from.names_its_home(self.genesis(), account)
            && self.access.has_moved(account.bucket()).await?
        {
            return Err(Malformed::homeless(account, from).into());
        }
        let read = remaining().lines(account, from, limit).await;
        mark(read, |it| it.marked(self.genesis(), list))
    }

    /// The balance before the first line of `page`, which is `account`'s statement from `from` on. An
    /// account of the genesis or of a restore starts with money that no line shows. An empty page gives
    /// `None`, unless it is the whole statement.
    pub async fn brought_forward(
        &self,
        account: AccountId,
        from: Cursor,
        page: &Page<Line, Cursor>,
    ) -> Result<Option<Amount>, Error> {
        if let Some(first) = page.items.first() {
            return balance_before(first, account).map(Some);
        }
        if page.more || !from.is_beginning() {
            return Ok(None);
        }
        // The present balance is the first one only if the statement is still empty after it is read.
        let (remaining, mut from) = (self.countdown(), page.next);
        let present = self.account(account).await?.ok_or(Refusal::NoSuchAccount(account))?;
        loop {
            let page = remaining().statement(account, from, 1).await?;
            match page.items.first() {
                Some(first) => return balance_before(first, account).map(Some),
                None if page.more => from = page.next,
                None => return Ok(Some(present.balance)),
            }
        }
    }

    /// Up to `limit` of a shard's records, from `from` on.
    pub async fn feed(
        &self,
        shard: ShardId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Recorded, Cursor>, Error> {
        let from: Cursor = from.into();
        from.check(self.genesis(), List::Feed(shard))?;
        let attempt = |member: Member| async move { member.feed(from, limit).await };
        let read = self.access.persist(self.committee(shard).await?, Errand::Search, attempt).await;
        mark(read, |it| self.cursor(shard, it.place))
    }

    async fn lines(&self, account: AccountId, from: Cursor, limit: u32) -> Lines {
        let remaining = self.countdown();
        let mut in_order = pin!(self.lines_in_order(account, from, limit));
        tokio::select! {
            biased;
            lines = &mut in_order => return lines,
            () = self.access.hear_of_epoch_after(account.bucket(), from.epoch) => {}
        }
        let first_lines = |shard| {
            let client = remaining();
            async move { client.first_lines(account, shard, from.epoch, limit).await }
        };
        let detour = async { remaining().access.canvass(first_lines).await };
        with_detour(self.access.detour_turns(), false, in_order.map(settled), SILENCE, detour)
            .await?
    }

    /// Goes from home to home, past those that have no lines.
    async fn lines_in_order(&self, account: AccountId, mut from: Cursor, limit: u32) -> Lines {
        let (remaining, mut pruned, mut last) = (self.countdown(), None, None);
        let page = loop {
            let read = match remaining().access.home_in(account.bucket(), from.epoch, last).await {
                Ok(home) => {
                    last = Some(home);
                    remaining().lines_at(home.shard, account, from, limit).await
                }
                Err(error) => Err(error),
            };
            // An empty page lets the caller keep what has been passed, which a timeout would not.
            let goes_on = pruned.is_some() || remaining().access.timeout > self.access.timeout / 2;
            from = match read {
                Ok(page) if goes_on && is_empty_stay(&page, from.epoch) => page.next,
                Err(Error::Refused(Refusal::Pruned(kept))) if kept.epoch > from.epoch => {
                    *pruned.insert(kept)
                }
                page => break page?,
            };
        };
        match pruned {
            Some(kept) if !begins_with_opening(&page) => Err(Refusal::Pruned(kept).into()),
            _ => Ok(page),
        }
    }

    /// How the whole statement begins, if `shard` can show that `account` was not open by the end of
    /// `epoch`. The homes up to then have no lines of it, and so need not be up.
    async fn first_lines(
        &self,
        account: AccountId,
        shard: ShardId,
        mut epoch: Epoch,
        limit: u32,
    ) -> Result<Option<Lines>, Error> {
        let remaining = self.countdown();
        loop {
            epoch = epoch.next();
            let (home, from) = (Home { shard, epoch }, Cursor::at(epoch, Height(0)));
            let has_ended = match remaining().access.confirm_stay(account.bucket(), home).await {
                Err(Error::Refused(Refusal::Earlier | Refusal::Pruned(_))) => continue,
                stay => stay?,
            };
            match remaining().lines_at(shard, account, from, limit).await {
                Ok(page) if is_empty_stay(&page, epoch) => {}
                Ok(page) => return Ok(begins_with_opening(&page).then_some(Ok(page))),
                Err(Error::Refused(Refusal::Pruned(_))) if has_ended => {}
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(None),
                absent @ Err(Error::Refused(Refusal::NoSuchAccount(_))) => return Ok(Some(absent)),
                Err(error) => return Err(error),
            }
        }
    }

    async fn lines_at(&self, home: ShardId, account: AccountId, from: Cursor, limit: u32) -> Lines {
        let from = from.marked(self.genesis(), List::Statement(account));
        let request = Request::Query(Query::Statement { account, from, limit });
        let accept = |reply| if let Reply::Statement(it) = reply { Some(it) } else { None };
        self.access.read(Committee::Shard(home), request, accept).await
    }
}

/// What `account` held just before `line` of its statement.
fn balance_before(line: &Line, account: AccountId) -> Result<Amount, Error> {
    let own = line.recorded.record.postings().filter(|posting| posting.account == account);
    let signed = |posting: Posting| match posting.side {
        Side::Credit => i128::from(posting.amount.0),
        Side::Debit => -i128::from(posting.amount.0),
    };
    let change: i128 = own.map(signed).sum();
    let before = u64::try_from(i128::from(line.balance.0) - change).map(Amount);
    before.map_err(|_| {
        Error::BadReply(format!("a line of account {account} has an impossible balance"))
    })
}

/// Whether `page` only says to go on at a later home than that of `epoch`.
fn is_empty_stay(page: &Page<Line, Cursor>, epoch: Epoch) -> bool {
    page.items.is_empty() && page.next.epoch > epoch
}

/// An account has no lines in the homes that its bucket left before it was opened.
fn begins_with_opening(page: &Page<Line, Cursor>) -> bool {
    page.items.first().is_some_and(|line| matches!(line.recorded.record, Record::Opened(_)))
}

/// Marks whichever cursor a read has ended with.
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
