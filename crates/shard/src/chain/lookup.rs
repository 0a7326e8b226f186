//! Finding what became of an order, a batch or a receipt, in the blocks that are still in memory.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use kedge_ledger::{
    Account, BatchRun, Debit, Height, KeyUse, KeyedRequest, MainHeight, OpenBlock, Order, OrderId,
    Outcome, Place, Record, Requests, Signed, Stamp, Step, Ticket,
};
use kedge_locality::{HashIndex, WINDOW, spread};
use kedge_service::{Effects, Executed, Fate, Ran, Recorded, Usage};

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
    orders: LazyIndex,
    arrivals: LazyIndex,
    /// The positions in `batches`, by their lanes' nonces.
    lanes: HashIndex,
    /// It is shared only once the block is closed.
    pub(super) keys: Arc<BlockKeys>,
    pub(super) adoptions: Vec<Adoption>,
    /// Whether the block decides an entry that had set out.
    pub(super) has_decisions: bool,
    batches: Vec<BatchRun>,
}

/// An index of records that is brought up to date only when it is asked. Most blocks never are.
#[derive(Debug, Default)]
struct LazyIndex {
    index: RefCell<HashIndex>,
    known: Cell<usize>,
}

impl LazyIndex {
    /// The position of the record for which `name_of` gives `name`. Records are only ever added.
    fn find<T: PartialEq + Copy>(
        &self,
        records: &[Record],
        (name_of, hash_of): (impl Fn(&Record) -> Option<T>, impl Fn(T) -> u64),
        name: T,
    ) -> Option<u32> {
        let (mut index, known) = (self.index.borrow_mut(), self.known.replace(records.len()));
        if known < records.len() {
            let new = records[known..].iter().zip(known as u32..);
            index.extend(new.filter_map(|(it, at)| Some((hash_of(name_of(it)?), at))));
        }
        index.find(hash_of(name), |at| name_of(&records[at as usize]) == Some(name))
    }
}

impl Directory {
    /// Takes in what `block` has done since it had `known` records.
    pub(super) fn extend(&mut self, block: &OpenBlock, known: usize) {
        let keys = Arc::make_mut(&mut self.keys);
        keys.extend(|all| {
            for (record, at) in block.records()[known..].iter().zip(known as u32..) {
                if let Record::Requested(requested) = record {
                    requested.keys().for_each(|key| all.push((key, at)));
                } else if let Record::Adopted(hand_over, ticket) = record {
                    // The map's old line for the bucket was only this shard's guess at the source.
                    self.adoptions.push((hand_over.bucket, hand_over.epoch, ticket.source));
                } else if Usage::of_decision(record).is_some() {
                    self.has_decisions = true;
                }
            }
        });
        for run in &block.batches()[self.batches.len()..] {
            let lane = block.records()[run.lane_record as usize].order();
            let lane = lane.expect("a batch begins by taking its lane's nonce").id();
            self.lanes.insert(hash_of_order(lane), self.batches.len() as u32);
            self.batches.push(run.clone());
        }
    }

    /// Leaves an empty one, with room for a block of the same size.
    pub(super) fn take(&mut self) -> Self {
        let mut next = Self::default();
        next.orders.index.get_mut().reserve(self.orders.index.get_mut().count());
        next.arrivals.index.get_mut().reserve(self.arrivals.index.get_mut().count());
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

impl<'a> InMemory<'a> {
    fn order(&self, id: OrderId) -> Option<u32> {
        let id_of = |record: &Record| Some(record.order()?.id());
        self.directory.orders.find(self.records, (id_of, hash_of_order), id)
    }

    fn arrival(&self, ticket: Ticket) -> Option<u32> {
        self.directory.arrivals.find(self.records, (Record::arrival, hash_of_ticket), ticket)
    }

    /// The batch that took this nonce of its lane.
    fn batch(&self, lane: OrderId) -> Option<&'a BatchRun> {
        let Directory { lanes, batches, .. } = self.directory;
        let record = |at: u32| self.records[batches[at as usize].lane_record as usize];
        let at = lanes.find(hash_of_order(lane), |at| record(at) == Record::Cancelled(lane))?;
        Some(&batches[at as usize])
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

    /// What became of a receipt for this shard. Its end is told only once no loss could change it.
    pub(crate) fn delivery(&self, ticket: Ticket) -> Lookup {
        if ticket.sequence >= self.books().channel(ticket.source).received.count
            || self.is_unsure(ticket)
        {
            return Lookup::NotYet;
        }
        self.find(|block| block.arrival(ticket))
    }

    /// Whether a receipt has arrived, and the loss of a block that is not final could give it another end.
    pub(crate) fn is_unsure(&self, ticket: Ticket) -> bool {
        self.unsure.contains(ticket)
    }

    /// What came of this very batch, if it took its lane's nonce in a block that is in memory.
    pub(crate) fn batch(&self, signed: &Signed<Requests>) -> Option<Ran> {
        let (run, block) =
            self.in_memory().find_map(|block| Some((block.batch(signed.body.lane)?, block)))?;
        let lane_record = run.lane_record;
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
                && (request.travels()
                    || !request.steps.iter().all(|step| matches!(step, Step::Pay(_))));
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
