//! Finding the record of an order or a receipt that has left memory for the archive.
//!
//! After a failover, clients ask about thousands from the same few blocks. So the blocks that were
//! last read are kept, and only the first question about each needs the disk.

use std::{cell::Cell, collections::VecDeque, sync::Arc};

use kedge_ledger::{Height, MainHeight, Order, OrderId, Place, Record, ShardId, Stamp, Ticket};
use kedge_service::{Answer, Recorded, Refusal, Reply};
use kedge_shard::{Recall, SealedBlock};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{History, search::Budget};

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
            && !self.answer_some(orders)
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
                _ => (None, Refusal::HistoryIncomplete),
            };
            match key.map(|key| self.find(key, archived)) {
                Some(Ok(found)) => Ok(Reply::Record(Some(found.ok_or(if_absent)?))),
                Some(Err(Refusal::Pruned(_))) => Err(Refusal::NotKept),
                _ => reply(recall, |key| self.find(key, Height(0)).ok()?),
            }
        });
        reply.map(Some)
    }

    /// Answers orders until one needs a block to be read or the step's budget is spent, and then all
    /// others whose blocks are at hand. Tells whether every order has an answer.
    fn answer_some(&self, orders: &mut [(Order, Option<Answer>)]) -> bool {
        let (budget, has_read) = (Budget::default(), Cell::new(false));
        for (order, answer) in orders.iter_mut().filter(|(_, answer)| answer.is_none()) {
            let key = Key::Order(order.id());
            *answer = if has_read.get() || budget.is_spent() {
                self.kept.find(key, self.pruned()).map(|it| Answer::to_repeat(order, it))
            } else {
                budget.count_lookup();
                let found = self.steadily(|| self.find_noting(key, Height(0), &has_read).ok()?);
                Some(found.map_or(Answer::Used, |it| Answer::to_repeat(order, it)))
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
        (reply(recall, find), found_all)
    }

    /// What took a nonce in an archived block, if anything did by block `through`.
    pub(super) fn taken(&self, id: OrderId, through: Height) -> Result<Option<Recorded>, Refusal> {
        self.find(Key::Order(id), through)
    }

    fn find(&self, key: Key, through: Height) -> Result<Option<Recorded>, Refusal> {
        self.find_noting(key, through, &Cell::new(false))
    }

    /// Finds a record, and sets `has_read` if it went to the archive for a block.
    fn find_noting(
        &self,
        key: Key,
        through: Height,
        has_read: &Cell<bool>,
    ) -> Result<Option<Recorded>, Refusal> {
        self.kept
            .find(key, self.pruned())
            .map_or_else(|| self.read(key, through, has_read), |found| Ok(Some(found)))
    }

    /// A record that is not found may be in a block that was skipped, so nothing is then denied.
    fn read(
        &self,
        key: Key,
        through: Height,
        has_read: &Cell<bool>,
    ) -> Result<Option<Recorded>, Refusal> {
        let (height, skipped) = self.look_up(through, |index| {
            let height = match key {
                Key::Order(id) => index.block_of_order(id)?,
                Key::Arrival(ticket) => index.block_of_arrival(ticket)?,
            };
            Ok((height, index.last_skipped_before(height.unwrap_or(Height(u64::MAX)))))
        })?;
        if let Some(height) = height {
            // For a nonce that was used at another home, the index gives a block that lacks it.
            let block = match self.kept.at(height) {
                Some(block) => block,
                None => {
                    has_read.set(true);
                    let block = Arc::new(KeptBlock::new(&self.block(height)?.into()));
                    self.kept.add(block.clone());
                    block
                }
            };
            if let Some(found) = block.find(key) {
                return Ok(Some(found));
            }
        }
        if skipped > Height(0) { Err(self.refusal_for(skipped)) } else { Ok(None) }
    }
}

fn reply(recall: &Recall, mut find: impl FnMut(Key) -> Option<Recorded>) -> Result<Reply, Refusal> {
    let key = match recall {
        Recall::Order(id) => Key::Order(*id),
        Recall::MovedOrder(id) => {
            return Ok(Reply::Record(Some(find(Key::Order(*id)).ok_or(Refusal::Earlier)?)));
        }
        Recall::Delivery(ticket) => Key::Arrival(*ticket),
        // Some of these orders may have just been applied, so this must never be a refusal.
        Recall::Orders(orders) => {
            let answer = |(order, known): &(Order, Option<Answer>)| {
                let recalled = || Some(Answer::to_repeat(order, find(Key::Order(order.id()))?));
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

    fn at(&self, height: Height) -> Option<Arc<KeptBlock>> {
        self.0.lock().iter().find(|block| block.height == height).cloned()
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
