//! The replicated state of a shard: what its log's entries build, the same in every member.

use std::{collections::VecDeque, sync::Arc};

use kedge_committee::{Moment, Position};
use kedge_ledger::{
    Account, AccountId, Accounts, Anchor, Block, Books, Channel, Checked, Evidence, Height,
    OrderId, Piece, Place, Record, Sealed, ShardId, Size, Snapshot, Stamp, State, Ticket, Witness,
};
use kedge_service::{Finality, Recorded, Refusal};
use rustc_hash::FxHashMap;

use crate::{
    Action, AnchoredBlock, Checkpoint, Entry, SealedBlock, View, context::Context, outbox::Outbox,
};

/// The state, the outbox, and the blocks that the archive has not taken over yet.
#[derive(Debug)]
pub struct Chain {
    state: State,
    applied: Position,
    open_directory: Directory,
    /// The blocks after `archived`. The anchored ones come first.
    recent: VecDeque<Recent>,
    archived: Height,
    /// The newest anchor, and the books that it vouches for. Height 0 needs none.
    anchored: Option<(Arc<Anchor>, Books)>,
    outbox: Outbox,
    checkpoint: CheckpointStage,
}

/// A sealed block that is still in memory.
#[derive(Debug)]
pub(crate) struct Recent {
    pub(crate) block: Arc<Block>,
    pub(crate) sealed_at: Moment,
    stage: Stage,
    bytes: u64,
    directory: Directory,
}

#[derive(Debug)]
enum Stage {
    Unanchored { witness: Arc<Witness>, books: Books },
    Anchored(Arc<Anchor>),
}

/// Finds a block's records by what clients know them by. No client chooses these keys freely.
#[derive(Debug, Default)]
struct Directory {
    orders: FxHashMap<OrderId, u32>,
    arrivals: FxHashMap<Ticket, u32>,
}

#[derive(Debug)]
enum CheckpointStage {
    NotWanted,
    AtNextSeal,
    AwaitingAnchor(Position, Snapshot),
}

/// What is known of a nonce or a receipt.
pub(crate) enum Lookup {
    NotYet,
    Found(Recorded),
    Archived,
}

/// An anchored header is not the one that this member computed.
pub(crate) struct Diverged(pub(crate) Height);

impl Chain {
    /// The chain of a shard that has done nothing yet.
    pub fn origin(state: State) -> Self {
        Self::resume(state, Position::default(), None, Outbox::default())
    }

    /// The last entry that has been applied.
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// The last block that has been sealed.
    pub fn sealed(&self) -> Height {
        self.state.summary().height
    }

    /// The last block that the archive is trusted to have, or to fetch.
    pub fn archived(&self) -> Height {
        self.archived
    }

    /// The last block that is anchored, and by which main block.
    pub fn finality(&self) -> Finality {
        self.anchored.as_ref().map_or_else(Finality::default, |(anchor, _)| Finality {
            height: anchor.header.height(),
            main_height: anchor.main_height(),
        })
    }

    /// An account as it stands, or the shard that it belongs on.
    pub fn account(&self, id: AccountId) -> Result<Option<Account>, Refusal> {
        let books = self.books();
        match books.map.shard_of(id) {
            home if home == books.shard => Ok(self.state.account(id)),
            home => Err(Refusal::Elsewhere(home)),
        }
    }

    /// A copy for a query to work on.
    pub fn view(&self) -> View {
        let sealed = |it: &Recent| SealedBlock { block: it.block.clone(), anchor: it.anchor() };
        View {
            archived: self.archived,
            blocks: self.recent.iter().map(sealed).collect(),
            snapshot: self.state.sealed().clone(),
            open_records: self.state.open().records().to_vec(),
            open_stamps: self.state.open().stamps().to_vec(),
        }
    }

    pub(crate) fn resume(
        state: State,
        applied: Position,
        anchor: Option<Arc<Anchor>>,
        outbox: Outbox,
    ) -> Self {
        Self {
            applied,
            open_directory: Directory::default(),
            recent: VecDeque::new(),
            archived: state.summary().height,
            anchored: anchor.map(|anchor| (anchor, state.sealed().books().clone())),
            outbox,
            checkpoint: CheckpointStage::NotWanted,
            state,
        }
    }

    pub(crate) fn apply(
        &mut self,
        context: &mut Context,
        position: Position,
        entry: Option<Entry<Checked>>,
    ) -> Result<(), Diverged> {
        match entry {
            None => {}
            Some(Entry::Piece(piece)) => self.execute(context, piece),
            Some(Entry::Seal) => {
                let size = self.open_size();
                if let Some(sealed) = self.state.seal(&context.genesis) {
                    self.keep(context, sealed, size, position);
                }
            }
            Some(Entry::Anchors(anchors)) => {
                anchors.into_iter().try_for_each(|anchor| self.anchor(context, anchor))?;
            }
            Some(Entry::Settled(evidence)) => self.outbox.settle(context.shard, *evidence),
        }
        self.applied = position;
        // The next seal may be long in coming, and the state may have settled meanwhile.
        if matches!(self.checkpoint, CheckpointStage::AtNextSeal) {
            self.checkpoint = CheckpointStage::NotWanted;
            self.want_checkpoint(context);
        }
        Ok(())
    }

    /// Makes a checkpoint at once if all is anchored, or else of the next seal once that is.
    pub(crate) fn want_checkpoint(&mut self, context: &mut Context) {
        if !matches!(self.checkpoint, CheckpointStage::NotWanted) {
            return;
        }
        let is_settled = self.open_size().operations == 0 && self.unanchored().len() == 0;
        match self.anchored.as_ref().filter(|_| is_settled) {
            Some((anchor, _)) => {
                self.emit(context, self.applied, self.state.sealed().clone(), anchor.clone());
            }
            None => self.checkpoint = CheckpointStage::AtNextSeal,
        }
    }

    /// Lets go of the anchored blocks that the archive now has.
    pub(crate) fn release(&mut self, through: Height) {
        while self.archived < through.min(self.finality().height) {
            self.recent.pop_front();
            self.archived = self.archived.next();
        }
    }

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

    /// The books as they stand, with the open block.
    pub(crate) fn books(&self) -> &Books {
        self.state.open().books()
    }

    pub(crate) fn open_size(&self) -> Size {
        self.state.open().size()
    }

    pub(crate) fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// The blocks that are sealed and not anchored, oldest first.
    pub(crate) fn unanchored(&self) -> impl ExactSizeIterator<Item = &Recent> {
        self.recent.range((self.finality().height.0 - self.archived.0) as usize..)
    }

    /// An unanchored block, and its witness.
    pub(crate) fn provable(&self, height: Height) -> Option<(&Arc<Block>, &Arc<Witness>)> {
        let recent = self.recent.get(self.offset(height)?)?;
        match &recent.stage {
            Stage::Unanchored { witness, .. } => Some((&recent.block, witness)),
            Stage::Anchored(_) => None,
        }
    }

    /// The inputs' bytes in all sealed blocks that are in memory.
    pub(crate) fn recent_bytes(&self) -> u64 {
        self.recent.iter().map(|recent| recent.bytes).sum()
    }

    /// The inputs' bytes in blocks that wait only for the archive.
    pub(crate) fn unarchived_bytes(&self) -> u64 {
        self.recent_bytes() - self.unanchored().map(|recent| recent.bytes).sum::<u64>()
    }

    /// This shard's end of the channel with `peer`, as last anchored, with evidence.
    pub(crate) fn anchored_channel(&self, peer: ShardId) -> Option<Evidence<Channel>> {
        let (anchor, books) = self.anchored.as_ref()?;
        let (_, channel) = books.prove_channels().find(|(other, _)| *other == peer)?;
        Some(channel.anchored(Anchor::clone(anchor)))
    }

    fn execute(&mut self, context: &mut Context, piece: Piece<Checked>) {
        let (size, mut known) = (self.open_size(), self.state.open().records().len());
        let Ok(executed) = self.state.execute(&context.genesis, piece) else {
            return context.counters.count("pieces_too_large");
        };
        if !executed.voids.is_empty() {
            context.counters.add("voids", executed.voids.len() as u64);
        }
        if let Some(sealed) = executed.sealed {
            context.counters.count("blocks_overflowed");
            // The seal falls between the last entry and this one.
            self.keep(context, sealed, size, self.applied);
            known = 0;
        }
        for (index, record) in (known as u32..).zip(&self.state.open().records()[known..]) {
            if let Some(order) = record.order() {
                self.open_directory.orders.insert(order.id(), index);
            } else if let Some(ticket) = record.arrival() {
                self.open_directory.arrivals.insert(ticket, index);
            }
        }
    }

    fn keep(&mut self, context: &mut Context, sealed: Sealed, size: Size, position: Position) {
        context.counters.count("blocks_sealed");
        let snapshot = self.state.sealed();
        if matches!(self.checkpoint, CheckpointStage::AtNextSeal) {
            self.checkpoint = CheckpointStage::AwaitingAnchor(position, snapshot.clone());
        }
        let (witness, books) = (Arc::new(sealed.witness), snapshot.books().clone());
        self.recent.push_back(Recent {
            block: Arc::new(sealed.block),
            sealed_at: context.now,
            stage: Stage::Unanchored { witness, books },
            bytes: size.bytes,
            directory: std::mem::take(&mut self.open_directory),
        });
    }

    /// Only now do the block's receipts reach the outbox: no credit comes before its debit is final.
    fn anchor(&mut self, context: &mut Context, anchor: Anchor) -> Result<(), Diverged> {
        let height = self.finality().height.next();
        if (anchor.header.shard(), anchor.header.height()) != (context.shard, height) {
            return Ok(());
        }
        let recent = self.offset(height).and_then(|offset| self.recent.get_mut(offset));
        let recent =
            recent.filter(|it| it.block.header == anchor.header).ok_or(Diverged(height))?;

        for bundle in recent.block.prove_bundles(&context.genesis.limits) {
            self.outbox.push(bundle.anchored(anchor.clone()));
        }
        let (anchor, block) = (Arc::new(anchor), recent.block.clone());
        let stage = std::mem::replace(&mut recent.stage, Stage::Anchored(anchor.clone()));
        let Stage::Unanchored { books, .. } = stage else { unreachable!("it was the next") };
        self.anchored = Some((anchor.clone(), books));
        context.act(Action::Final(self.finality()));
        context.act(Action::Archive(AnchoredBlock { anchor: anchor.clone(), block }));

        if let CheckpointStage::AwaitingAnchor(position, snapshot) = &self.checkpoint
            && snapshot.books().height == height
        {
            self.emit(context, *position, snapshot.clone(), anchor);
            self.checkpoint = CheckpointStage::NotWanted;
        }
        Ok(())
    }

    fn emit(
        &self,
        context: &mut Context,
        position: Position,
        snapshot: Snapshot,
        anchor: Arc<Anchor>,
    ) {
        let checkpoint = Checkpoint { position, anchor, outbox: self.outbox.clone(), snapshot };
        context.act(Action::Checkpoint(Box::new(checkpoint)));
    }

    fn find<'a>(&'a self, look: impl Fn(&'a Directory) -> Option<&'a u32>) -> Lookup {
        let at = |height, records: &[Record], stamps: &[Stamp], index: u32| Recorded {
            record: records[index as usize],
            place: Place { height, index },
            time: Stamp::time_of(stamps, index),
            anchored: None,
        };
        if let Some(&index) = look(&self.open_directory) {
            let open = self.state.open();
            return Lookup::Found(at(open.books().height, open.records(), open.stamps(), index));
        }
        for recent in self.recent.iter().rev() {
            if let Some(&index) = look(&recent.directory) {
                let block = &recent.block;
                let recorded = at(block.header.height(), &block.records, &block.stamps, index);
                let anchored = recent.anchor().map(|anchor| anchor.main_height());
                return Lookup::Found(Recorded { anchored, ..recorded });
            }
        }
        Lookup::Archived
    }

    fn offset(&self, height: Height) -> Option<usize> {
        height.0.checked_sub(self.archived.0 + 1)?.try_into().ok()
    }
}

impl Recent {
    pub(crate) fn height(&self) -> Height {
        self.block.header.height()
    }

    fn anchor(&self) -> Option<Arc<Anchor>> {
        match &self.stage {
            Stage::Unanchored { .. } => None,
            Stage::Anchored(anchor) => Some(anchor.clone()),
        }
    }
}
