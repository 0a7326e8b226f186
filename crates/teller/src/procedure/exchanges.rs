//! Exchanges: two payments in two currencies, of which both are made or neither.
//!
//! A payee that is closed after the teller has looked still takes its leg, or one side would be paid
//! alone. So the teller looks again for each attempt, and a closing has every shard skip the attempts
//! that were made before it.

use kedge_ledger::{AccountId, Amount, Leg, ScopedKey, Step, Till};
use kedge_service::{Catalog, CatalogReply, Reply, Request};

use super::{
    Keyed,
    desk::{Desk, Halt},
    tills::Errand,
};
use crate::{
    Answer, Failure, InvalidPayment, Kind, Task,
    likeness::Likeness,
    task::{Target, request},
};

impl Task {
    /// Has a customer pay `sell` and a dealer pay `buy`: both or neither. The customer is the scope of
    /// the key. The second leg of the transfer is paid from the dealer's till.
    pub fn exchange(sell: Leg, buy: Leg, keyed: Keyed) -> Result<Self, InvalidPayment> {
        keyed.check()?;
        [sell, buy].iter().try_for_each(InvalidPayment::check_leg)?;
        if sell.currency == buy.currency {
            return Err(InvalidPayment::SameCurrency);
        }
        let likeness = Likeness::of_exchange(sell, buy, &keyed);
        Ok(Self::procedure((sell, buy, keyed), exchange).with_likeness(likeness))
    }
}

async fn exchange(desk: Desk, (sell, buy, keyed): (Leg, Leg, Keyed)) -> Result<Answer, Halt> {
    let id = ScopedKey { scope: sell.payer, key: keyed.key };
    let digest = Kind::Exchange.digest(&(sell, buy, keyed.deadline, &keyed.metadata));
    let need = || async {
        let [customer, payees @ ..] =
            desk.accounts([sell.payer, sell.payee, buy.payee].map(Into::into)).await?;
        let customer = customer.ok_or(Failure::NoSuchAccount(sell.payer))?.account;
        for (leg, payee) in [sell, buy].into_iter().zip(payees) {
            if !payee.is_some_and(|it| it.account.takes(leg.currency)) {
                return Err(Failure::NoSuchPayee(leg.payee));
            }
        }
        if !desk.custodian().is_ok_and(|custodian| customer.obeys(custodian)) {
            return Err(Failure::NotAllowed(sell.payer));
        }
        // The dealer's money stays where it is if the first leg is going to be declined.
        let is_doomed = customer.can_pay(sell.currency, sell.amount).is_err();
        outlast_losses(&desk, sell.payer, sell.payee).await?;
        outlast_losses(&desk, sell.payer, buy.payee).await?;
        Ok(if is_doomed { Amount::ZERO } else { buy.amount })
    };
    let till = Till { source: buy.payer, is_for_credit: false };
    let Leg { currency, reference, .. } = buy;
    let errand = Errand { id, digest, till, currency, reference, metadata: &keyed.metadata };
    let steps = |payer| [sell, Leg { payer, ..buy }].map(Step::Pay);
    let with_till = |till| request(id.scope, digest, steps(till), keyed.clone());
    Ok(Answer::Transfer(errand.run(&desk, need, with_till).await?))
}

/// Waits until no loss of blocks can take the opening of `payee` and leave the customer's exchange,
/// whose leg would then come back.
async fn outlast_losses(desk: &Desk, customer: AccountId, payee: AccountId) -> Result<(), Failure> {
    let both = Request::Catalog(Catalog::Accounts(vec![customer.into(), payee.into()]));
    let reply = desk.ask(Target::HomeOf(customer), both).await?;
    let Reply::Catalog(CatalogReply::Accounts(found)) = reply else { unreachable!() };
    // A shard loses its newest blocks first.
    if !matches!(found[..], [Ok(Some(_)), Ok(Some(_))]) {
        let opened = Request::Catalog(Catalog::FinalAccounts(vec![payee.into()]));
        desk.ask(Target::HomeOf(payee), opened).await?;
    }
    Ok(())
}
