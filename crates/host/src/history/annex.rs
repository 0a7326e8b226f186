//! Reading a few requests from an archived block, at a cost that does not grow with the block.
//!
//! Beside each block the archive keeps its **annex**, which says where the block's [spans](Span) are:
//!
//! ```text
//! | head | offset of each list, and of the end | list | list | ...
//! ```
//!
//! A list has the spans with any of [`LIST_RECORDS`] consecutive records. Each member makes its own annex
//! from a block that it has checked, and sends it to nobody. Without one, the whole block is read.

use std::{iter, ops::Range, sync::atomic::Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Block, Excerpt, Height, LedgerId, Level, MainHeight, OrderId, Piece, Place, ShardId, Span,
    Spans, Stamp, Timestamp, encoded_length,
};
use kedge_service::Executed;
use kedge_shard::AnchoredBlock;
use kedge_store::{Excerpts, Result};

use super::History;

/// An annex of another version is passed over.
const VERSION: u8 = 1;
const LIST_RECORDS: u32 = 256;
const HEAD_BYTES: u32 = 47;
const OFFSET_BYTES: u32 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    version: u8,
    /// Whose block it is. A file from another archive passes every checksum.
    owner: (LedgerId, ShardId),
    anchored: MainHeight,
    lists: u32,
}

/// A span, and what the rest of its block tells of it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Listed {
    span: Span,
    time: Timestamp,
    /// [What](Executed::made) some of its requests made, by the position of each one's last record.
    made: Vec<(u32, OrderId)>,
}

impl History {
    /// Notes the ledger's level. A release from before level 6 cannot read a block that has an annex.
    pub(super) fn set_level(&self, level: Level) {
        self.makes_annexes.fetch_or(level >= Level::EXPLICIT, Ordering::Relaxed);
    }

    pub(super) fn put_block(&self, anchored: &AnchoredBlock) -> Result<()> {
        let mut parts = anchored.parts().peekable();
        let first = parts.peek().filter(|_| self.makes_annexes.load(Ordering::Relaxed));
        let annex = first.and_then(|first| annex_of(anchored, first));
        self.archive.put_with(anchored.block.header.height().0, parts, annex.as_deref())
    }

    /// What [`Executed::all`] would give, if the block is on this disk with a sound annex.
    pub(super) fn requests_by_annex(
        &self,
        height: Height,
        indexes: &[u32],
    ) -> Option<Vec<Option<Executed>>> {
        let mut excerpts = self.archive.excerpts(height.0)?;
        let head: Head = borsh::from_slice(&excerpts.annex.read(0..HEAD_BYTES)?).ok()?;
        if (head.version, head.owner) != (VERSION, (self.genesis.id(), self.shard?)) {
            return None;
        }
        let mut last = None::<(Listed, Excerpt)>;
        let request_at = |index: &u32| {
            if last.as_ref().is_none_or(|(listed, _)| !listed.span.indexes.contains(index)) {
                let mut list = head.list_for(*index, &mut excerpts)?.into_iter();
                let Some(listed) = list.find(|it| it.span.indexes.contains(index)) else {
                    return Some(None);
                };
                let Span { records, requests, .. } = listed.span.clone();
                let (records, requests) =
                    (excerpts.first.read(records)?, excerpts.first.read(requests)?);
                let excerpt = listed.span.read(&records, &requests)?;
                last = Some((listed, excerpt));
            }
            let (listed, excerpt) = last.as_ref()?;
            Some(listed.request_at(Place { height, index: *index }, excerpt, head.anchored))
        };
        indexes.iter().map(request_at).collect()
    }
}

impl Listed {
    fn request_at(
        &self,
        Place { height, index }: Place,
        excerpt: &Excerpt,
        anchored: MainHeight,
    ) -> Option<Executed> {
        let (first, time, anchored) = (self.span.indexes.start, self.time, Some(anchored));
        if self.span.requests.is_empty() {
            let (places, stamps) =
                ((height, &[index.checked_sub(first)?][..]), [Stamp { first: 0, time }]);
            let nonce = |_| Default::default();
            let stay =
                Executed::all(places, (excerpt.records(), &stamps), iter::empty(), anchored, nonce)
                    .pop()??;
            return Some(Executed {
                place: Place { height, index: first.checked_add(stay.place.index)? },
                ..stay
            });
        }
        let (request, outcome, records, index) = excerpt.request_at(index)?;
        Some(Executed {
            request: request.clone(),
            outcome,
            place: Place { height, index },
            records: records.to_vec(),
            made: self.made.iter().find(|it| it.0 == index).map(|it| it.1),
            time,
            anchored,
        })
    }
}

impl Head {
    /// The spans near the record at `index`.
    fn list_for(&self, index: u32, Excerpts { annex, .. }: &mut Excerpts) -> Option<Vec<Listed>> {
        let number = index / LIST_RECORDS;
        if number >= self.lists {
            return Some(Vec::new());
        }
        let line = number.checked_mul(OFFSET_BYTES)?.checked_add(HEAD_BYTES)?;
        let bounds = annex.read(line..line.checked_add(2 * OFFSET_BYTES)?)?;
        let bytes: Range<u32> = borsh::from_slice(&bounds).ok()?;
        borsh::from_slice(&annex.read(bytes)?).ok()
    }
}

/// The annex of a block whose record begins with the part `first`.
fn annex_of(AnchoredBlock { anchor, block }: &AnchoredBlock, first: &[u8]) -> Option<Vec<u8>> {
    let Spans { all, dealt } = block.spans(first, encoded_length(&(0u8, anchor)) as usize)?;
    debug_assert!(all.iter().all(|span| {
        let bytes = |range: &Range<u32>| &first[range.start as usize..range.end as usize];
        let last = span.indexes.end.saturating_sub(1);
        span.read(bytes(&span.records), bytes(&span.requests)).is_none_or(|it| {
            let found = it.request_at(last).map(|(request, outcome, ..)| request.ended(outcome));
            it.records() == &block.records[span.indexes.start as usize..=last as usize]
                && found.as_ref() == block.records[last as usize].requested()
        })
    }));
    let mut made = made_by(block, &dealt).peekable();
    let list = |span: Span| Listed {
        time: Stamp::time_of(&block.stamps, span.indexes.start),
        made: iter::from_fn(|| made.next_if(|it| it.0 < span.indexes.end)).collect(),
        span,
    };
    let all = Vec::from_iter(all.into_iter().map(list));
    let head = Head {
        version: VERSION,
        owner: (block.header.ledger, block.header.shard()),
        anchored: anchor.main_height(),
        lists: all.last().map_or(0, |it| it.span.indexes.end.div_ceil(LIST_RECORDS)),
    };
    encode(&head, &all)
}

fn encode(head: &Head, all: &[Listed]) -> Option<Vec<u8>> {
    let (mut annex, mut lists) = (borsh::to_vec(head).ok()?, Vec::new());
    let start = head.lists.checked_add(1)?.checked_mul(OFFSET_BYTES)?.checked_add(HEAD_BYTES)?;
    annex.extend(start.to_le_bytes());
    for first in (0..).step_by(LIST_RECORDS as usize).take(head.lists as usize) {
        let later = &all[all.partition_point(|it| it.span.indexes.end <= first)..];
        let end = first.checked_add(LIST_RECORDS)?;
        let list = &later[..later.partition_point(|it| it.span.indexes.start < end)];
        list.serialize(&mut lists).ok()?;
        annex.extend(start.checked_add(lists.len().try_into().ok()?)?.to_le_bytes());
    }
    annex.extend(lists);
    Some(annex)
}

/// What the requests made whose last records are at `indexes`.
fn made_by(block: &Block, indexes: &[u32]) -> impl Iterator<Item = (u32, OrderId)> + use<> {
    let all = requests_in(block, indexes, None).into_iter().flatten();
    all.filter_map(|it| Some((it.place.index, it.made?)))
}

/// The request that left each of a block's records at `indexes`.
pub(super) fn requests_in(
    block: &Block,
    indexes: &[u32],
    anchored: Option<MainHeight>,
) -> Vec<Option<Executed>> {
    let Block { header, pieces, records, stamps, .. } = block;
    let batches = pieces.iter().flat_map(Piece::batches);
    let nonce = |id| block.change(id).and_then(|it| it.before).unwrap_or_default().nonce;
    Executed::all((header.height(), indexes), (records, stamps), batches, anchored, nonce)
}

#[cfg(test)]
#[path = "annex_tests.rs"]
mod tests;
