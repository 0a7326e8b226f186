//! Keeping callers from the accounts of other [custodians](crate::custodians), whatever their tokens cover.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::future::BoxFuture;
use kedge_client::Client;
use kedge_events::{Error, Event, Sieve};
use kedge_ledger::{Account, AccountId};
use kedge_teller::Transfer;

use super::{Caller, Problem, Reason};
use crate::custodians::Custodians;

impl Caller {
    /// Those of `accounts` that are another custodian's.
    pub(super) async fn hidden(
        &self,
        accounts: Vec<AccountId>,
    ) -> Result<BTreeSet<AccountId>, Problem> {
        self.in_time(self.app.custodians.hidden(&self.app.client, accounts)).await
    }

    pub(super) async fn is_hidden(&self, id: AccountId) -> Result<bool, Problem> {
        Ok(!self.hidden(vec![id]).await?.is_empty())
    }

    pub(super) async fn ensure_shown(&self, id: AccountId) -> Result<(), Problem> {
        if self.is_hidden(id).await? { Err(another_custodians()) } else { Ok(()) }
    }

    /// The same for an account that has been read, and so needs no question.
    pub(super) async fn ensure_shows(
        &self,
        id: AccountId,
        account: &Account,
    ) -> Result<(), Problem> {
        let others = self.in_time(self.app.custodians.others(&self.app.client, id)).await?;
        if others.own(account) { Err(another_custodians()) } else { Ok(()) }
    }

    /// Another custodian's transfer is shown only if its money moved, and none of it to a hidden account.
    pub(super) async fn ensure_shows_transfer(&self, transfer: &Transfer) -> Result<(), Problem> {
        if !self.is_hidden(transfer.id.payer()).await? {
            return Ok(());
        }
        let legs = transfer.content.iter().flat_map(|it| it.legs());
        let payees = Vec::from_iter(legs.map(|leg| leg.payee));
        let has_paid = !transfer.legs.is_empty() && !payees.is_empty();
        if has_paid && self.hidden(payees).await?.is_empty() {
            return Ok(());
        }
        Err(another_custodians())
    }

    /// What may be told of a `problem` with a transfer of `payer`'s. A problem can hold the transfer.
    pub(super) async fn censor(&self, payer: AccountId, problem: Problem) -> Problem {
        match self.is_hidden(payer).await {
            Ok(false) => problem,
            Ok(true) if !problem.reason.is_transient() => another_custodians(),
            Ok(true) => Problem::new(Reason::Unavailable, "the transfer cannot be read just now"),
            Err(silence) => silence,
        }
    }
}

pub(super) fn another_custodians() -> Problem {
    Problem::new(Reason::Forbidden, "the account that this call needs is another custodian's")
}

/// Leaves out the events of other custodians' accounts.
pub(super) struct OwnEvents {
    pub(super) custodians: Arc<Custodians>,
    pub(super) client: Client,
}

impl Sieve for OwnEvents {
    fn sift<'a>(&'a self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<(), Error>> {
        Box::pin(async move {
            let accounts = Vec::from_iter(events.iter().map(|event| event.account));
            let hidden = self.custodians.hidden(&self.client, accounts).await?;
            events.retain(|event| !hidden.contains(&event.account));
            Ok(())
        })
    }
}
