//! Finding what became of an order or a receipt, in the blocks that are still in memory.

use kedge_ledger::{Account, OrderId, Place, Record, Stamp, Ticket};
use kedge_service::Recorded;
use rustc_hash::FxHashMap;

use super::{Chain, Hashing};

/// What is known of a nonce or a receipt.
pub(crate) enum Lookup {
    NotYet,
    Found(Recorded),
    Archived,
}

/// Finds a block's records by what clients know them by. No client chooses these keys freely.
#[derive(Debug, Default)]
pub(super) struct Directory {
    orders: FxHashMap<OrderId, u32>,
    arrivals: FxHashMap<Ticket, u32>,
}

impl Directory {
    pub(super) fn add(&mut self, record: &Record, index: u32) {
        if let Some(order) = record.order() {
            self.orders.insert(order.id(), index);
        } else if let Some(ticket) = record.arrival() {
            self.arrivals.insert(ticket, index);
        }
    }

    /// Leaves an empty one, with room for a block of the same size.
    pub(super) fn take(&mut self) -> Self {
        let mut next = Self::default();
        next.orders.reserve(self.orders.len());
        std::mem::replace(self, next)
    }
}

impl Chain {
    /// What took a nonce of `payer`, the account that the order names.
    pub(crate) fn order(&self, id: OrderId, payer: &Account) -> Lookup {
        if id.nonce >= payer.nonce {
            return Lookup::NotYet;
        }
        self.find(|directory| directory.orders.get(&id))
    }

    /// What became of a receipt for this shard.
    pub(crate) fn delivery(&self, ticket: Ticket) -> Lookup {
        if ticket.sequence >= self.books().channel(ticket.source).received.count {
            return Lookup::NotYet;
        }
        self.find(|directory| directory.arrivals.get(&ticket))
    }

    fn find<'a>(&'a self, look: impl Fn(&'a Directory) -> Option<&'a u32>) -> Lookup {
        let found = |place, lists: (&[Record], &[Stamp]), anchored| {
            let recorded = Recorded::at(self.books().shard, place, lists, anchored);
            Lookup::Found(recorded.expect("a directory names only its own block's records"))
        };
        let hashing = match &self.hashing {
            Hashing::Busy { closed, directory, .. } => Some((closed.block(), directory)),
            Hashing::Idle(_) => None,
        };
        for (block, directory) in
            [(self.executor.open(), &self.open_directory)].into_iter().chain(hashing)
        {
            if let Some(&index) = look(directory) {
                let place = Place { height: block.books().height, index };
                return found(place, (block.records(), block.stamps()), None);
            }
        }
        for recent in self.recent.iter().rev() {
            if let Some(&index) = look(&recent.directory) {
                let (block, place) = (&recent.block, Place { height: recent.height(), index });
                let anchored = recent.anchor().map(|anchor| anchor.main_height());
                return found(place, (&block.records, &block.stamps), anchored);
            }
        }
        Lookup::Archived
    }
}
