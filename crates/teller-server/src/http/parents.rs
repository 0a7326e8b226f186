//! Sub-accounts in calls: a token that covers a parent covers them, and a ledger below level 5 has none.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::future::BoxFuture;
use kedge_events::{Error, Event, Sieve, meets_bucket_of};
use kedge_ledger::{AccountId, Level};
use kedge_service::Naming;
use kedge_teller::{Answer, Call, Failure, Task, Transfer, TransferId, WaitFor};

use super::{Caller, Problem, privacy::OwnEvents, writes::Names};
use crate::Permit;

/// The accounts of a call that its token covers only by their parents, or that could not be read.
#[derive(Clone, Default)]
pub(super) struct Parents(Vec<(AccountId, Result<(), Failure>)>);

impl Parents {
    pub(super) fn cover(&self, id: AccountId) -> Result<bool, Failure> {
        Ok(self.0.iter().find(|it| it.0 == id).map(|it| it.1).transpose()?.is_some())
    }
}

/// Leaves out the events of accounts that a token covers neither by themselves nor by their parents.
pub(super) struct Covered {
    permit: Permit,
    own: Arc<OwnEvents>,
}

impl Covered {
    pub(super) fn sieve(permit: &Permit, own: &Arc<OwnEvents>) -> Arc<dyn Sieve> {
        Arc::new(Self { permit: permit.clone(), own: own.clone() })
    }
}

impl Sieve for Covered {
    fn sift<'a>(&'a self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<(), Error>> {
        Box::pin(async move {
            let Self { permit, own } = self;
            let accounts = events.iter().map(|event| event.account);
            let mut others = BTreeSet::from_iter(accounts.filter(|&it| !permit.covers(it)));
            if !others.is_empty() {
                let asked = Vec::from_iter(others.iter().copied().map(Naming::Number));
                for it in own.client.holders(&asked).await?.into_iter().flatten() {
                    if it.account.parent(it.id).is_some_and(|(parent, _)| permit.covers(parent)) {
                        others.remove(&it.id);
                    }
                }
                events.retain(|event| !others.contains(&event.account));
            }
            own.sift(events).await
        })
    }
}

impl Caller {
    /// Looks up `accounts`, and the parents that the token may have to cover the first so many by.
    pub(super) async fn names_with_parents(&self, accounts: Vec<Naming>, subjects: usize) -> Names {
        let mut names = self.numbers(accounts.iter().copied()).await;
        let ids = accounts.iter().take(subjects).flat_map(|&it| names.number(it));
        let mut ids = Vec::from_iter(ids.filter(|&id| self.may_cover_parent_of(id)));
        ids.sort_unstable();
        ids.dedup();
        if ids.is_empty() {
            return names;
        }

        let tasks = ids.iter().copied().map(Task::read_account).collect();
        let call = Call { tasks, wait_for: WaitFor::Acknowledged, timeout: self.time_left() / 2 };
        let found = ids.into_iter().zip(self.app.teller.call(call).await);
        names.1.0.extend(found.filter_map(|(id, answer)| match answer {
            Answer::Account(it) => {
                self.permit.covers(it.account.parent(id)?.0).then_some((id, Ok(())))
            }
            Answer::Failed(why) if why.is_transient() => Some((id, Err(why))),
            _ => None,
        }));
        names
    }

    /// Whether the token covers the account `id`, or its parent.
    pub(super) async fn covers(&self, id: AccountId) -> Result<bool, Problem> {
        Ok(self.permit.covers(id)
            || Box::pin(self.names_with_parents(vec![id.into()], 1)).await.1.cover(id)?)
    }

    /// Whether the token covers the payer of `transfer`. An expiry has no request to name the hold's
    /// payer, and is a bare payment to it from the hold's account.
    pub(super) async fn may_read(&self, transfer: &Transfer) -> Result<bool, Problem> {
        let payer = transfer.id.payer();
        if self.covers(payer).await? {
            return Ok(true);
        }
        let leg = transfer.content.as_ref().and_then(|it| it.legs().next());
        let (TransferId::Nonce(_), Some(leg)) = (transfer.id, leg) else { return Ok(false) };
        Ok(leg.payee.bucket() == payer.bucket()
            && self.covers(leg.payee).await?
            && Box::pin(self.holder(payer)).await?.account.terms.role.is_hold())
    }

    /// Whether the token does not cover `id`, and covers another account of its bucket.
    fn may_cover_parent_of(&self, id: AccountId) -> bool {
        !self.permit.covers(id)
            && self.permit.accounts.iter().flatten().any(|range| meets_bucket_of(range, id))
    }

    /// Whether the ledger has `level`. A no is never from an old roster.
    async fn has_level(&self, level: Level) -> Result<bool, Problem> {
        let is_known = || self.app.client.known_roster().level() >= level;
        if !is_known() {
            self.in_time(Box::pin(self.app.directory.refresh())).await?;
        }
        Ok(is_known())
    }

    /// Refuses `what` on a ledger below level 5.
    pub(super) async fn ensure_level_for(&self, what: &str) -> Result<(), Problem> {
        self.ensure_level(Level::VERSIONED, what).await
    }

    /// Refuses `what` on a ledger below `level`.
    pub(super) async fn ensure_level(&self, level: Level, what: &str) -> Result<(), Problem> {
        let why =
            || format!("{what} needs level {level}, which this ledger gets from `kedge upgrade`");
        self.has_level(level).await?.then_some(()).ok_or_else(|| Problem::malformed(why()))
    }

    /// Takes the sub-accounts out of `unknown`, unless every node can read a question about one.
    pub(super) async fn spare_old_nodes(&self, unknown: &mut Vec<Naming>, names: &mut Names) {
        let failure = match self.has_level(Level::VERSIONED).await {
            Ok(true) => return,
            Ok(false) => Failure::NoSuchName,
            Err(_) => Failure::Unavailable(None),
        };
        unknown
            .extract_if(.., |it| it.parent().is_some())
            .for_each(|it| names.set(it, Err(failure)));
    }
}
