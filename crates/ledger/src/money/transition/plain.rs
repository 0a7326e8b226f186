//! The short way for the commonest request: one payment that nothing stands in the way of.
//!
//! All its checks come before its only change, so it need not save accounts to put them back. Whatever
//! is in any doubt is left to the [general way](Execution::request), which gives each failure its name.

use super::{Execution, PriorState};
use crate::{Account, Amount, Home, KeyedRequest, Leg, Outcome, PublicKey, Receipt, Record, Step};

impl<A: PriorState> Execution<'_, A> {
    /// Tells whether `request` is done. If not, nothing has changed, and no account has been looked at
    /// that the general way does not look at too.
    #[inline(always)]
    pub(super) fn pay_plainly(&mut self, signer: PublicKey, request: &KeyedRequest) -> bool {
        let [Step::Pay(leg)] = &request.steps[..] else { return false };
        let &Leg { payer, payee, currency, amount, .. } = leg;
        let here = Home { shard: self.block.books.shard, epoch: request.epoch };
        let may_pay = |account: &Account| {
            account.obeys(signer)
                && account.nonce < Account::LAST_NONCE
                && account.till().is_none()
                && account.can_pay(currency, amount).is_ok()
        };
        let is_plain = payer == request.id.scope
            && amount != Amount::ZERO
            && request.deadline.is_none()
            && !request.binds()
            && self.block.books.map.home(payer.bucket()) == here
            && self.slot(payer).read(|account| account.is_some_and(may_pay));
        if !is_plain {
            return false;
        }

        let takes = |account: &Account| account.can_take(currency, amount).is_ok();
        match self.elsewhere(payee) {
            Some(destination) if self.is_busy(destination, payee) => return false,
            Some(destination) => {
                let transfer = self.withdraw(*leg);
                let ticket = self.send(destination, Receipt::Credit(transfer));
                self.block.records.push(Record::Sent(transfer, ticket));
            }
            None if self.slot(payee).read(|it| it.is_some_and(takes)) => self.pay_here(*leg),
            None => return false,
        }
        self.block.records.push(Record::Requested(request.ended(Outcome::Done { records: 1 })));
        true
    }
}
