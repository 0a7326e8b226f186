//! Checking the records that a colleague sends from its archive. Only what is checked here is
//! stored, and not the bytes that came.

use bytes::Bytes;
use kedge_anchor::{ArchivedRound, Lineage};
use kedge_ledger::{Format, MainHeight};
use kedge_shard::AnchoredBlock;

use crate::{
    history::History,
    kind::{Kind, Record, slot_of},
};

/// Checks consecutive records.
pub(super) struct Checker<'a> {
    kind: &'a Kind,
    history: &'a History,
    /// Where the main shard stood before the next record.
    before: Option<Lineage>,
    /// Whether records that were stored before have turned out to be false.
    pub(super) has_discarded: bool,
}

impl<'a> Checker<'a> {
    pub(super) fn new(kind: &'a Kind, history: &'a History) -> Self {
        Self { kind, history, before: None, has_discarded: false }
    }

    /// The anchored record for `slot`, if that is what `parts` are.
    pub(super) fn check(&mut self, slot: u64, parts: Vec<Bytes>) -> Option<Record> {
        let record = match self.kind.shard {
            Some(_) => Record::Shard(self.block(slot, parts)?),
            None => Record::Main(self.round(slot, parts.first()?)?.into()),
        };
        (record.slot() == slot).then_some(record)
    }

    /// Whether the last record's headers could not be checked.
    pub(super) fn is_blind(&self) -> bool {
        self.kind.shard.is_none() && self.before.is_none()
    }

    /// The main shard's records from slot `first` on, as far as their signatures hold.
    pub(super) fn signed_rounds(&self, first: u64, records: &[Vec<Bytes>]) -> Vec<ArchivedRound> {
        let slots = (first..=u64::MAX).zip(records);
        slots.map_while(|(slot, parts)| self.signed_round(slot, parts.first()?)).collect()
    }

    fn signed_round(&self, slot: u64, bytes: &[u8]) -> Option<ArchivedRound> {
        let round = ArchivedRound::decode(bytes).ok()?;
        (slot_of(round.main.block.height) == slot && self.kind.is_signed(&round)).then_some(round)
    }

    fn block(&self, slot: u64, parts: Vec<Bytes>) -> Option<AnchoredBlock> {
        let anchored = AnchoredBlock::from_parts(parts.into_iter());
        anchored.filter(|it| self.kind.is_anchor_of(slot, &it.anchor) && it.matches_anchor())
    }

    /// A record's headers can be checked only together with the records before it. If some of those
    /// are pruned or lost, it is passed unchecked until there are enough to make a cut of. No false cut
    /// comes of that, since each is checked against its main block.
    fn round(&mut self, slot: u64, bytes: &[u8]) -> Option<ArchivedRound> {
        let round = self.signed_round(slot, bytes)?;
        let last = round.main.block.height.0.checked_sub(1).map(MainHeight);
        if self.before.is_none() {
            self.before = match last {
                Some(last) => Lineage::after(last, |at| self.history.round(at)),
                None => Some(Lineage::default()),
            };
        }
        if let Some(before) = &mut self.before {
            return before.admit(round);
        }
        self.has_discarded = last.is_some_and(|last| self.history.discard_if_false(last));
        (!self.has_discarded).then_some(round)
    }
}
