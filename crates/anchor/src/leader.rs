//! What only the main shard's leader does: choose the next main block, and gather its signatures.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_committee::{Committee, LogIndex, Moment, Term};
use kedge_ledger::{
    Anchor, Candidate, Format, Genesis, Header, MainHeight, Quorum, SEATS, Seat, Signature,
};

use crate::{
    Chain, Entry,
    tips::{Supply, Tips},
};

/// The least time between two main blocks. A lone header does not wait, and a crowd shares a block.
const INTERVAL: Duration = Duration::from_millis(10);
/// The most main blocks that may wait for their commit. Between regions that takes a few intervals.
/// With a log that is slower still, batches grow.
const MAX_PROPOSED: usize = 4;
/// The most main blocks that may wait for signatures. No more are made until some have them.
pub(crate) const MAX_UNCERTIFIED: u64 = 32;

pub(crate) struct Leader {
    pub(crate) term: Term,
    signatures: BTreeMap<MainHeight, [Option<Signature>; SEATS]>,
    /// The first main block for which no signatures have been proposed.
    unsigned: MainHeight,
    /// The earliest time for the next main block.
    pub(crate) next_block: Moment,
    /// The last few that were proposed, each with its headers.
    proposed: VecDeque<(LogIndex, Vec<Header>)>,
}

impl Leader {
    pub(crate) fn new(chain: &Chain) -> Self {
        Self {
            term: chain.applied().term,
            signatures: BTreeMap::new(),
            unsigned: chain.certified().map_or(MainHeight(0), MainHeight::next),
            next_block: Moment::default(),
            proposed: VecDeque::new(),
        }
    }

    pub(crate) fn handle_signature(
        &mut self,
        seat: Seat,
        height: MainHeight,
        signature: Signature,
    ) {
        if (self.unsigned..=self.unsigned.plus(MAX_UNCERTIFIED)).contains(&height) {
            self.signatures.entry(height).or_default()[seat.index()] = Some(signature);
        }
    }

    /// Proposes the signatures of every main block that has enough, and gives their anchors. These
    /// need not wait for that proposal: the blocks themselves are committed.
    pub(crate) fn certify(
        &mut self,
        genesis: &Genesis,
        chain: &Chain,
        committee: &mut Committee,
    ) -> Vec<Anchor> {
        let mut anchors = Vec::new();
        for round in chain.uncertified() {
            if round.height() == self.unsigned
                && let Some(heard) = self.signatures.get_mut(&self.unsigned)
                && let keys = round.roster.main_committee()
                && let Some(quorum) = Quorum::gather_valid(genesis.id(), &keys, &round.block, heard)
                && propose(committee, &Entry::Certify(round.certified(&quorum))).is_some()
            {
                // A new shard waits for no anchor, and the links have yet to hear where it is.
                if round.amendment.is_none() {
                    anchors.extend(round.anchors(&quorum));
                }
                self.signatures.remove(&self.unsigned);
                self.unsigned = self.unsigned.next();
            }
        }
        anchors
    }

    /// If a main block may be proposed now, the tips that it would follow. Those assume that the blocks on
    /// their way pass every check. If one does not, each member leaves out whatever then does not fit.
    pub(crate) fn next_tips(&mut self, now: Moment, supply: Supply, chain: &Chain) -> Option<Tips> {
        self.proposed.retain(|(index, _)| *index > chain.applied().index);
        let waiting = chain.uncertified().count() + self.proposed.len();
        if now < self.next_block
            || self.proposed.len() >= MAX_PROPOSED
            || waiting as u64 >= MAX_UNCERTIFIED
        {
            return None;
        }
        let mut tips = chain.newest().tips.clone();
        for &header in self.proposed.iter().flat_map(|(_, headers)| headers) {
            tips.extend(supply, header, MainHeight::default()).ok()?;
        }
        Some(tips)
    }

    pub(crate) fn anchor(&mut self, now: Moment, committee: &mut Committee, ready: Vec<Candidate>) {
        let headers = ready.iter().map(|candidate| candidate.header).collect();
        if let Some(index) = propose(committee, &Entry::Anchor(ready)) {
            self.proposed.push_back((index, headers));
            self.next_block = now + INTERVAL;
        }
    }
}

pub(crate) fn propose(committee: &mut Committee, entry: &Entry) -> Option<LogIndex> {
    Some(committee.propose(entry.encode().into()).ok()?.index)
}
