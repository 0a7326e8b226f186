//! Loading accounts a window at a time, just before they are needed. The loads then overlap, where
//! execution would wait for each in turn.

use kedge_locality::{WINDOW, prefetch};

use super::{Execution, PriorState};
use crate::{AccountId, Checked, Input, KeyedRequest, Order, Parties, Receipt, Step};

/// An item of a list that is executed in order.
pub(super) trait Foreseeable {
    /// The accounts that executing it begins with.
    fn first_accounts(&self) -> [Option<AccountId>; 2];
}

impl<A: PriorState> Execution<'_, A> {
    /// To be called before the `nth` of `items` is executed.
    #[inline]
    pub(super) fn look_ahead(&self, items: &[impl Foreseeable], nth: usize) {
        if nth.is_multiple_of(WINDOW) && items.len() > 1 {
            let ids = items[nth..].iter().take(WINDOW).flat_map(Foreseeable::first_accounts);
            let map = &self.block.books.map;
            let ids = ids.flatten().inspect(|id| prefetch(&map.0[id.bucket().index()]));
            self.block.overlay.prefetch(self.prior, ids);
            items[nth..].chunks(WINDOW).nth(1).map(prefetch);
        }
    }
}

impl Foreseeable for Checked {
    fn first_accounts(&self) -> [Option<AccountId>; 2] {
        let orders = self.sound().ok().and_then(Input::orders);
        orders.and_then(|it| it.body.0.first()).map_or([None; 2], Order::first_accounts)
    }
}

impl Foreseeable for Order {
    #[inline]
    fn first_accounts(&self) -> [Option<AccountId>; 2] {
        let Parties { payer, payee } = self.accounts();
        [Some(payer), payee]
    }
}

impl Foreseeable for Receipt {
    #[inline]
    fn first_accounts(&self) -> [Option<AccountId>; 2] {
        [Some(self.beneficiary()), None]
    }
}

impl Foreseeable for KeyedRequest {
    #[inline]
    fn first_accounts(&self) -> [Option<AccountId>; 2] {
        [Some(self.id.scope), self.steps.first().and_then(Step::payee)]
    }
}
