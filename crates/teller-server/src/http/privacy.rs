//! Keeping callers from the accounts that may be those of other [custodians](crate::custodians), whatever their tokens cover.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::future::BoxFuture;
use kedge_client::Client;
use kedge_events::{Error, Event, Sieve};
use kedge_ledger::{Account, AccountId, Amount, Nonce, Terms};
use kedge_service::Holder;
use kedge_teller::Transfer;

use super::{Caller, Problem, Reason};
use crate::custodians::Custodians;

impl Caller {
    /// Those of `accounts` that are withheld.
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
        if self.hides(id, account).await? { Err(another_custodians()) } else { Ok(()) }
    }

    async fn hides(&self, id: AccountId, account: &Account) -> Result<bool, Problem> {
        let (custodians, client) = (&self.app.custodians, &self.app.client);
        let others = self.in_time(custodians.others(client, id)).await?;
        Ok(others.exist()
            && Box::pin(self.in_time(custodians.hides(client, &others, id, *account))).await?)
    }

    /// What an opening that is sent again shows of its account. If that was opened for a customer's own key
    /// and is withheld, it is the answer to the first opening, since a resend must learn that it succeeded.
    pub(super) async fn as_reopened(&self, holder: Holder) -> Result<Holder, Problem> {
        let (Holder { id, account, .. }, custodians) = (holder, &self.app.custodians);
        if !self.hides(id, &account).await? {
            return Ok(holder);
        }
        let others = self.in_time(custodians.others(&self.app.client, id)).await?;
        if others.include(account.owner) {
            return Err(another_custodians());
        }
        let Terms { currency, name, .. } = account.terms;
        let terms = Terms { currency, name, ..Terms::default() };
        let account = Account { balance: Amount::ZERO, nonce: Nonce(0), terms, ..account };
        Ok(Holder { id, account, held: Amount::ZERO })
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
    let why = "the account that this call needs is another custodian's, or may be";
    Problem::new(Reason::Forbidden, why)
}

/// Leaves out the events of the accounts that are withheld.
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
