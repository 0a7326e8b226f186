//! Finding the request that placed a hold or opened an account. Only its block has what the caller said.

use std::ops::ControlFlow;

use kedge_api::Error;
use kedge_ledger::{AccountId, OrderId, Record, Timestamp};
use kedge_service::{Cursor, Executed, Line, Query, Recorded, Refusal, Reply, Request, Selection};

use crate::{Client, boxed, network::Committee};

/// A search reads a few lines first, and larger pages only if those are not enough.
const PAGE_LINES: [u32; 2] = [8, 1024];

impl Client {
    /// The request that placed the hold `id`. That has taken no nonce yet, or took its first by the time
    /// that it `ended`, which is the end of time if it has only changed. It is refused as not kept if it was
    /// placed before a restore.
    #[boxed]
    pub async fn placing_of(
        &self,
        id: OrderId,
        ended: Option<Timestamp>,
    ) -> Result<Executed, Error> {
        // An account keeps one hold after another, and each release takes the next nonce.
        let mut is_before_end = ended.is_none();
        let find = |line: &Line| match line.recorded.record {
            Record::Paid(it) if it.payee == id.payer && is_before_end => {
                ControlFlow::Break(line.recorded)
            }
            record => {
                is_before_end |= record.order().is_some_and(|it| it.id() == id);
                ControlFlow::Continue(())
            }
        };
        let before = ended.and_then(|time| time.0.checked_add(1)).map(Timestamp);
        let selection = Selection { before, ..Selection::default() };
        let placed = self.search_back(id.payer, selection, find).await?.ok_or(Refusal::NotKept)?;
        self.request_behind(&placed).await?.ok_or(Refusal::NotKept.into())
    }

    /// The request that opened `account`, unless the operator or the genesis did. It is refused as not
    /// kept if that was before a restore.
    #[boxed]
    pub async fn opening_of(&self, account: AccountId) -> Result<Option<Executed>, Error> {
        let remaining = self.countdown();
        match self.record_of_opening(account).await? {
            Some(opening) => remaining().request_behind(&opening).await,
            None if self.genesis().is_restored() => Err(Refusal::NotKept.into()),
            None => Ok(None),
        }
    }

    /// The record of the opening of `account`, unless the genesis has the account.
    #[boxed]
    pub async fn record_of_opening(&self, account: AccountId) -> Result<Option<Recorded>, Error> {
        let (remaining, mut from) = (self.countdown(), Cursor::default());
        let first = loop {
            let page = remaining().statement(account, from, 1).await?;
            if !page.items.is_empty() || !page.more {
                break page.items.first().map(|line| line.recorded);
            }
            from = page.next;
        };
        Ok(first.filter(|it| it.record.opening().is_some()))
    }

    /// Visits the selected lines of `account`, newest first, until `visit` has found something.
    pub async fn search_back<T>(
        &self,
        account: AccountId,
        selection: Selection,
        mut visit: impl FnMut(&Line) -> ControlFlow<T>,
    ) -> Result<Option<T>, Error> {
        let (remaining, selection) =
            (self.countdown(), Selection { newest_first: true, ..selection });
        let (mut from, [mut limit, later_limit]) = (selection.start(), PAGE_LINES);
        loop {
            let page = remaining().selected_statement(account, selection, from, limit).await?;
            let found = page.items.iter().try_for_each(&mut visit).break_value();
            if found.is_some() || !page.more {
                return Ok(found);
            }
            (from, limit) = (page.next, later_limit);
        }
    }

    /// The lines of `account` that have this very `time`, oldest first. A batch has one time.
    #[boxed]
    pub async fn lines_of_instant(
        &self,
        account: AccountId,
        time: Timestamp,
    ) -> Result<Vec<Line>, Error> {
        let before = Some(Timestamp(time.0.saturating_add(1)));
        let selection = Selection { newest_first: true, since: Some(time), before };
        let mut lines = Vec::new();
        let keep = |line: &Line| {
            lines.push(*line);
            ControlFlow::<()>::Continue(())
        };
        self.search_back(account, selection, keep).await?;
        lines.reverse();
        Ok(lines)
    }

    pub(crate) async fn request_behind(&self, it: &Recorded) -> Result<Option<Executed>, Error> {
        let query = Query::Requests { height: it.place.height, indexes: vec![it.place.index] };
        let accept = |reply| match reply {
            Reply::Requests(mut found) => found.pop(),
            _ => None,
        };
        self.access.read(Committee::Shard(it.shard), Request::Query(query), accept).await
    }
}
