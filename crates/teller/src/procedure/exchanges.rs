//! Exchanges: two payments in two currencies, of which both are made or neither.
//!
//! An exchange is one entry, which [travels](kedge_ledger::TravellingEntry) from its customer to its dealer.
//! Below level 6, or where that cannot be, the dealer's money comes through a [till](super::tills) instead.
//!
//! A payee that is closed after the teller has looked still takes its leg, or one side would be paid
//! alone. So the teller looks again for each attempt, and a closing has every shard skip the attempts
//! that were made before it.

use std::sync::atomic::{AtomicBool, Ordering};

use kedge_ledger::{
    Account, AccountId, Amount, Assumption, Digest, KeyedRequest, Leg, Level, ScopedKey, Step, Till,
};
use kedge_service::{Catalog, CatalogReply, Refusal, Reply, Request};

use super::{
    Keyed,
    desk::{Desk, Halt},
    tills::Errand,
};
use crate::{
    Answer, Content, Failure, InvalidPayment, Kind, Task, Transfer, WaitFor,
    kind::own_key,
    likeness::Likeness,
    task::{Target, request},
};

#[derive(Clone)]
struct Exchange {
    sell: Leg,
    buy: Leg,
    keyed: Keyed,
    id: ScopedKey,
    digest: Digest,
}

/// The payers of an exchange whose payees can be paid.
#[derive(Clone, Copy)]
struct Payers {
    dealer: Option<Account>,
    /// What the dealer must have: nothing, if the first leg is going to be declined.
    need: Amount,
    /// Whether one request of the custodian's can debit both, and bind their payees.
    fit_an_entry: bool,
}

impl Task {
    /// Has a customer pay `sell` and a dealer pay `buy`: both or neither. The customer is the scope of
    /// the key. The dealer is opted in to remote debits.
    pub fn exchange(sell: Leg, buy: Leg, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        [sell, buy].iter().try_for_each(InvalidPayment::check_leg)?;
        if sell.currency == buy.currency {
            return Err(InvalidPayment::SameCurrency);
        }
        let likeness = Likeness::of_exchange(sell, buy, &keyed);
        let id = ScopedKey { scope: sell.payer, key: keyed.key };
        let digest = Kind::Exchange.digest(&(sell, buy, keyed.deadline, &keyed.metadata));
        let run = |desk, it: Exchange| async move { it.run(&desk).await.map(Answer::Transfer) };
        Ok(Self::procedure(Exchange { sell, buy, keyed, id, digest }, run).with_likeness(likeness))
    }
}

impl Exchange {
    async fn run(&self, desk: &Desk) -> Result<Transfer, Halt> {
        let outcome = match desk.replay(self.id, self.digest).await.transpose() {
            Some(outcome) => outcome,
            None => match self.payers(desk).await {
                Ok(payers) if payers.fit_an_entry => {
                    let made = self.entry(desk, payers).await;
                    match desk.write_or_replay((self.id, self.digest), made).await {
                        // The ledger's bundles are too small for any entry to travel.
                        Err(Halt::Failed(Failure::Refused(Refusal::TooLarge))) => {
                            self.through_a_till(desk, Ok(payers)).await
                        }
                        outcome => outcome,
                    }
                }
                payers => self.through_a_till(desk, payers).await,
            },
        };
        if outcome.as_ref().is_ok_and(|it| it.content.as_ref().is_some_and(Content::binds)) {
            return outcome;
        }
        // Whatever this attempt did, an earlier one may have left money in a till.
        self.errand().conclude(desk, outcome).await
    }

    async fn payers(&self, desk: &Desk) -> Result<Payers, Failure> {
        let (&Self { sell, buy, .. }, lane) = (self, desk.lane_in(self.id.scope.bucket()));
        let named = [sell.payer, buy.payer, lane.unwrap_or(sell.payer), sell.payee, buy.payee];
        let found = desk.accounts(named.map(Into::into)).await?;
        let [customer, dealer, lane, payees @ ..] = found.map(|it| it.map(|it| it.account));
        let customer = customer.ok_or(Failure::NoSuchAccount(sell.payer))?;
        for (leg, payee) in [sell, buy].into_iter().zip(payees) {
            payee.filter(|it| it.takes(leg.currency)).ok_or(Failure::NoSuchPayee(leg.payee))?;
        }
        if !desk.custodian().is_ok_and(|custodian| customer.obeys(custodian)) {
            return Err(Failure::NotAllowed(sell.payer));
        }
        let is_doomed = customer.can_pay(sell.currency, sell.amount).is_err();
        let can_opt_in = |it: Account| it.terms.role.is_customer() && it.till().is_none();
        Ok(Payers {
            dealer,
            need: if is_doomed { Amount::ZERO } else { buy.amount },
            fit_an_entry: desk.has(Level::EXPLICIT)
                && dealer.is_some_and(|it| it.obeys(customer.owner) && can_opt_in(it))
                && lane.is_some_and(|it| it.terms.role.rights().freeze),
        })
    }

    async fn entry(&self, desk: &Desk, payers: Payers) -> Result<KeyedRequest, Halt> {
        let (&Self { sell, buy, .. }, Payers { dealer, need, .. }) = (self, payers);
        let can_fund =
            |it: &Account| it.takes(buy.currency) && it.can_pay(buy.currency, need).is_ok();
        let dealer = dealer.filter(can_fund).ok_or(Failure::CannotFund(buy.payer))?;
        if !dealer.terms.remote_debits && buy.payer.bucket() != sell.payer.bucket() {
            self.opt_dealer_in(desk).await?;
        }
        desk.await_final_openings([sell.payee, buy.payee]).await?;
        let mut entry = self.paid_by(buy.payer);
        entry.remarks.assumes = Assumption::Payees;
        Ok(entry)
    }

    /// A restore can keep an opt-in's key and undo its exchange. That key says nothing of the caller's, so
    /// the next is taken.
    async fn opt_dealer_in(&self, desk: &Desk) -> Result<(), Halt> {
        // A loss of blocks that took this would have the exchange declined.
        let (desk, dealer) = (desk.until(WaitFor::Final), self.buy.payer);
        let (step, mut key) = (Step::RemoteDebits(Some(dealer), true), own_key("opt in", &self.id));
        loop {
            match desk.write(request(dealer, Kind::Update.digest(&step), [step], key.into())).await
            {
                Err(halt) if halt.is_for_old_key() => key = own_key("opt in again", &key),
                written => return written.map(drop).map_err(Halt::aside),
            }
        }
    }

    /// Each try but the first looks at the `payers` again.
    async fn through_a_till(
        &self,
        desk: &Desk,
        payers: Result<Payers, Failure>,
    ) -> Result<Transfer, Halt> {
        let is_first = AtomicBool::new(true);
        let need = || async {
            let Payers { need, .. } = match is_first.swap(false, Ordering::Relaxed) {
                true => payers,
                false => self.payers(desk).await,
            }?;
            outlast_losses(desk, self.sell.payer, self.sell.payee).await?;
            outlast_losses(desk, self.sell.payer, self.buy.payee).await?;
            Ok(need)
        };
        self.errand().write(desk, need, |till| self.paid_by(till)).await
    }

    fn errand(&self) -> Errand<'_> {
        let &Self { id, digest, buy: Leg { payer, currency, reference, .. }, .. } = self;
        let till = Till { source: payer, is_for_credit: false };
        Errand { id, digest, till, currency, reference, metadata: &self.keyed.metadata }
    }

    /// The request in which `payer` pays the second leg.
    fn paid_by(&self, payer: AccountId) -> KeyedRequest {
        let steps = [self.sell, Leg { payer, ..self.buy }].map(Step::Pay);
        request(self.id.scope, self.digest, steps, self.keyed.clone())
    }
}

/// Waits until no loss of blocks can take the opening of `payee` and leave the customer's exchange,
/// whose leg would then come back.
async fn outlast_losses(desk: &Desk, customer: AccountId, payee: AccountId) -> Result<(), Failure> {
    let both = Request::Catalog(Catalog::Accounts(vec![customer.into(), payee.into()]));
    let reply = desk.ask(Target::HomeOf(customer), both).await?;
    let Reply::Catalog(CatalogReply::Accounts(found)) = reply else { unreachable!() };
    // A shard loses its newest blocks first.
    if !matches!(found[..], [Ok(Some(_)), Ok(Some(_))]) {
        desk.await_final_openings([payee]).await?;
    }
    Ok(())
}
