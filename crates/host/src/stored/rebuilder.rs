//! Making the disks of a shard's new committee from the object store. See docs/internals/rebuilding.md.
//!
//! It runs at the operator's, and not in a node. It never invents a block, and never goes back.

use std::sync::Arc;

use kedge_committee::{Ballot, Write};
use kedge_ledger::{
    Anchor, Checked, Clause, Edition, Genesis, HandOver, Height, NodeId, Piece, PublicKey,
    Residents, Roster, SEATS, Seat, SecretKey, ShardId, Snapshot, Summary, check_pieces,
};
use kedge_shard::{AnchoredBlock, Chain, Replay, ReplayError};
use kedge_store::{
    Checkpoints, Disk, Log, StoreError,
    objects::{ObjectError, Objects},
};

use super::{
    Shelf,
    progress::{Words, absent_if_lost},
};
use crate::{
    Identity, OpenError, Settings, StateSource,
    checkpoint::write,
    kind::{Checkpoint, Kind, Record},
};

/// So many blocks are fetched at once, and have their signatures checked side by side.
const STEP_BLOCKS: u64 = 16;
/// So many blocks that three members have read back are read once more. Reading all history could
/// take days, so damage to older ones is left to the members' scrubs.
const REREAD_BLOCKS: u64 = 1 << 14;
/// Checking a block is taken to be as much work as so many hashes, which is worth a thread.
const BLOCK_HASHES: usize = 1 << 14;

/// Why a committee cannot be rebuilt.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the variants")]
pub enum RebuildError {
    #[error("objects.url names no object store, so only a restore is left")]
    NoStore,
    #[error(
        "objects.url names a store that lacks the ledger's id, {0}. Mount the ledger's store, or \
         name it with --set objects.url=URL"
    )]
    OtherStore(kedge_ledger::StoreId),
    #[error("the object store fails: {0}")]
    Store(#[from] ObjectError),
    #[error(
        "block {height} of shard {shard} is final, and the object store cannot give it: {why}. \
         Unless it is found, or the committee's own disks are, only a restore is left"
    )]
    Lacks { shard: ShardId, height: Height, why: ObjectError },
    #[error(
        "blocks {first} to {last} of shard {shard} are final, and the object store cannot give them. \
         The balances can be rebuilt, but those blocks' records and keys would be lost. Put them \
         back, or give them up with `kedge accept-loss shard-{shard} {first} {last}`, and run this again"
    )]
    Gap { shard: ShardId, first: u64, last: u64 },
    #[error("the store has no sound checkpoint to begin from, and {0}")]
    Origin(OpenError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
    #[error("the main shard has shown no genuine anchor of this shard as late as block {0}")]
    Anchor(Height),
    #[error("the roster must give all five seats new keys before the committee is rebuilt")]
    Unfenced,
    #[error(transparent)]
    Disk(#[from] StoreError),
}

/// Gives the accounts of each of some hand-overs, whose block of another shard the store lacks.
type FindAccounts<'a> = dyn FnMut((ShardId, Height), &[HandOver]) -> Option<Vec<Residents>> + 'a;

/// A shard's state, as far as it has been replayed.
pub struct Rebuilder {
    shard: ShardId,
    shelf: Shelf,
    source: StateSource,
    replay: Replay,
    /// The genuine anchors that the main shard has shown, in order.
    anchors: Vec<Anchor>,
}

impl Rebuilder {
    /// Loads the newest base that is sound, or else the shard's starting accounts.
    pub fn open(
        (genesis, shard): (Arc<Genesis>, ShardId),
        objects: Arc<dyn Objects>,
        source: StateSource,
    ) -> Result<Self, RebuildError> {
        let kind = Kind { genesis: genesis.clone(), shard: Some(shard) };
        let (shelf, source) = (Shelf::new(kind, objects), source.of(&genesis, shard));
        let mut loaded =
            shelf.bases()?.into_iter().map(|(_, folder)| shelf.load_base(&folder, shard, &source));
        let chain = match loaded.find_map(|it| absent_if_lost(it).transpose()) {
            Some(chain) => chain?,
            None => source.first_chain(&genesis, shard).map_err(RebuildError::Origin)?,
        };
        drop(loaded);
        Self::resume(shelf, source, chain)
    }

    /// Begins at `chain`, which is a checkpoint's or the shard's first.
    pub(crate) fn resume(
        shelf: Shelf,
        source: StateSource,
        chain: Chain,
    ) -> Result<Self, RebuildError> {
        let (shard, settled) = (chain.shard(), absent_if_lost(shelf.settled())?);
        let replay = Replay::new(&shelf.kind.genesis, chain, settled.unwrap_or_default());
        Ok(Self { shard, shelf, source, replay, anchors: Vec::new() })
    }

    /// Where the buckets are after the last block that has been replayed.
    pub fn map(&self) -> &kedge_ledger::BucketMap {
        self.replay.map()
    }

    /// The `block.key_window_hours` that the lost members had, unless an earlier release ran them.
    pub fn key_window_hours(&self) -> Result<Option<u32>, RebuildError> {
        Ok(self.shelf.key_window_hours()?)
    }

    /// The last block that has been replayed.
    pub fn height(&self) -> Height {
        self.replay.height()
    }

    /// Whether any member has ever written to this store. None has to an empty mount point.
    pub fn has_any_word(&self, roster: &Roster) -> Result<bool, RebuildError> {
        Ok(self.shelf.words_by_any(&self.keys_ever(roster))?.0.iter().any(Option::is_some))
    }

    /// Fails if the store is not the ledger's, or lacks a block up to the base, which the replay does not need and the new
    /// members will. One that is pruned, or that the `roster` calls lost, is no gap.
    pub fn check_earlier_blocks(&self, roster: &Roster) -> Result<(), RebuildError> {
        if let Some(id) = roster.policy().and_then(|it| it.store)
            && !self.shelf.has_marker(id)?
        {
            return Err(RebuildError::OtherStore(id));
        }
        let words = self.shelf.words_by_any(&self.keys_ever(roster))?;
        let trusted = words.vouched().saturating_sub(REREAD_BLOCKS);
        let first = self.last_gone(&words)?.max(trusted).saturating_add(1);
        let losses = Vec::from_iter(roster.losses().filter(|it| it.shard == Some(self.shard)));
        let is_due = |height: &u64| !losses.iter().any(|it| (it.first..=it.last).contains(height));
        let due = Vec::from_iter((first..=self.height().0).filter(is_due));
        let mut gap = None;
        for (&height, block) in due
            .chunks(STEP_BLOCKS as usize)
            .flat_map(|it| it.iter().zip(self.shelf.read_or_mend(it)))
        {
            match absent_if_lost(block)? {
                None => gap.get_or_insert((height, height)).1 = height,
                Some(_) if gap.is_some() => break,
                Some(_) => {}
            }
        }
        gap.map_or(Ok(()), |(first, last)| {
            Err(RebuildError::Gap { shard: self.shard, first, last })
        })
    }

    /// Takes the shard's newest anchors, as main members have shown them. Gives the newest block.
    pub fn learn(&mut self, anchors: impl IntoIterator<Item = Anchor>) -> Height {
        let is_genuine = |it: &Anchor| self.shelf.kind.is_anchor_of(it.header.height().0, it);
        let anchors = Vec::from_iter(anchors.into_iter().filter(is_genuine));
        self.anchors.extend(anchors);
        self.anchors.sort_by_key(|it| it.header.height());
        self.anchors.dedup_by_key(|it| it.header.height());
        self.anchors.last().map(|it| it.header.height()).unwrap_or_default()
    }

    /// Replays some more of the blocks up to the newest anchor, and tells whether there were any.
    pub fn step(&mut self) -> Result<bool, RebuildError> {
        let (first, newest) = (self.height().next().0, self.learn([]));
        let heights = Vec::from_iter((first..=newest.0).take(STEP_BLOCKS as usize));
        let (anchors, unstored) = anchors_of(&self.shelf, &self.anchors, &heights);
        self.replay_blocks(&heights, anchors)?;
        if !unstored.is_empty() {
            self.shelf
                .objects
                .put_all(unstored.iter().map(|it| self.shelf.anchor(it)).collect())?;
        }
        Ok(!heights.is_empty())
    }

    fn replay_blocks(
        &mut self,
        heights: &[u64],
        anchors: Vec<Result<Anchor, ObjectError>>,
    ) -> Result<(), RebuildError> {
        let blocks = heights.iter().zip(blocks_of(&self.shelf, heights, anchors));
        let blocks = blocks.map(|(&height, block)| needed(self.shard, Height(height), block));
        self.take(blocks.collect::<Result<_, _>>()?, &mut |_, _| None)
    }

    /// Replays the next blocks, which the caller knows to be final.
    pub fn take(
        &mut self,
        blocks: Vec<AnchoredBlock>,
        elsewhere: &mut FindAccounts<'_>,
    ) -> Result<(), RebuildError> {
        let (genesis, threads) = (self.shelf.kind.genesis.clone(), self.source.threads.clone());
        let check = |it: AnchoredBlock| (check_pieces(&genesis, it.block.pieces.clone()), it);
        for (pieces, anchored) in (&*threads as &dyn kedge_ledger::Threads).map(
            blocks.len() * BLOCK_HASHES,
            blocks,
            &check,
        ) {
            let arriving = self.arriving(&pieces, elsewhere)?;
            self.replay.apply((&genesis, &*threads), anchored, pieces, &arriving)?;
        }
        Ok(())
    }

    /// Replays the blocks that the store has with no gap. The newest may lack their anchors there, and
    /// need those that were [learnt](Self::learn). If a final block cannot be used, it gives the reason.
    pub fn go_as_far_as_stored(&mut self) -> Result<Option<RebuildError>, RebuildError> {
        loop {
            let heights = Vec::from_iter((self.height().next().0..).take(STEP_BLOCKS as usize));
            let (anchors, _) = anchors_of(&self.shelf, &self.anchors, &heights);
            // One at a time, so that no sound block is given up with a damaged one.
            for (height, anchor) in heights.into_iter().zip(anchors) {
                if matches!(anchor, Err(ObjectError::Missing(_)))
                    && absent_if_lost(self.shelf.read_or_mend(&[height]).remove(0))?.is_none()
                {
                    return Ok(None);
                }
                match self.replay_blocks(&[height], vec![anchor]) {
                    Err(obstacle @ RebuildError::Lacks { .. }) => return Ok(Some(obstacle)),
                    stepped => stepped?,
                }
            }
        }
    }

    /// What the header of the last block that has been replayed says of the state.
    pub fn summary(&self) -> Summary {
        self.replay.summary()
    }

    /// The state after the last block that has been replayed.
    pub fn snapshot(&self) -> &Snapshot {
        self.replay.snapshot()
    }

    /// Writes each new member's empty disk. The `roster` has given the five their keys, and the
    /// main shard's anchors have been [learnt](Self::learn) since, and [replayed](Self::step).
    pub fn finish(
        &self,
        (roster, operator): (&Roster, &SecretKey),
        members: [(Identity, Arc<dyn Disk>); SEATS],
        settings: &Settings,
    ) -> Result<(), RebuildError> {
        let anchor = self.anchors.last().filter(|it| it.header.height() == self.height());
        let anchor = anchor.ok_or(RebuildError::Anchor(self.height()))?;
        let editions = members.each_ref().map(|(it, _)| it.generation.key_edition());
        let is_listed = |(it, _): &(Identity, _)| roster.key(it.node) == Some(it.key.public());
        if editions.contains(&Edition(0)) || !members.iter().all(is_listed) {
            return Err(RebuildError::Unfenced);
        }
        // Whoever has this edition knows of the rebuild, and of the last block that it kept.
        let fence = roster.edition();
        let generations = members.each_ref().map(|(it, _)| it.generation);
        let old_keys = self.keys_ever(roster);
        let gone = self.last_gone(&self.shelf.words_by_any(&old_keys)?)?;
        self.shelf.pass_words_on(&old_keys, members.each_ref().map(|(it, _)| &it.key), gone)?;

        let (genesis, layer_accounts) = (&*self.shelf.kind.genesis, settings.disk.layer_accounts());
        for (seat, (_, disk)) in Seat::ALL.into_iter().zip(members) {
            let last = (anchor.clone(), fence, roster.level());
            let checkpoint =
                self.replay.finish((genesis, operator), last, generations, layer_accounts)?;
            let position = checkpoint.position();
            let checkpoints = Checkpoints::open(disk.clone(), &settings.store)?;
            let mut draft = checkpoints.draft(position);
            draft.hurry();
            write(draft, Checkpoint::Shard(checkpoint.into()))?;
            // Without a vote the disk would count as wiped, and three of those start nothing.
            let ballot = Some(Ballot { term: position.term, vote: Some(seat) });
            let (id, entries) = Default::default();
            let (mut log, ..) = Log::open(disk, &settings.store, position)?;
            log.append(&[Write { id, reset: None, entries, ballot, committed: position }])?;
        }
        Ok(())
    }

    /// The accounts of the buckets that `pieces` may adopt, from the blocks that handed them over.
    fn arriving(
        &self,
        pieces: &[Piece<Checked>],
        elsewhere: &mut FindAccounts<'_>,
    ) -> Result<Vec<(HandOver, Residents)>, RebuildError> {
        let inputs = pieces.iter().flat_map(|it| &it.inputs);
        let mut arriving = Vec::new();
        for shipment in inputs.filter_map(|it| it.sound().ok()?.shipment()) {
            let is_due =
                |it: &HandOver| shipment.claim.destination == self.shard && self.replay.awaits(it);
            let due = Vec::from_iter(shipment.claim.hand_overs.iter().copied().filter(is_due));
            if due.is_empty() {
                continue;
            }
            let source = (shipment.source, shipment.height);
            let found = self.shelf.source_block(self.height().next(), source);
            if found.is_err()
                && let Some(accounts) = elsewhere(source, &due)
            {
                arriving.extend(due.into_iter().zip(accounts));
                continue;
            }
            let block = needed(shipment.source, shipment.height, found)?.block;
            let own = block.hand_overs().filter(|(it, ..)| due.contains(it));
            arriving.extend(own.map(|(it, _, accounts)| (it, accounts.clone())));
        }
        Ok(arriving)
    }

    /// The last block that counts as pruned: all five members had pruned it, or three had, and the
    /// store's blocks begin only after it.
    fn last_gone(&self, words: &Words) -> Result<u64, RebuildError> {
        let lacks = |height: u64| {
            absent_if_lost(self.shelf.read_or_mend(&[height]).remove(0)).map(|it| it.is_none())
        };
        let (mut gone, mut most) = (words.gone(), words.pruned());
        if gone >= most || !lacks(gone.saturating_add(1))? {
            return Ok(gone);
        }
        while gone < most {
            let middle = gone.midpoint(most).saturating_add(1);
            if lacks(middle)? {
                gone = middle;
            } else {
                most = middle.saturating_sub(1);
            }
        }
        Ok(gone)
    }

    /// Every key that each seat has had, the newest first. Any of them may have left a word in the store.
    fn keys_ever(&self, roster: &Roster) -> [Vec<PublicKey>; SEATS] {
        Seat::ALL.map(|seat| {
            let node = NodeId::Shard(self.shard, seat);
            let given = roster.since(Edition(0)).iter().rev().filter_map(|it| match &it.clause {
                Clause::Committee(of, members) if *of == self.shard => {
                    Some(members.0.0[seat.index()])
                }
                clause => clause.new_key().filter(|it| it.0 == node).map(|(_, key)| key),
            });
            given.chain(self.shelf.kind.genesis.registry.key(node)).collect()
        })
    }
}

/// The anchor of each of `heights`, and those that had to be taken from the ones `shown`.
fn anchors_of(
    shelf: &Shelf,
    shown: &[Anchor],
    heights: &[u64],
) -> (Vec<Result<Anchor, ObjectError>>, Vec<Anchor>) {
    let (mut anchors, mut unstored) = (Vec::new(), Vec::new());
    for (&height, stored) in heights.iter().zip(shelf.anchors(heights)) {
        let from_main = shown.iter().find(|it| it.header.height().0 == height && stored.is_err());
        unstored.extend(from_main.cloned());
        anchors.push(from_main.cloned().map_or(stored, Ok));
    }
    (anchors, unstored)
}

/// The blocks at `heights`, which have these `anchors`. Lost ones are made again from parity.
fn blocks_of(
    shelf: &Shelf,
    heights: &[u64],
    anchors: Vec<Result<Anchor, ObjectError>>,
) -> Vec<Result<AnchoredBlock, ObjectError>> {
    let mut blocks = shelf.blocks(anchors);
    let (lost, places): (Vec<u64>, Vec<_>) =
        heights.iter().zip(&mut blocks).filter(|(_, it)| it.is_err()).unzip();
    for (place, found) in places.into_iter().zip(shelf.read_or_mend(&lost)) {
        if let Some(Record::Shard(block)) = found.ok().and_then(|mut it| it.pop()) {
            *place = Ok(block);
        }
    }
    blocks
}

/// Tells a block that the store lacks from a store that cannot be asked.
fn needed(
    shard: ShardId,
    height: Height,
    found: Result<AnchoredBlock, ObjectError>,
) -> Result<AnchoredBlock, RebuildError> {
    found.map_err(|why| match why {
        ObjectError::Unavailable(_) => RebuildError::Store(why),
        ObjectError::Missing(_) | ObjectError::Corrupt(_) => {
            RebuildError::Lacks { shard, height, why }
        }
    })
}
