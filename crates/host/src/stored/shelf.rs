//! One committee's records in the store. Whatever is read is checked against the main shard's signatures.
//!
//! A shard's block is two objects, so that the large one can be stored before the block is final. The
//! main shard's records are small and many, so they share an object. Either way that is a *pack*.
//! A name decides its content, so a write that is repeated, or that races another, changes nothing.

use std::{ops::RangeInclusive, sync::Arc};

use kedge_anchor::ArchivedRound;
use kedge_ledger::{Anchor, Block, Format, Hash, Header, ShardId};
use kedge_shard::AnchoredBlock;
use kedge_store::objects::{ObjectError, Objects, Result, Want, pack, unpack};

use crate::kind::{Kind, Record};

const MAIN_PACK_RECORDS: u64 = 64;
/// So many records share a folder, which is what a retention deletes at once.
pub(super) const FOLDER_RECORDS: u64 = 256;

/// The records of one pack, in order. The main shard's lacks those that were pruned or lost.
pub(crate) type Records = Vec<Record>;
/// A name and its bytes.
pub(super) type Object = (String, Vec<u8>);

#[derive(Clone)]
pub(crate) struct Shelf {
    pub(super) kind: Kind,
    pub(crate) objects: Arc<dyn Objects>,
    pub(super) root: String,
}

impl Shelf {
    /// A restored ledger has another id, and so never meets the objects of the old one.
    pub(crate) fn new(kind: Kind, objects: Arc<dyn Objects>) -> Self {
        Self { root: root_of(&kind), kind, objects }
    }

    /// Another shard's shelf in the same store.
    pub(super) fn of(&self, shard: ShardId) -> Self {
        Self::new(Kind { shard: Some(shard), ..self.kind.clone() }, self.objects.clone())
    }

    /// The main shard's.
    pub(super) fn of_main(&self) -> Self {
        Self::new(Kind { shard: None, ..self.kind.clone() }, self.objects.clone())
    }

    pub(crate) fn name(&self, rest: &str) -> String {
        format!("{}/{rest}", self.root)
    }

    /// The slots that share a pack with `slot`.
    pub(crate) fn pack_of(&self, slot: u64) -> RangeInclusive<u64> {
        let span = if self.kind.shard.is_some() { 1 } else { MAIN_PACK_RECORDS };
        let last = slot.max(1).next_multiple_of(span);
        last.saturating_sub(span).saturating_add(1)..=last
    }

    /// The last slot that ends a pack, and is not above `slot`.
    pub(crate) fn pack_end_through(&self, slot: u64) -> u64 {
        self.pack_of(slot.saturating_add(1)).start().saturating_sub(1)
    }

    pub(super) fn folder_of(&self, slot: u64) -> String {
        folder_in(&self.root, slot)
    }

    /// The object for a sealed block. Its name has the header's hash, since a rebuilt committee
    /// uses the heights of blocks that never became final again.
    pub(super) fn body(&self, block: &Block) -> Object {
        body_of(&self.kind, block)
    }

    /// The object that makes a block's body a part of history.
    pub(super) fn anchor(&self, anchor: &Anchor) -> Object {
        self.head(anchor.header.height().0, [anchor.encode()])
    }

    /// The objects for the records of one pack.
    pub(super) fn objects_of(&self, records: &[Record]) -> Vec<Object> {
        let round = |it: &Record| if let Record::Main(it) = it { Some(it.encode()) } else { None };
        match records {
            [] => Vec::new(),
            [Record::Shard(it)] => vec![self.body(&it.block), self.anchor(&it.anchor)],
            [first, ..] => vec![self.head(first.slot(), records.iter().filter_map(round))],
        }
    }

    /// The names of the objects for the records of one pack.
    pub(super) fn names_of(&self, records: &[Record]) -> Vec<String> {
        let mut names = Vec::from_iter(records.first().map(|it| self.head_name(it.slot())));
        if let [Record::Shard(it)] = records {
            names.push(self.body_name(&it.block.header));
        }
        names
    }

    /// The pack of each of `slots`, in two round trips at most.
    pub(crate) fn read(&self, slots: &[u64]) -> Vec<Result<Records>> {
        if self.kind.shard.is_none() {
            let check = |(slot, parts): (&u64, Result<_>)| self.rounds(*slot, parts?);
            return slots.iter().zip(self.heads(slots)).map(check).collect();
        }
        let blocks = self.blocks(self.anchors(slots)).into_iter();
        blocks.map(|block| Ok(vec![Record::Shard(block?)])).collect()
    }

    /// The pack of `slot`, if `objects` make one that passes the checks of a [`read`](Self::read).
    pub(super) fn records_in(&self, slot: u64, objects: &[Object]) -> Option<Records> {
        let parts = |name: String| unpack(&name, &objects.iter().find(|it| it.0 == name)?.1).ok();
        let head = parts(self.head_name(slot))?;
        if self.kind.shard.is_none() {
            return self.rounds(slot, head).ok();
        }
        let anchor = self.anchor_in(slot, &head).ok()?;
        let body = parts(self.body_name(&anchor.header))?;
        Some(vec![Record::Shard(anchored(anchor, &body)?)])
    }

    /// The anchors of a shard's blocks.
    pub(crate) fn anchors(&self, heights: &[u64]) -> Vec<Result<Anchor>> {
        let check = |(&height, parts): (&u64, Result<Vec<_>>)| self.anchor_in(height, &parts?);
        heights.iter().zip(self.heads(heights)).map(check).collect()
    }

    /// The blocks of `anchors`, which have been checked. One that is only there in parts is joined.
    pub(crate) fn blocks(&self, anchors: Vec<Result<Anchor>>) -> Vec<Result<AnchoredBlock>> {
        let check = |(anchor, parts)| self.checked(&anchor, parts);
        self.bodies(anchors).map(|found| found.and_then(check)).collect()
    }

    /// Each of `anchors` with the parts of its body, of which only the checksums are known to be right.
    pub(super) fn bodies(
        &self,
        anchors: Vec<Result<Anchor>>,
    ) -> impl Iterator<Item = Result<(Anchor, Result<Vec<Vec<u8>>>)>> + use<> {
        let names = anchors.iter().flatten().map(|it| self.body_name(&it.header));
        let mut bodies = self.fetch(names.collect());
        let with_body =
            move |it: Result<_>| Ok((it?, bodies.next().expect("one was fetched for each")));
        anchors.into_iter().map(with_body)
    }

    /// The block that `anchor` commits to, given what came of fetching its body.
    pub(super) fn checked(
        &self,
        anchor: &Anchor,
        parts: Result<Vec<Vec<u8>>>,
    ) -> Result<AnchoredBlock> {
        let corrupt = ObjectError::Corrupt(self.body_name(&anchor.header));
        match parts.and_then(|parts| anchored(anchor.clone(), &parts).ok_or(corrupt)) {
            Err(lost @ (ObjectError::Missing(_) | ObjectError::Corrupt(_))) => {
                self.block_from_parts(anchor)?.ok_or(lost)
            }
            found => found,
        }
    }

    fn anchor_in(&self, height: u64, parts: &[Vec<u8>]) -> Result<Anchor> {
        let anchor = parts.first().and_then(|bytes| Anchor::decode(bytes).ok());
        let anchor = anchor.filter(|it| self.kind.is_anchor_of(height, it));
        anchor.ok_or_else(|| ObjectError::Corrupt(self.head_name(height)))
    }

    /// Their headers are checked when a cut is made of them.
    fn rounds(&self, slot: u64, parts: Vec<Vec<u8>>) -> Result<Records> {
        let check = |bytes: Vec<u8>| {
            let round = ArchivedRound::decode(&bytes).ok().filter(|it| self.kind.is_signed(it))?;
            Some(Record::Main(round.into())).filter(|it| self.pack_of(slot).contains(&it.slot()))
        };
        let records = parts.into_iter().map(check).collect::<Option<_>>();
        records.ok_or_else(|| ObjectError::Corrupt(self.head_name(slot)))
    }

    fn head(&self, slot: u64, parts: impl IntoIterator<Item = Vec<u8>>) -> Object {
        let name = self.head_name(slot);
        let bytes = pack(&name, parts);
        (name, bytes)
    }

    fn heads(&self, slots: &[u64]) -> impl Iterator<Item = Result<Vec<Vec<u8>>>> + use<> {
        self.fetch(slots.iter().map(|&slot| self.head_name(slot)).collect())
    }

    /// The parts of each object.
    pub(super) fn fetch(
        &self,
        names: Vec<String>,
    ) -> impl Iterator<Item = Result<Vec<Vec<u8>>>> + use<> {
        let wants = Vec::from_iter(names.iter().cloned().map(Want::from));
        let found = if wants.is_empty() { Vec::new() } else { self.objects.get_all(&wants) };
        names.into_iter().zip(found).map(|(name, bytes)| unpack(&name, &bytes?))
    }

    /// The parts of one object.
    pub(super) fn fetch_one(&self, name: String) -> Result<Vec<Vec<u8>>> {
        unpack(&name, &self.objects.get(name.clone())?)
    }

    pub(super) fn head_name(&self, slot: u64) -> String {
        format!("{}/{:012}", self.folder_of(slot), self.pack_of(slot).start())
    }

    pub(super) fn body_name_at(&self, height: u64, header: Hash) -> String {
        body_name_in(&self.root, height, header)
    }

    fn body_name(&self, header: &Header) -> String {
        self.body_name_at(header.height().0, header.hash())
    }
}

/// A block's [body](Shelf::body).
pub(super) fn body_of(kind: &Kind, block: &Block) -> Object {
    let name = body_name_in(&root_of(kind), block.header.height().0, block.header.hash());
    let bytes = pack(&name, [block.encode()].into_iter().chain(block.parts()));
    (name, bytes)
}

pub(super) fn root_of(kind: &Kind) -> String {
    let committee = kind.shard.map_or("main".into(), |shard| format!("shard-{shard}"));
    format!("{}/{committee}", kind.genesis.id())
}

fn folder_in(root: &str, slot: u64) -> String {
    let first = slot.next_multiple_of(FOLDER_RECORDS).saturating_sub(FOLDER_RECORDS - 1);
    format!("{root}/blocks/{first:012}")
}

fn body_name_in(root: &str, height: u64, header: Hash) -> String {
    format!("{}/{height:012}-{header}", folder_in(root, height))
}

/// The block that `parts` make, if it is the one that `anchor` commits to.
pub(super) fn anchored(anchor: Anchor, parts: &[Vec<u8>]) -> Option<AnchoredBlock> {
    let (first, rest) = parts.split_first()?;
    let block = Block::decode(first).ok()?.with_parts(rest.iter())?;
    Some(AnchoredBlock { anchor: anchor.into(), block: block.into() })
        .filter(AnchoredBlock::matches_anchor)
}
