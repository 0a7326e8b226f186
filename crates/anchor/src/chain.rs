//! The replicated state of the main shard.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::{LogIndex, Position, Seating};
use kedge_ledger::{
    Amendment, Anchor, Candidate, Certified, Edition, Genesis, Height, MainBlock, MainHeight,
    Quorum, RosterEvidence, ShardId, Signed, at_most, formats,
};
use kedge_wire::ANCHORS_KEPT;

use crate::{
    ArchivedRound, Checkpoint,
    pool::Pool,
    round::{MAX_HEADERS, Round},
    tips::Supply,
};

/// One step of the main shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// Makes a main block of those candidates that pass every check, if any do.
    Anchor(#[borsh(deserialize_with = "at_most::<MAX_HEADERS, _>")] Vec<Candidate>),
    /// The oldest main block that lacked signatures, with three members'.
    Certify(Certified),
    /// Makes a main block with the next edition of the roster, if this is the amendment for it.
    Amend(Signed<Amendment>),
}

formats!(Entry = "main-entry");

/// Each shard's last anchors.
pub(crate) type Kept = BTreeMap<ShardId, VecDeque<Arc<Anchor>>>;

/// The main blocks that are still needed, and each shard's last anchors.
#[derive(Debug)]
pub struct Chain {
    pub(crate) applied: Position,
    /// The last one that has been applied. It is kept only for checkpoints to carry.
    pub(crate) seating: Seating,
    /// Consecutive, and never empty. The certified ones come first.
    rounds: VecDeque<(Arc<Round>, Option<Quorum>)>,
    kept: Kept,
    /// The main block that made the newest certified roster. It is `None` only until block 0 is certified.
    enacted: Option<Certified>,
    /// The committee may have certified the main blocks up to here, though this log has not.
    doubted: Option<MainHeight>,
}

/// What is known of an anchored height.
pub(crate) enum CutLookup<'a> {
    NotYet,
    Uncertified,
    /// The cut is left to be built, since a client that waits has it looked up at every event.
    Found(&'a Round, &'a Quorum),
    Archived,
}

/// A certified main block is not the one that this member made.
pub(crate) struct Diverged(pub(crate) MainHeight);

impl Chain {
    /// The chain of a new ledger. Main block 0 is made, and has yet to be signed.
    pub fn origin(genesis: &Genesis) -> Self {
        let rounds = VecDeque::from([(Arc::new(Round::origin(genesis)), None)]);
        Self {
            applied: Position::default(),
            seating: Seating::default(),
            rounds,
            kept: Kept::new(),
            enacted: None,
            doubted: None,
        }
    }

    /// The last entry that has been applied.
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// The last seating that has been applied.
    pub fn seating(&self) -> Seating {
        self.seating
    }

    /// The newest main block whose signatures are in the log.
    pub fn certified(&self) -> Option<MainHeight> {
        Some(self.newest_certified()?.0.height())
    }

    /// The main block whose signatures this log lacks, though it has a later block's, or a flawed entry
    /// in their place. No honest leader's log does, so [`certified`](Self::certified) may be behind.
    pub fn skipped(&self) -> Option<MainHeight> {
        self.uncertified().next().map(Round::height).filter(|&it| Some(it) <= self.doubted)
    }

    /// A checkpoint at this index or later has a main block that this member has not seen certified.
    pub fn first_uncertified_index(&self) -> LogIndex {
        self.newest_certified().map(|it| it.0.position.index).unwrap_or_default().next()
    }

    /// The newest roster whose signatures are in the log, if it is of `edition` or later.
    ///
    /// Its evidence is the main block that made it. A later one would do, but no shard may have logged that.
    pub fn roster_from(&self, edition: Edition) -> Option<RosterEvidence> {
        let (roster, main) = (&self.newest_certified()?.0.roster, self.enacted.as_ref()?);
        let evidence = || RosterEvidence { roster: roster.clone(), main: main.clone() };
        (roster.edition() >= edition).then(evidence)
    }

    /// The newest edition of the roster that a main block has made.
    pub fn edition(&self) -> Edition {
        self.newest().roster.edition()
    }

    /// The newest anchor of `shard` whose signatures are in the log.
    pub fn last_anchor(&self, shard: ShardId) -> Option<&Anchor> {
        self.kept.get(&shard)?.back().map(|anchor| &**anchor)
    }

    /// Whether the main blocks that are made reach as far as `anchor`, and so does its shard in them.
    /// Another block at its height does not count, though it list the same header.
    pub fn has_reached(&self, anchor: &Anchor) -> bool {
        self.has_made(&anchor.main.block)
            && self.newest().tips.height(anchor.header.shard()) >= Some(anchor.header.height())
    }

    /// Whether it has made `block`, and no other at that height. Those that it no longer holds were certified.
    pub fn has_made(&self, block: &MainBlock) -> bool {
        let mut held = self.rounds.iter().map(|(round, _)| &round.block);
        self.newest().height() >= block.height
            && held.all(|it| it.height != block.height || it == block)
    }

    pub(crate) fn resume(Checkpoint { round, signatures, kept, enacted }: Checkpoint) -> Self {
        let (applied, seating) = (round.position, round.seating);
        let rounds = VecDeque::from([(round, Some(signatures))]);
        Self { applied, seating, rounds, kept, enacted: Some(enacted), doubted: None }
    }

    /// Of the newest main block that is certified, unless that is the first.
    pub(crate) fn checkpoint(&self) -> Option<Checkpoint> {
        let (round, signatures) = self.newest_certified().filter(|it| it.0.is_in_place())?;
        Some(Checkpoint {
            round: round.clone(),
            signatures: signatures.clone(),
            kept: self.kept.clone(),
            enacted: self.enacted.clone()?,
        })
    }

    pub(crate) fn newest(&self) -> &Round {
        &self.rounds.back().expect("the newest round is always kept").0
    }

    /// Disks from before a shard was admitted do not ask it. It counts once it has received money,
    /// since the sender's log then has an anchor from after the admission. A block alone may be an empty one.
    pub(crate) fn is_known_to_old_disks(&self, genesis: &Genesis, shard: ShardId) -> bool {
        let tip = self.newest().tips.0.get(shard.index());
        shard.index() < genesis.origins.len() || tip.is_some_and(|it| it.header.state.received > 0)
    }

    pub(crate) fn uncertified(&self) -> impl Iterator<Item = &Round> {
        let first = self.rounds.partition_point(|(_, signatures)| signatures.is_some());
        self.rounds.range(first..).map(|(round, _)| &**round)
    }

    /// Makes the next main block. No member trusts the leader's choice: each checks it all again.
    pub(crate) fn anchor(&mut self, genesis: &Genesis, pool: &Pool, candidates: Vec<Candidate>) {
        let newest = self.newest();
        let (height, mut tips) = (newest.height().next(), newest.tips.clone());
        let is_signed = |candidate: &Candidate| {
            pool.vouches_for(candidate, &newest.roster)
                || candidate.check(genesis.id(), &newest.roster).is_ok()
        };
        let anchored: Vec<_> = candidates
            .into_iter()
            .filter(is_signed)
            .map(|candidate| candidate.header)
            .filter(|&header| {
                tips.extend(Supply::of(genesis, &newest.roster), header, height).is_ok()
            })
            .collect();
        if !anchored.is_empty() {
            self.push(newest.next((self.applied, self.seating), anchored, tips));
        }
    }

    /// An amendment that is forged, repeated or out of turn has no effect.
    pub(crate) fn amend(&mut self, genesis: &Genesis, signed: Signed<Amendment>) {
        if let Some(round) = self.newest().amended(genesis, (self.applied, self.seating), signed) {
            self.push(round);
        }
    }

    /// Keeps the signatures if they are good and next in turn, and gives the record for the archive.
    /// It fails if three members have signed a main block that this member has not made.
    pub(crate) fn certify(
        &mut self,
        genesis: &Genesis,
        main: Certified,
    ) -> Result<Option<ArchivedRound>, Diverged> {
        if main.check(genesis).is_err() {
            self.doubt();
            return Ok(None);
        }
        if Some(main.block.height) <= self.certified() {
            return Ok(None);
        }
        // Only the keys of its own roster count for a main block.
        let round = self.uncertified().find(|round| round.height() == main.block.height);
        let roster = &round.unwrap_or(self.newest()).roster;
        if roster.certified(main.block, main.signatures.clone()) != main {
            self.doubt();
            return Ok(None);
        }
        let Certified { block, signatures, .. } = main;
        let mut uncertified = self.rounds.iter_mut().filter(|(_, slot)| slot.is_none()).enumerate();
        let made = uncertified.find(|(_, (round, _))| round.block == block);
        let (0, (round, slot)) = made.ok_or(Diverged(block.height))? else {
            self.doubted = self.doubted.max(Some(block.height));
            return Ok(None);
        };
        for anchor in round.anchors(&signatures) {
            let kept = self.kept.entry(anchor.header.shard()).or_default();
            kept.push_back(Arc::new(anchor));
            kept.drain(..kept.len().saturating_sub(ANCHORS_KEPT as usize));
        }
        if self.enacted.as_ref().is_none_or(|it| it.block.registry != block.registry) {
            self.enacted = Some(round.certified(&signatures));
        }
        Ok(Some(round.archived(slot.insert(signatures))))
    }

    /// Notes a flawed entry, in whose place the other logs may have the next signatures.
    pub(crate) fn doubt(&mut self) {
        let next = self.uncertified().next().map(Round::height);
        self.doubted = self.doubted.max(next);
    }

    /// Lets go of the rounds that the archive has, but for the newest that is certified.
    pub(crate) fn release(&mut self, through: MainHeight) {
        let Some(certified) = self.certified() else { return };
        let is_spare = |round: &Round| round.height() <= through && round.height() < certified;
        while self.rounds.pop_front_if(|(round, _)| is_spare(round)).is_some() {}
    }

    /// The last anchors of `shard` that are certified, oldest first.
    pub fn last_anchors(&self, shard: ShardId) -> Vec<Anchor> {
        self.kept.get(&shard).into_iter().flatten().map(|it| Anchor::clone(it)).collect()
    }

    pub(crate) fn anchors_after(&self, shard: ShardId, height: Height) -> Vec<Anchor> {
        let kept = self.kept.get(&shard).into_iter().flatten();
        kept.filter(|anchor| anchor.header.height() > height).map(|it| Anchor::clone(it)).collect()
    }

    pub(crate) fn cut(&self, height: MainHeight) -> CutLookup<'_> {
        let Some(offset) = height.0.checked_sub(self.rounds[0].0.height().0) else {
            return CutLookup::Archived;
        };
        match usize::try_from(offset).ok().and_then(|offset| self.rounds.get(offset)) {
            None => CutLookup::NotYet,
            Some((_, None)) => CutLookup::Uncertified,
            Some((round, Some(signatures))) => CutLookup::Found(round, signatures),
        }
    }

    pub(crate) fn newest_certified(&self) -> Option<(&Arc<Round>, &Quorum)> {
        self.rounds.iter().rev().find_map(|(round, it)| Some((round, it.as_ref()?)))
    }

    fn push(&mut self, round: Round) {
        self.rounds.push_back((Arc::new(round), None));
    }
}
