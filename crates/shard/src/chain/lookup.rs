//! Finding what became of an order, a batch or a receipt, in the blocks that are still in memory.

use std::sync::Arc;

use kedge_ledger::{
    Account, BatchRun, Debit, Height, KeyUse, KeyedRequest, MainHeight, OpenBlock, Order, OrderId,
    Outcome, Place, Record, Requests, Signed, Stamp, Step, Ticket,
};
use kedge_locality::{HashIndex, WINDOW, spread};
use kedge_service::{Effects, Executed, Fate, Ran, Recorded};

use super::{Adoption, Chain, Hashing};
use crate::block_keys::BlockKeys;

/// What is known of a nonce or a receipt.
pub(crate) enum Lookup {
    NotYet,
    Found(Recorded),
    Archived,
}

/// Finds a block's records by what clients know them by.
#[derive(Debug, Default)]
pub(super) struct Directory {
    /// No client chooses nonces or tickets freely, so a fast hash will do.
    orders: HashIndex,
    arrivals: HashIndex,
    /// It is shared only once the block is closed.
    pub(super) keys: Arc<BlockKeys>,
    pub(super) adoptions: Vec<Adoption>,
    batches: Vec<BatchRun>,
}

impl Directory {
    /// Takes in what `block` has done since it had `known` records.
    pub(super) fn extend(&mut self, block: &OpenBlock, known: usize) {
        let keys = Arc::make_mut(&mut self.keys);
        const RUN_RECORDS: usize = 8 * WINDOW;
        let runs = block.records()[known..].chunks(RUN_RECORDS);
        for (run, first) in runs.zip((known as u32..).step_by(RUN_RECORDS)) {
            let all = || run.iter().zip(first..);
            self.orders
                .extend(all().filter_map(|(it, at)| Some((hash_of_order(it.order()?.id()), at))));
            self.arrivals
                .extend(all().filter_map(|(it, at)| Some((hash_of_ticket(it.arrival()?), at))));
            let requested = all().filter_map(|(it, at)| Some((it.requested()?, at)));
            keys.extend(requested.flat_map(|(it, at)| it.keys().map(move |key| (key, at))));
            for record in run {
                // The map's old line for the bucket was only this shard's guess at the source.
                if let Record::Adopted(hand_over, ticket) = record {
                    self.adoptions.push((hand_over.bucket, hand_over.epoch, ticket.source));
                }
            }
        }
        self.batches.extend_from_slice(&block.batches()[self.batches.len()..]);
    }

    /// Leaves an empty one, with room for a block of the same size.
    pub(super) fn take(&mut self) -> Self {
        let mut next = Self::default();
        next.orders.reserve(self.orders.count());
        next.arrivals.reserve(self.arrivals.count());
        Arc::make_mut(&mut next.keys).reserve(self.keys.len());
        std::mem::replace(self, next)
    }
}

fn hash_of_order(id: OrderId) -> u64 {
    spread(spread(id.payer.get()) ^ id.nonce.0)
}

fn hash_of_ticket(ticket: Ticket) -> u64 {
    spread(spread(ticket.source.get()) ^ ticket.sequence.0)
}

/// A block that is open, being hashed, or sealed and not yet left to the archive.
pub(super) struct InMemory<'a> {
    pub(super) height: Height,
    pub(super) records: &'a [Record],
    pub(super) directory: &'a Directory,
    stamps: &'a [Stamp],
    anchored: Option<MainHeight>,
}

impl InMemory<'_> {
    fn order(&self, id: OrderId) -> Option<u32> {
        let is_it = |at| self.records[at as usize].order().is_some_and(|order| order.id() == id);
        self.directory.orders.find(hash_of_order(id), is_it)
    }

    fn arrival(&self, ticket: Ticket) -> Option<u32> {
        let is_it = |at| self.records[at as usize].arrival() == Some(ticket);
        self.directory.arrivals.find(hash_of_ticket(ticket), is_it)
    }
}

impl Chain {
    /// To be called before the `nth` of `orders` is judged or answered, so that cache misses overlap.
    #[inline]
    pub(crate) fn look_ahead(&self, orders: &[Order], nth: usize) {
        if nth.is_multiple_of(WINDOW) && orders.len() > 1 {
            self.executor.prefetch(orders[nth..].iter().take(WINDOW).map(|it| it.id().payer));
        }
    }

    /// What took a nonce of `payer`, the account that the order names.
    pub(crate) fn order(&self, id: OrderId, payer: &Account) -> Lookup {
        if id.nonce >= payer.nonce {
            return Lookup::NotYet;
        }
        self.find(|block| block.order(id))
    }

    /// Whether a block in memory [has a payment by key](Executed::has_payment_by_key) at `place`.
    pub(crate) fn has_payment_by_key(&self, place: Place) -> bool {
        let block = self.in_memory().find(|block| block.height == place.height);
        block.is_some_and(|block| Executed::has_payment_by_key(block.records, place.index))
    }

    /// What became of a receipt for this shard. A credit is told only once no loss could turn it back.
    pub(crate) fn delivery(&self, ticket: Ticket) -> Lookup {
        if ticket.sequence >= self.books().channel(ticket.source).received.count
            || self.is_unsure(ticket)
        {
            return Lookup::NotYet;
        }
        self.find(|block| block.arrival(ticket))
    }

    /// Whether a receipt has arrived, and its credit rests on an opening that is not final.
    pub(crate) fn is_unsure(&self, ticket: Ticket) -> bool {
        self.unsure_credits.contains_key(&(ticket.source, ticket.sequence))
    }

    /// What came of this very batch, if it took its lane's nonce in a block that is in memory.
    pub(crate) fn batch(&self, signed: &Signed<Requests>) -> Option<Ran> {
        let (lane_record, block) =
            self.in_memory().find_map(|block| Some((block.order(signed.body.lane)?, block)))?;
        let runs = &block.directory.batches;
        let run = &runs[runs.binary_search_by_key(&lane_record, |run| run.lane_record).ok()?];
        if run.signature != signed.signature {
            return None;
        }

        let mut rows = (lane_record..block.records.len() as u32)
            .filter_map(|index| KeyUse::at(Place { height: block.height, index }, block.records));
        let (mut unused, mut made) = (run.unused.iter().peekable(), run.made.iter().peekable());
        let fate = |(position, request): (u16, &KeyedRequest)| {
            if let Some(&(_, why)) = unused.next_if(|next| next.0 == position) {
                return Fate::Unused(why);
            }
            let row = rows.next().expect("every other request has left a record");
            let own = row.outcome.records(&block.records[..row.place.index as usize]);
            let has_effects = matches!(row.outcome, Outcome::Done { .. })
                && !request.steps.iter().all(|step| matches!(step, Step::Pay(_)));
            let effects = has_effects.then(|| {
                let made = made.next_if(|next| next.0 == position).map(|it| it.1);
                Box::new(Effects { records: own.to_vec(), made })
            });
            Fate::Used { row, later: own.iter().filter_map(Debit::of).skip(1).collect(), effects }
        };
        let fates = (0..=u16::MAX).zip(&signed.body.requests).map(fate).collect();
        Some(Ran { time: Stamp::time_of(block.stamps, lane_record), replayed: true, fates })
    }

    /// The blocks after the archived ones, newest first.
    pub(super) fn in_memory(&self) -> impl Iterator<Item = InMemory<'_>> {
        let hashing = match &self.hashing {
            Hashing::Busy { closed, directory, .. } => Some((closed.block(), &**directory)),
            Hashing::Idle(_) => None,
        };
        let unsealed = [(self.executor.open(), &self.open_directory)].into_iter().chain(hashing);
        let unsealed = unsealed.map(|(block, directory)| InMemory {
            height: block.books().height,
            records: block.records(),
            directory,
            stamps: block.stamps(),
            anchored: None,
        });
        unsealed.chain(self.recent.iter().rev().map(|recent| InMemory {
            height: recent.height(),
            records: &recent.block.records,
            directory: &recent.directory,
            stamps: &recent.block.stamps,
            anchored: recent.anchor().map(|anchor| anchor.main_height()),
        }))
    }

    fn find(&self, look: impl Fn(&InMemory) -> Option<u32>) -> Lookup {
        for block @ InMemory { height, records, stamps, anchored, .. } in self.in_memory() {
            if let Some(index) = look(&block) {
                let place = Place { height, index };
                let found = Recorded::at(self.books().shard, place, (records, stamps), anchored);
                return Lookup::Found(found.expect("a directory names its own block's records"));
            }
        }
        Lookup::Archived
    }
}

#[cfg(test)]
#[path = "lookup_tests.rs"]
mod tests;
