//! What admission has to know about batches of keyed requests. It knows nothing of keys.
//!
//! A request takes whatever nonce its payer has next. If it ran just ahead of an order that was
//! admitted for that nonce, the order would be void, and its sender could take the request's record
//! for its own. So an order is not admitted while a request of its payer is on its way.
//! Nor is it while its payer may be given another owner, whose requests could then do the same.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kedge_ledger::{
    AccountId, Batch, EncodedRequests, Input, Order, Orders, PublicKey, Requests, Signed, Size,
    Step,
};
use kedge_service::{BatchAnswer, Ran, Refusal};

use crate::Chain;

/// The batches that are admitted and not yet applied. Only its owner's batches can take an account's
/// nonces, so they are kept by signer, and no signer can hold up another without the right to `recover`.
#[derive(Default)]
pub(super) struct PendingBatches {
    by_signer: BTreeMap<PublicKey, OfSigner>,
    /// The accounts that officers' batches may give another owner, each with how many steps do.
    recovered: BTreeMap<AccountId, usize>,
}

#[derive(Default)]
struct OfSigner {
    batches: VecDeque<Pending>,
    /// The payers of orders that wait. Later batches wait behind those, or the orders could starve.
    awaited: BTreeSet<AccountId>,
}

struct Pending {
    signed: Arc<EncodedRequests>,
    /// Most signers give no orders by nonce, so this is made only once one does.
    payers: OnceCell<BTreeSet<AccountId>>,
    /// Whether its lane may give any account another owner.
    can_recover: bool,
}

impl PendingBatches {
    pub(super) fn add(&mut self, chain: &Chain, signed: &Arc<EncodedRequests>) {
        let lane = chain.account(signed.lane().payer).ok().flatten();
        let can_recover = lane.is_some_and(|lane| lane.terms.role.rights().recover);
        let pending = Pending { signed: signed.clone(), payers: OnceCell::new(), can_recover };
        for account in pending.recovered() {
            let count = self.recovered.entry(account).or_default();
            *count = count.saturating_add(1);
        }
        self.by_signer.entry(signed.signer).or_default().batches.push_back(pending);
    }

    /// The oldest batch of `signer` has been applied.
    pub(super) fn remove(&mut self, signer: PublicKey) {
        let own = self.by_signer.get_mut(&signer).expect("the batch was added");
        for account in own.batches.pop_front().iter().flat_map(Pending::recovered) {
            if let Some(count @ 2..) = self.recovered.remove(&account) {
                self.recovered.insert(account, count.saturating_sub(1));
            }
        }
        if own.batches.is_empty() {
            self.by_signer.remove(&signer);
        }
    }

    /// Whether `input` must wait until more has been applied, and be judged again then.
    pub(super) fn holds_back(&mut self, input: &Input) -> bool {
        if let Some(orders) = input.orders() {
            let is_recovered = |order: &Order| self.recovered.contains_key(&order.id().payer);
            if !self.recovered.is_empty() && orders.body.0.iter().any(is_recovered) {
                return true;
            }
            return self
                .by_signer
                .get_mut(&orders.signer)
                .is_some_and(|own| own.holds_back(&orders.body));
        }
        let Some(Batch { signed, .. }) = input.batch() else { return false };
        let own = self.by_signer.get(&signed.signer).filter(|own| !own.awaited.is_empty());
        own.is_some_and(|own| payers(&signed.body).any(|payer| own.awaited.contains(&payer)))
    }

    /// All that was held back is about to be judged again, in order.
    pub(super) fn forget_held(&mut self) {
        self.by_signer.values_mut().for_each(|own| own.awaited.clear());
    }
}

impl Pending {
    fn recovered(&self) -> impl Iterator<Item = AccountId> {
        self.signed.other_steps().take_while(|_| self.can_recover).filter_map(rekeyed)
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
    requests.steps().flat_map(|step| step.payers().chain(rekeyed(step)))
}

fn rekeyed(step: &Step) -> Option<AccountId> {
    if let Step::Rekey(account, _) = *step { Some(account) } else { None }
}

/// The most that `input` takes up, once its requests have their slots.
pub(super) fn size_when_dealt(input: &Input) -> Size {
    const SLOT_BYTES: u64 = 6;
    let steps = input.batch().into_iter().flat_map(|batch| batch.signed.other_steps());
    let slots = steps.filter(|step| step.needs_slot()).count() as u64;
    input.size() + Size { operations: 0, bytes: slots.saturating_mul(SLOT_BYTES) }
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
