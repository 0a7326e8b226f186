//! Statements and feeds, a page at a time. Every cursor that they give names its ledger and its list.

use std::{collections::BTreeSet, pin::pin};

use futures_util::FutureExt;
use kedge_api::{Error, Malformed};
use kedge_ledger::{
    AccountId, Amount, Currency, Epoch, Height, Home, Level, Place, Record, ShardId, Timestamp,
};
use kedge_service::{
    Cursor, Line, List, Page, Query, Recorded, Refusal, Reply, Request, Selection,
};

use crate::{
    Client, Member,
    access::Errand,
    boxed,
    corroboration::forwards,
    detour::{settled, with_detour},
    homes::SILENCE,
    network::Committee,
};

/// A page of a statement, or why there is none.
type Lines = Result<Page<Line, Cursor>, Error>;

/// What every home of the account is asked for.
#[derive(Clone, Copy)]
struct Wanted {
    account: AccountId,
    selection: Selection,
    limit: u32,
    /// The stay in which the period ends. No earlier one is cut at that time.
    last_epoch: Epoch,
}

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
        let (genesis, selection, mut from) = (self.genesis(), Selection::default(), from.into());
        let remaining = self.countdown();
        if from.admit(genesis, account, selection).is_err() {
            from.check(genesis, List::Statement(account))?;
            if !from.names_its_home(genesis, account) && self.has_moved(account).await? {
                return Err(Malformed::homeless(account, from).into());
            }
            from = from.marked(genesis, List::Statement(account));
        }
        remaining().selected_statement(account, selection, from, limit).await
    }

    /// As [`statement`](Self::statement), for one period or newest first, and for a cursor that somebody
    /// else has brought. The first page is the one from [`Selection::start`]. Each later one is from the
    /// `next` before it, which is refused with any other account or `selection`.
    #[boxed]
    pub async fn selected_statement(
        &self,
        account: AccountId,
        selection: Selection,
        from: Cursor,
        limit: u32,
    ) -> Result<Page<Line, Cursor>, Error> {
        if selection.since.zip(selection.before).is_some_and(|(since, before)| since >= before) {
            let why = "the period is empty: `before` is the first instant that is left out, so it must be later than `since`";
            return Err(Malformed(why.into()).into());
        }
        let wanted = Wanted { account, selection, limit, last_epoch: Epoch(0) };
        let (genesis, list) = (self.genesis(), wanted.list());
        let from = from.admit(genesis, account, selection)?;
        let remaining = self.countdown();
        if let Some(earliest) = selection.since.or(selection.before) {
            self.ensure_since_restore(earliest).await?;
        }
        let read = remaining().lines_of_period(wanted, from).await;
        let given = if self.has_old_readers() { list } else { List::Selected(account, selection) };
        mark(read, |it| it.marked(genesis, list).remarked(genesis, list, given).unwrap_or(it))
    }

    /// Whether a cursor that it gives out may come back to a node or teller of the last release.
    pub fn has_old_readers(&self) -> bool {
        self.known_roster().level() == Level::STRICT
    }

    /// The balance before the oldest line of `page`, which is the selected statement from `from`. An
    /// account of the genesis or of a restore starts with money that no line shows. An empty page gives
    /// `None`, unless it is the whole selection.
    #[boxed]
    pub async fn brought_forward(
        &self,
        account: AccountId,
        selection: Selection,
        from: Cursor,
        page: &Page<Line, Cursor>,
    ) -> Result<Option<Amount>, Error> {
        if let Some(oldest) =
            if selection.newest_first { page.items.last() } else { page.items.first() }
        {
            return balance_before(oldest, account).map(Some);
        }
        if page.more || (Cursor { mark: None, ..from }) != selection.start() {
            return Ok(None);
        }
        // The present balance is the first one only if the statement is still empty after it is read.
        let remaining = self.countdown();
        let mut from = page.next.admit(self.genesis(), account, selection)?;
        let present = self.account(account).await?.ok_or(Refusal::NoSuchAccount(account))?;
        loop {
            let page = match remaining().statement(account, from, 1).await {
                Err(Error::Refused(Refusal::Pruned(_))) => {
                    let Some(since) = selection.since else { return Ok(None) };
                    return Box::pin(remaining().balance_of_last_line(account, since)).await;
                }
                page => page?,
            };
            match page.items.first() {
                Some(first) => return balance_before(first, account).map(Some),
                None if page.more => from = page.next,
                None => return Ok(Some(present.balance)),
            }
        }
    }

    /// The balance on the newest line from `before` that time, if there is one and it is kept.
    async fn balance_of_last_line(
        &self,
        account: AccountId,
        before: Timestamp,
    ) -> Result<Option<Amount>, Error> {
        let selection = Selection { newest_first: true, since: None, before: Some(before) };
        let (remaining, mut from) = (self.countdown(), selection.start());
        loop {
            let page = match remaining().selected_statement(account, selection, from, 1).await {
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(None),
                page => page?,
            };
            if !page.items.is_empty() || !page.more {
                return Ok(page.items.first().map(|line| line.balance));
            }
            from = page.next;
        }
    }

    /// Whether `account` has ever lived on another shard.
    #[boxed]
    pub async fn has_moved(&self, account: AccountId) -> Result<bool, Error> {
        self.access.has_moved(account.bucket()).await
    }

    /// Up to `limit` of a shard's records, from `from` on. It has only the [plain](kedge_ledger::Record::is_plain) ones.
    pub async fn feed(
        &self,
        shard: ShardId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Recorded, Cursor>, Error> {
        let mut page = self.whole_feed(shard, from, limit).await?;
        self.keep_plain(&mut page.items).await?;
        Ok(page)
    }

    /// Leaves in a feed's page only what is about the first currency. A cancellation names none, so its
    /// account must tell.
    pub async fn keep_plain(&self, page: &mut Vec<Recorded>) -> Result<(), Error> {
        let canceller = |it: &Recorded| {
            if let Record::Cancelled(id) = it.record { Some(id.payer) } else { None }
        };
        page.retain(|it| it.record.is_plain());
        let accounts = Vec::from_iter(BTreeSet::from_iter(page.iter().filter_map(canceller)));
        if !accounts.is_empty() {
            let all = accounts.iter().zip(self.currencies_of(&accounts).await?);
            let others =
                BTreeSet::from_iter(all.filter(|it| it.1 != Currency::FIRST).map(|it| *it.0));
            page.retain(|it| canceller(it).is_none_or(|account| !others.contains(&account)));
        }
        Ok(())
    }

    /// As [`feed`](Self::feed), with every kind of record and every currency.
    pub async fn whole_feed(
        &self,
        shard: ShardId,
        from: impl Into<Cursor>,
        limit: u32,
    ) -> Result<Page<Recorded, Cursor>, Error> {
        let from = from.into();
        from.check(self.genesis(), List::Feed(shard))?;
        let attempt = |member: Member| async move { member.feed(from, limit).await };
        let committee = self.committee(shard).await?;
        let read = if self.access.corroborates {
            let agree =
                |new: &_, earlier: &[&_]| earlier.iter().find_map(|it| forwards(from, [new, it]));
            Box::pin(self.access.corroborate(committee, attempt, agree)).await
        } else {
            self.access.persist(committee, Errand::Search, attempt).await
        };
        mark(read, |it| it.marked(self.genesis(), List::Feed(shard)))
    }

    /// Each end of the period cuts the statement in one stay, whatever the times at other homes are.
    async fn lines_of_period(&self, mut wanted: Wanted, mut from: Cursor) -> Lines {
        let Selection { newest_first, since, before } = wanted.selection;
        let remaining = self.countdown();
        let earliest = if newest_first { Epoch(0) } else { from.epoch };
        if let Some(before) = before {
            wanted.last_epoch = remaining().stay_at(wanted, before, earliest).await?;
        }
        if newest_first {
            let lines = remaining().lines_backwards(wanted, from).await;
            // A stay that is pruned cannot tell that it began after the period.
            if matches!(lines, Err(Error::Refused(Refusal::Pruned(at))) if at.epoch > wanted.last_epoch)
                && Box::pin(remaining().ends_in_last_stay(wanted)).await?
            {
                let end = Cursor::new(wanted.last_epoch, Cursor::END.place);
                return remaining().lines_backwards(wanted, end).await;
            }
            return lines;
        }
        if let Some(since) = since {
            let first_epoch = remaining().stay_at(wanted, since, earliest).await?;
            if first_epoch > from.epoch {
                from = Cursor::at(first_epoch, Height(0));
            }
        }
        remaining().lines(wanted, from).await
    }

    /// Whether the home in the period's last stay shows that the period ended before the account left.
    async fn ends_in_last_stay(&self, wanted: Wanted) -> Result<bool, Error> {
        let Some(before) = wanted.selection.before else { return Ok(false) };
        let since = before.0.checked_sub(1).map(Timestamp);
        let selection = Selection { newest_first: false, since, before: Some(before) };
        let start = Cursor::at(wanted.last_epoch, Height(0));
        match self.lines_in_stay(Wanted { selection, ..wanted }, start).await {
            Err(Error::Refused(Refusal::Pruned(_))) => Ok(false),
            page => Ok(!page?.more),
        }
    }

    /// The stay that `time` cuts, which is the last one that is known to have begun before it. The
    /// search goes back from the present home, and no further than `earliest`.
    async fn stay_at(
        &self,
        wanted: Wanted,
        time: Timestamp,
        earliest: Epoch,
    ) -> Result<Epoch, Error> {
        let selection = Selection { newest_first: true, since: Some(time), before: None };
        let (remaining, mut epoch) = (self.countdown(), Cursor::END.epoch);
        loop {
            // No line comes before this, so the page only says whether the period goes further back.
            let start = Cursor::at(epoch, Height(1));
            let asked = match remaining().lines_in_stay(Wanted { selection, ..wanted }, start).await
            {
                Ok(page) if !page.more => return Ok(page.next.epoch),
                Ok(Page { next, .. }) | Err(Error::Refused(Refusal::Pruned(next))) => {
                    next.epoch.min(epoch)
                }
                Err(error) => return Err(error),
            };
            epoch = Epoch(asked.0.saturating_sub(1));
            if epoch <= earliest {
                return Ok(earliest);
            }
        }
    }

    /// A page from the home in `from`'s epoch, or from the present home if it has the end's.
    async fn lines_in_stay(&self, wanted: Wanted, from: Cursor) -> Lines {
        let (remaining, bucket) = (self.countdown(), wanted.account.bucket());
        if from.epoch == Cursor::END.epoch {
            let request = wanted.request(from.marked(self.genesis(), wanted.list()));
            return self.access.read_at_home(bucket, request, as_statement).await;
        }
        let home = self.access.home_in(bucket, from.epoch, None).await?;
        remaining().lines_at(home.shard, wanted, from).await
    }

    /// Goes back from home to home, past those that have no lines.
    async fn lines_backwards(&self, wanted: Wanted, mut from: Cursor) -> Lines {
        let remaining = self.countdown();
        loop {
            if from.place == Place::default() {
                let Some(earlier) = from.epoch.0.checked_sub(1) else {
                    return Ok(Page { items: Vec::new(), next: from, more: false });
                };
                from = Cursor::new(Epoch(earlier), Cursor::END.place);
            }
            from = match remaining().lines_in_stay(wanted, from).await {
                Ok(page) if page.items.is_empty() && page.more && page.next.place < from.place => {
                    page.next
                }
                // A home that is no longer known sends its readers forwards.
                Err(Error::Refused(Refusal::Pruned(kept))) if kept.epoch > from.epoch => {
                    return Err(Refusal::Pruned(Cursor::at(from.epoch, Height(0))).into());
                }
                page => return page,
            };
        }
    }

    async fn lines(&self, wanted: Wanted, from: Cursor) -> Lines {
        let account = wanted.account;
        let remaining = self.countdown();
        let mut in_order = pin!(self.lines_in_order(wanted, from));
        tokio::select! {
            biased;
            lines = &mut in_order => return lines,
            () = self.access.hear_of_epoch_after(account.bucket(), from.epoch) => {}
        }
        let first_lines = |shard| {
            let client = remaining();
            async move { client.first_lines(wanted, shard, from.epoch).await }
        };
        let detour = async { remaining().access.canvass(first_lines).await };
        with_detour(self.access.detour_turns(), false, in_order.map(settled), SILENCE, detour)
            .await?
    }

    /// Goes from home to home, past those that have no lines.
    async fn lines_in_order(&self, wanted: Wanted, mut from: Cursor) -> Lines {
        let account = wanted.account;
        let (remaining, mut pruned, mut last) = (self.countdown(), None, None);
        let page = loop {
            let read = match remaining().access.home_in(account.bucket(), from.epoch, last).await {
                Ok(home) => {
                    last = Some(home);
                    remaining().lines_at(home.shard, wanted, from).await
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
        wanted: Wanted,
        shard: ShardId,
        mut epoch: Epoch,
    ) -> Result<Option<Lines>, Error> {
        let account = wanted.account;
        let remaining = self.countdown();
        loop {
            epoch = epoch.next();
            let (home, from) = (Home { shard, epoch }, Cursor::at(epoch, Height(0)));
            let has_ended = match remaining().access.confirm_stay(account.bucket(), home).await {
                Err(Error::Refused(Refusal::Earlier | Refusal::Pruned(_))) => continue,
                stay => stay?,
            };
            match remaining().lines_at(shard, wanted, from).await {
                Ok(page) if is_empty_stay(&page, epoch) => {}
                Ok(page) => return Ok(begins_with_opening(&page).then_some(Ok(page))),
                Err(Error::Refused(Refusal::Pruned(_))) if has_ended => {}
                Err(Error::Refused(Refusal::Pruned(_))) => return Ok(None),
                absent @ Err(Error::Refused(Refusal::NoSuchAccount(_))) => return Ok(Some(absent)),
                Err(error) => return Err(error),
            }
        }
    }

    async fn lines_at(&self, home: ShardId, wanted: Wanted, from: Cursor) -> Lines {
        let from = from.marked(self.genesis(), wanted.list());
        let read =
            self.access.read(Committee::Shard(home), wanted.request(from), as_statement).await;
        let stay = Home { shard: home, epoch: from.epoch };
        read.map_err(|error| self.access.doubt_stay(wanted.account.bucket(), stay, error))
    }
}

impl Wanted {
    fn list(self) -> List {
        List::Statement(self.account)
    }

    fn request(self, from: Cursor) -> Request {
        let Self { account, mut selection, limit, last_epoch } = self;
        selection.before.take_if(|_| from.epoch < last_epoch);
        Request::Query(Query::Statement { account, from, limit, selection })
    }
}

fn as_statement(reply: Reply) -> Option<Page<Line, Cursor>> {
    if let Reply::Statement(page) = reply { Some(page) } else { None }
}

/// What `account` held just before `line` of its statement.
fn balance_before(line: &Line, account: AccountId) -> Result<Amount, Error> {
    let change = line.recorded.record.change_to(account);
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
    page.items.first().is_some_and(|line| line.recorded.record.opening().is_some())
}

/// Marks whichever cursor a read has ended with. The caller has checked the one that it began with.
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
