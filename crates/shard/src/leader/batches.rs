//! What admission has to know about batches of keyed requests. It knows nothing of keys.
//!
//! A request takes whatever nonce its payer has next. If it ran just ahead of an order that was
//! admitted for that nonce, the order would be void, and its sender could take the request's record
//! for its own. So an order is not admitted while a request of its payer is on its way.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kedge_ledger::{AccountId, Batch, Currency, Input, Orders, PublicKey, Requests, Signed, Step};
use kedge_service::{BatchAnswer, Ran, Refusal};

use crate::Chain;

/// The batches that are admitted and not yet applied. Only its owner's batches can take an account's
/// nonces, so they are kept by signer, and no signer can hold up another.
#[derive(Default)]
pub(super) struct PendingBatches(BTreeMap<PublicKey, OfSigner>);

#[derive(Default)]
struct OfSigner {
    batches: VecDeque<Pending>,
    /// The payers of orders that wait. Later batches wait behind those, or the orders could starve.
    awaited: BTreeSet<AccountId>,
}

struct Pending {
    signed: Arc<Signed<Requests>>,
    /// Most signers give no orders by nonce, so this is made only once one does.
    payers: OnceCell<BTreeSet<AccountId>>,
}

impl PendingBatches {
    pub(super) fn add(&mut self, signed: &Arc<Signed<Requests>>) {
        let pending = Pending { signed: signed.clone(), payers: OnceCell::new() };
        self.0.entry(signed.signer).or_default().batches.push_back(pending);
    }

    /// The oldest batch of `signer` has been applied.
    pub(super) fn remove(&mut self, signer: PublicKey) {
        let own = self.0.get_mut(&signer).expect("the batch was added");
        own.batches.pop_front();
        if own.batches.is_empty() {
            self.0.remove(&signer);
        }
    }

    /// Whether `input` must wait until more has been applied, and be judged again then.
    pub(super) fn holds_back(&mut self, input: &Input) -> bool {
        if let Some(orders) = input.orders() {
            return self.0.get_mut(&orders.signer).is_some_and(|own| own.holds_back(&orders.body));
        }
        let Some(Batch { signed, .. }) = input.batch() else { return false };
        let own = self.0.get(&signed.signer).filter(|own| !own.awaited.is_empty());
        own.is_some_and(|own| payers(&signed.body).any(|payer| own.awaited.contains(&payer)))
    }

    /// All that was held back is about to be judged again, in order.
    pub(super) fn forget_held(&mut self) {
        self.0.values_mut().for_each(|own| own.awaited.clear());
    }
}

impl OfSigner {
    fn holds_back(&mut self, orders: &Orders) -> bool {
        let wanted = || orders.0.iter().map(|order| order.id().payer);
        let is_contested = self.batches.iter().any(|batch| {
            let named = batch.payers.get_or_init(|| payers(&batch.signed.body).collect());
            wanted().any(|payer| named.contains(&payer))
        });
        if is_contested {
            self.awaited.extend(wanted());
        }
        is_contested
    }
}

fn payers(requests: &Requests) -> impl Iterator<Item = AccountId> {
    requests.steps().flat_map(Step::payers)
}

/// The rules allow more than payments in the first currency, but no reader, audit or backup is ready
/// for the rest. Slots are for a leader to deal, and never for a client.
pub(super) fn is_supported(batch: &Batch) -> bool {
    let is_payment =
        |step: &Step| matches!(step, Step::Pay(leg) if leg.currency == Currency::FIRST);
    batch.slots.is_empty() && batch.signed.body.steps().all(is_payment)
}

/// Answers from the state alone. The batch has been applied by now, or will never be proposed.
pub(super) fn answer(
    chain: &Chain,
    signed: &Signed<Requests>,
    is_proposer: bool,
) -> Result<BatchAnswer, Refusal> {
    let lane = signed.body.lane;
    let ran = chain.batch(signed).map(|ran| Ran { replayed: !is_proposer, ..ran });
    let next_nonce = match chain.account(lane.payer) {
        Err(_) if ran.is_some() => lane.nonce.next(),
        account => account?.ok_or(Refusal::NoSuchAccount(lane.payer))?.nonce,
    };
    Ok(BatchAnswer { next_nonce, ran })
}
