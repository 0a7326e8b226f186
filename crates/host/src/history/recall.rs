//! Finding the record of an order or a receipt that has left memory for the archive.
//!
//! The index has each record whole. But after a failover, clients resend thousands of orders from the
//! same few blocks. So those blocks are read and kept, and only the first resend of each needs a job.

use std::{collections::VecDeque, sync::Arc};

use kedge_ledger::{Height, MainHeight, Order, OrderId, Place, Record, ShardId, Stamp, Ticket};
use kedge_service::{Answer, Executed, Recorded, Refusal, Reply};
use kedge_shard::{Recall, SealedBlock};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{History, index::Miss, search::Budget};

/// The most blocks that are kept, and the most records in them together.
const KEPT_BLOCKS: usize = 16;
const KEPT_RECORDS: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Order(OrderId),
    Arrival(Ticket),
}

struct KeptBlock {
    shard: ShardId,
    height: Height,
    anchored: Option<MainHeight>,
    records: Vec<Record>,
    stamps: Vec<Stamp>,
    positions: FxHashMap<Key, u32>,
}

/// The blocks that were last read, newest first.
#[derive(Default)]
pub(super) struct Kept(Mutex<VecDeque<Arc<KeptBlock>>>);

impl History {
    /// Finds records from up to block `archived`. They all exist, but for those that are pruned and
    /// those of nonces that were used before a restore. A call reads one block at most, and gives
    /// `None` if it must be called again.
    pub(super) fn recall(
        &self,
        recall: &mut Recall,
        archived: Height,
    ) -> Result<Option<Reply>, Refusal> {
        if let Recall::Orders(orders) = recall
            && !self.answer_some(orders, archived)
        {
            return Ok(None);
        }
        let reply = self.steadily(|| {
            let is_pruned = self.pruned() > Height(0);
            let (key, if_absent) = match *recall {
                Recall::Order(id) if is_pruned => (Some(Key::Order(id)), Refusal::NotKept),
                Recall::Order(id) => (Some(Key::Order(id)), Refusal::Earlier),
                Recall::Delivery(it) if is_pruned => (Some(Key::Arrival(it)), Refusal::NotKept),
                Recall::Delivery(it) => (Some(Key::Arrival(it)), Refusal::HistoryIncomplete),
                // An earlier home must not be named for an order whose row may be in the store.
                Recall::MovedOrder(id) if self.may_have_stored_stay(id, archived) => {
                    return match self.find(Key::Order(id), archived) {
                        Err(refusal @ Refusal::HistoryIncomplete) => Err(refusal),
                        found => reply(recall, &self.kept, |_| found.ok()?),
                    };
                }
                _ => (None, Refusal::HistoryIncomplete),
            };
            match key.map(|key| self.find(key, archived)) {
                Some(Ok(found)) => Ok(Reply::Record(Some(found.ok_or(if_absent)?))),
                Some(Err(Refusal::Pruned(_))) => Err(Refusal::NotKept),
                _ => reply(recall, &self.kept, |key| self.find(key, archived).ok()?),
            }
        });
        reply.map(Some)
    }

    /// Whether any of the payer's present stay may be in the object store. An order from an earlier stay
    /// is found by asking every home, this one too.
    fn may_have_stored_stay(&self, id: OrderId, archived: Height) -> bool {
        let (bucket, evicted) = (Some(id.payer.bucket()), Height(self.evicted()));
        evicted > Height(0)
            && !self.lookups(archived).shifts(bucket, evicted).is_ok_and(|it| !it.is_empty())
    }

    /// Answers orders until one needs a block to be read or the step's budget is spent, and then all
    /// others whose blocks are at hand. Tells whether every order has an answer.
    fn answer_some(&self, orders: &mut [(Order, Option<Answer>)], archived: Height) -> bool {
        let (budget, mut has_read) = (Budget::default(), false);
        for (order, answer) in orders.iter_mut().filter(|(_, answer)| answer.is_none()) {
            let key = Key::Order(order.id());
            *answer = if has_read || budget.is_spent() {
                self.kept.find(key, self.pruned()).map(|it| self.kept.answer(order, it))
            } else {
                budget.count_lookup();
                let found = self.steadily(|| self.find(key, archived).ok()?);
                has_read = found.is_some_and(|it| self.keep(it.place.height));
                Some(found.map_or(Answer::Used, |it| self.kept.answer(order, it)))
            };
        }
        orders.iter().all(|(_, answer)| answer.is_some())
    }

    /// The same without the disk, so it may find fewer. It tells whether it found them all.
    pub(crate) fn recall_kept(&self, recall: &Recall) -> (Result<Reply, Refusal>, bool) {
        let mut found_all = true;
        let find = |key| {
            let found = self.kept.find(key, self.pruned());
            found_all &= found.is_some();
            found
        };
        (reply(recall, &self.kept, find), found_all)
    }

    /// How a receipt arrived, if its block is at hand.
    pub(super) fn kept_arrival(&self, ticket: Ticket) -> Option<Recorded> {
        self.kept.find(Key::Arrival(ticket), self.pruned())
    }

    /// What took a nonce in an archived block, if anything did by block `through`.
    pub(super) fn taken(&self, id: OrderId, through: Height) -> Result<Option<Recorded>, Refusal> {
        self.find(Key::Order(id), through)
    }

    /// A record that is not found may be in a block that is not indexed, so nothing is then denied.
    fn find(&self, key: Key, through: Height) -> Result<Option<Recorded>, Refusal> {
        if let Some(found) = self.kept.find(key, self.pruned()) {
            return Ok(Some(found));
        }
        let index = self.lookups(through);
        let found = match key {
            Key::Order(id) => index.order(id),
            Key::Arrival(ticket) => index.arrival(ticket),
        };
        found.map_err(|miss| {
            let Miss::Gap(last) = miss else { return Refusal::HistoryIncomplete };
            let gaps = index.gaps_after(Height(0)).take_while(|gap| *gap.start() <= last);
            self.refusal_among(gaps).unwrap_or(Refusal::HistoryIncomplete)
        })
    }

    /// Keeps the block at `height` at hand, and tells whether it had to be read for that.
    pub(super) fn keep(&self, height: Height) -> bool {
        let is_new = !self.kept.has(height);
        if is_new && let Ok(anchored) = self.block(height) {
            self.kept.add(Arc::new(KeptBlock::new(&anchored.into())));
        }
        is_new
    }
}

fn reply(
    recall: &Recall,
    kept: &Kept,
    mut find: impl FnMut(Key) -> Option<Recorded>,
) -> Result<Reply, Refusal> {
    let key = match recall {
        Recall::Order(id) => Key::Order(*id),
        Recall::MovedOrder(id) => {
            return Ok(Reply::Record(Some(find(Key::Order(*id)).ok_or(Refusal::Earlier)?)));
        }
        Recall::Delivery(ticket) => Key::Arrival(*ticket),
        // Some of these orders may have just been applied, so this must never be a refusal.
        Recall::Orders(orders) => {
            let answer = |(order, known): &(Order, Option<Answer>)| {
                let recalled = || Some(kept.answer(order, find(Key::Order(order.id()))?));
                known.or_else(recalled).unwrap_or(Answer::Used)
            };
            return Ok(Reply::Orders(orders.iter().map(answer).collect()));
        }
    };
    Ok(Reply::Record(Some(find(key).ok_or(Refusal::HistoryIncomplete)?)))
}

impl Kept {
    /// Pruned blocks are passed over, so that an answer does not depend on what was asked before.
    fn find(&self, key: Key, pruned: Height) -> Option<Recorded> {
        self.0.lock().iter().filter(|block| block.height > pruned).find_map(|block| block.find(key))
    }

    /// The answer to an `order` whose nonce was taken by `recorded`, whose block has just been read.
    fn answer(&self, order: &Order, recorded: Recorded) -> Answer {
        let Place { height, index } = recorded.place;
        let is_by_key = |block: &Arc<KeptBlock>| {
            block.height == height && Executed::has_payment_by_key(&block.records, index)
        };
        if self.0.lock().iter().any(is_by_key) {
            return Answer::Conflict(recorded);
        }
        Answer::to_repeat(order, recorded)
    }

    fn has(&self, height: Height) -> bool {
        self.0.lock().iter().any(|block| block.height == height)
    }

    /// The core thread takes this lock too, so the blocks that make way are freed outside it.
    fn add(&self, block: Arc<KeptBlock>) {
        let mut blocks = self.0.lock();
        blocks.push_front(block);
        let mut records = 0;
        let fits = |block: &&Arc<KeptBlock>| {
            records += block.records.len();
            records <= KEPT_RECORDS
        };
        let count = blocks.iter().take_while(fits).count().clamp(1, KEPT_BLOCKS);
        let _evicted = blocks.split_off(count);
        drop(blocks);
    }
}

impl KeptBlock {
    fn new(sealed: &SealedBlock) -> Self {
        let block = &sealed.block;
        let key = |record: &Record| {
            record.order().map(|it| Key::Order(it.id())).or(record.arrival().map(Key::Arrival))
        };
        let positions = block.records.iter().zip(0..);
        Self {
            shard: block.header.shard(),
            height: block.header.height(),
            anchored: sealed.anchored(),
            positions: positions
                .filter_map(|(record, index)| Some((key(record)?, index)))
                .collect(),
            records: block.records.clone(),
            stamps: block.stamps.clone(),
        }
    }

    fn find(&self, key: Key) -> Option<Recorded> {
        let place = Place { height: self.height, index: *self.positions.get(&key)? };
        Recorded::at(self.shard, place, (&self.records, &self.stamps), self.anchored)
    }
}
