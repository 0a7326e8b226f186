//! Receipts that are anchored here, and not yet known to be final at their destination.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Books, Bundle, Certified, Channel, Evidence, Genesis, HandOver, Height, Input, Sequence,
    ShardId, Shipment, Ticket, check_inputs,
};

/// Replicated state: it changes only as entries are applied, but for which main members have signed.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Outbox(BTreeMap<ShardId, Queue>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = weigh_bundles)]
struct Queue {
    /// The reason why the receipts before the first bundle are gone.
    settled: Option<Arc<Evidence<Channel>>>,
    bundles: VecDeque<Arc<Shipment>>,
    #[borsh(skip)]
    extras: Extras,
}

/// A running total of the bundles' [extra weight](extra_weight), so that none need be visited.
#[derive(Clone, Debug, Default)]
struct Extras {
    /// The first receipt of each bundle that has entries, and the total before it.
    steps: VecDeque<(Sequence, u64)>,
    total: u64,
}

impl Extras {
    fn add(&mut self, bundle: &Bundle) {
        if !bundle.entries.is_empty() {
            self.steps.push_back((bundle.first, self.total));
            self.total = self.total.saturating_add(extra_weight(bundle));
        }
    }

    fn before(&self, receipt: Sequence) -> u64 {
        let index = self.steps.partition_point(|step| step.0 < receipt);
        self.steps.get(index).map_or(self.total, |step| step.1)
    }
}

impl Queue {
    fn start(&self) -> Sequence {
        self.settled.as_ref().map_or(Sequence(0), |evidence| evidence.claim.received.count)
    }

    fn end(&self) -> Sequence {
        self.bundles.back().map_or(self.start(), |bundle| bundle.claim.end())
    }

    fn push(&mut self, bundle: Shipment) {
        let start = self.start();
        while self.extras.steps.pop_front_if(|step| step.0 < start).is_some() {}
        self.extras.add(&bundle.claim);
        self.bundles.push_back(Arc::new(bundle));
    }

    fn weigh_bundles(&mut self) {
        self.bundles.iter().for_each(|bundle| self.extras.add(&bundle.claim));
    }
}

impl Outbox {
    pub(crate) fn push(&mut self, bundle: Shipment) {
        self.0.entry(bundle.claim.destination).or_default().push(bundle);
    }

    /// Drops the receipts that checked `evidence` shows to be final at the other end.
    pub(crate) fn settle(&mut self, own: ShardId, evidence: Evidence<Channel>) {
        let count = evidence.claim.received.count;
        let Some(queue) = self.0.get_mut(&evidence.anchor.header.shard()) else { return };
        if evidence.claim.peer == own && queue.start() < count && count <= queue.end() {
            while queue.bundles.pop_front_if(|bundle| bundle.claim.end() <= count).is_some() {}
            queue.settled = Some(Arc::new(evidence));
        }
    }

    /// The same, while old blocks are replayed: the receipts need not have been sent yet.
    pub(crate) fn settle_ahead(&mut self, own: ShardId, evidence: Evidence<Channel>) {
        let (count, peer) = (evidence.claim.received.count, evidence.anchor.header.shard());
        if evidence.claim.peer == own && self.settled(peer) < count {
            let queue = self.0.entry(peer).or_default();
            while queue.bundles.pop_front_if(|bundle| bundle.claim.end() <= count).is_some() {}
            queue.settled = Some(Arc::new(evidence));
        }
    }

    pub(crate) fn bundles(&self) -> impl Iterator<Item = &Arc<Shipment>> {
        self.0.values().flat_map(|queue| &queue.bundles)
    }

    /// Gives each bundle the `better` certificate of its main block, if there is one.
    pub(crate) fn recertify(&mut self, better: impl Fn(&Certified) -> Option<Certified>) {
        for bundle in self.0.values_mut().flat_map(|queue| &mut queue.bundles) {
            if let Some(main) = better(&bundle.main) {
                Arc::make_mut(bundle).main = main;
            }
        }
    }

    pub(crate) fn settlements(&self) -> impl Iterator<Item = &Arc<Evidence<Channel>>> {
        self.0.values().filter_map(|queue| queue.settled.as_ref())
    }

    /// How many receipts are final at `destination`.
    pub(crate) fn settled(&self, destination: ShardId) -> Sequence {
        self.0.get(&destination).map_or(Sequence(0), Queue::start)
    }

    /// How many receipts for `destination` are anchored.
    pub(crate) fn end(&self, destination: ShardId) -> Sequence {
        self.0.get(&destination).map_or(Sequence(0), Queue::end)
    }

    /// How many plain receipts would take the room of these `receipts` for `destination`. An entry counts
    /// as its [weight](kedge_ledger::TravellingEntry::weight_of) until it is settled.
    pub(crate) fn weight(&self, destination: ShardId, receipts: Range<Sequence>) -> u64 {
        let extra = self.0.get(&destination).map_or(0, |queue| {
            let from = queue.extras.before(receipts.start.max(queue.start()));
            queue.extras.before(receipts.end).saturating_sub(from)
        });
        receipts.end.since(receipts.start).saturating_add(extra)
    }

    /// The first block that sent something which is not known to be final at the other end.
    pub(crate) fn oldest_block(&self) -> Option<Height> {
        let firsts = self.0.values().filter_map(|queue| queue.bundles.front());
        firsts.map(|bundle| bundle.height).min()
    }

    /// Every hand-over whose adoption is not known to be final.
    pub(crate) fn hand_overs(&self) -> impl Iterator<Item = (HandOver, Ticket)> {
        self.0.values().flat_map(|queue| &queue.bundles).flat_map(|bundle| {
            let (source, destination) = (bundle.source, bundle.claim.destination);
            let ticket = move |number| Ticket { source, destination, sequence: Sequence(number) };
            bundle.claim.hand_overs.iter().copied().zip((bundle.claim.first.0..).map(ticket))
        })
    }

    /// Each destination, with how many receipts for it are anchored.
    pub(crate) fn ends(&self) -> impl Iterator<Item = (ShardId, Sequence)> {
        self.0.iter().map(|(&destination, queue)| (destination, queue.end()))
    }

    /// The bundles for `destination` from the one that starts at `from`, if one does.
    pub(crate) fn bundles_from(
        &self,
        destination: ShardId,
        from: Sequence,
    ) -> impl Iterator<Item = &Arc<Shipment>> {
        let bundles = self.0.get(&destination).and_then(|Queue { bundles, .. }| {
            let index = bundles.binary_search_by_key(&from, |bundle| bundle.claim.first).ok()?;
            Some(bundles.range(index..))
        });
        bundles.into_iter().flatten()
    }

    /// Whether every receipt that `books` has sent is either here or settled, with good evidence.
    pub(crate) fn is_whole(&self, genesis: &Genesis, books: &Books) -> bool {
        let sent = books.channels.iter().map(|channel| (channel.peer, channel.sent.count));
        let bundles = self.0.values().flat_map(|queue| &queue.bundles).cloned().map(Input::Bundle);
        self.ends().eq(sent.filter(|&(_, count)| count > Sequence(0)))
            && self.0.iter().all(|(&peer, queue)| is_unbroken(genesis, books.shard, peer, queue))
            && check_inputs(genesis, bundles).iter().all(|bundle| bundle.sound().is_ok())
    }
}

/// How many more operations `bundle` takes up than numbers, which only its entries do.
pub(crate) fn extra_weight(bundle: &Bundle) -> u64 {
    bundle.weight().saturating_sub(bundle.count()) as u64
}

fn is_unbroken(genesis: &Genesis, own: ShardId, peer: ShardId, queue: &Queue) -> bool {
    let is_ours = |settled: &Arc<Evidence<Channel>>| {
        (settled.anchor.header.shard(), settled.claim.peer) == (peer, own)
            && settled.check(genesis).is_ok()
    };
    let follow = |next, bundle: &Arc<Shipment>| {
        let claim = &bundle.claim;
        ((bundle.source, claim.destination, claim.first) == (own, peer, next)).then(|| claim.end())
    };
    queue.settled.as_ref().is_none_or(is_ours)
        && queue.bundles.iter().try_fold(queue.start(), follow).is_some()
}
