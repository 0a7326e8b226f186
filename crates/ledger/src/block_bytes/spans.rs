//! Where a block's encoding has each keyed request, so that one can be read without the rest.
//!
//! A **span** is a few consecutive requests of one batch, with the records that they left. Those are two
//! short ranges of the encoding, and neither needs anything outside them. The stay of an entry that
//! came from another shard is a span too, with no request.

use std::{collections::BTreeMap, iter, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Unanswered, Written};
use crate::{
    Batch, Block, KeyedRequest, Outcome, Record, Screened, encoded_length,
    piece_bytes::written_lengths,
};

/// A span takes no further request once it has so many bytes of them. That is 15 plain payments.
const SPAN_BYTES: u32 = 1536;
/// What comes before a batch's first request: the input's tag, the lane, what was seen, and a count.
const BATCH_HEAD_BYTES: u64 = 1 + 16 + 14 + 4;

/// Some requests and their records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// The positions of the records in their block.
    pub indexes: Range<u32>,
    /// The bytes of the records.
    pub records: Range<u32>,
    /// The bytes of the requests.
    pub requests: Range<u32>,
}

/// All of a block's requests that used their keys.
#[derive(Debug, Default)]
pub struct Spans {
    /// In the order of their records.
    pub all: Vec<Span>,
    /// The position of the last record of each request that was dealt a slot.
    pub dealt: Vec<u32>,
}

/// A span that has been read.
#[derive(Debug)]
pub struct Excerpt {
    first: u32,
    records: Vec<Record>,
    requests: Vec<KeyedRequest>,
    /// For each request that used its key, its position among `requests` and that of its last record.
    used: Vec<(usize, usize)>,
}

/// The place between two records: the position of the second, and where its bytes begin.
#[derive(Clone, Copy)]
struct Cut {
    index: u32,
    offset: u32,
}

#[expect(clippy::arithmetic_side_effects, reason = "each number is a position in the encoding")]
impl Block {
    /// The spans of `encoding`, in which this block's fields begin at `start`. A block with a void batch
    /// has none, since its records do not show which of two batches with one nonce has run.
    pub fn spans(&self, encoding: &[u8], start: usize) -> Option<Spans> {
        let (length, (batches, records_at)) =
            (u32::try_from(encoding.len()).ok()?, self.layout(start as u64));
        let mut rest = encoding.get(records_at as usize..)?;
        let (mut spans, mut coming) = (Spans::default(), batches.into_iter().peekable());
        let (mut running, mut cuts, mut offsets) = (None, Vec::new(), Vec::new());
        for index in 1..=u32::deserialize(&mut rest).ok()? {
            offsets.push(length - rest.len() as u32);
            let written = Written::deserialize(&mut rest).ok()?;
            let cut = Cut { index, offset: length - rest.len() as u32 };
            if let Written::NextRequested(_) | Written::Whole(Record::Requested(_)) = written {
                running?;
                cuts.push(cut);
            } else if let Written::Whole(Record::Cancelled(id)) = written
                && let Some(next) = coming.next_if(|(batch, _)| batch.signed.lane() == id)
            {
                if let Some(ended) = running.replace(next) {
                    spans.add(ended, &cuts, &self.records)?;
                }
                cuts.clear();
                cuts.push(cut);
            } else if let Written::Whole(Record::Stayed(stay)) = written
                && stay.arrival.is_some()
            {
                let first = index.checked_sub(u32::from(stay.records) + 1)?;
                let records = offsets[first as usize]..cut.offset;
                spans.all.push(Span { indexes: first..index, records, requests: 0..0 });
            }
        }
        if let Some(last) = running {
            spans.add(last, &cuts, &self.records)?;
        }
        spans.all.sort_by_key(|span| span.indexes.start);
        coming.next().is_none().then_some(spans)
    }

    /// Each batch with the offset of its first request, and the offset of the list of records.
    fn layout(&self, start: u64) -> (Vec<(&Batch, u32)>, u64) {
        let (mut batches, mut offset) = (Vec::new(), start + encoded_length(&(self.header, 0u32)));
        for piece in &self.pieces {
            offset += encoded_length(&(piece.time, &piece.busy, 0u32));
            for (input, length) in piece.inputs.iter().zip(written_lengths(&piece.inputs)) {
                if let Some(batch) = input.batch() {
                    batches.push((batch, (offset + BATCH_HEAD_BYTES) as u32));
                }
                offset += length;
            }
        }
        (batches, offset)
    }
}

#[expect(clippy::arithmetic_side_effects, reason = "each number is a position in the encoding")]
impl Spans {
    /// Divides a batch, given the `cuts` after its lane's record and after each request's last.
    fn add(
        &mut self,
        (batch, start): (&Batch, u32),
        cuts: &[Cut],
        records: &[Record],
    ) -> Option<()> {
        let (&first, later) = cuts.split_first()?;
        let positions = if later.len() == batch.screened.len() {
            Vec::from_iter(0..later.len())
        } else {
            positions_of(batch, later.iter().map(|cut| &records[cut.index as usize - 1]))?
        };
        let ends = request_ends(batch);
        let (mut from, mut requests_from) = (first, start);
        for (nth, (&to, position)) in later.iter().zip(positions).enumerate() {
            if batch.slot(position as u16).is_some() {
                self.dealt.push(to.index - 1);
            }
            let requests = requests_from..start + ends[position];
            if requests.end - requests.start >= SPAN_BYTES || nth + 1 == later.len() {
                let span = Span {
                    indexes: from.index..to.index,
                    records: from.offset..to.offset,
                    requests,
                };
                (from, requests_from) = (to, span.requests.end);
                self.all.push(span);
            }
        }
        Some(())
    }
}

/// Where each request's bytes end, counted from the start of the first.
fn request_ends(batch: &Batch) -> Vec<u32> {
    let ends = batch.signed.lengths().scan(0u32, |end, length| {
        *end = end.saturating_add(length as u32);
        Some(*end)
    });
    ends.collect()
}

/// The position of the request behind each of `ends`, in a batch that has skipped some.
///
/// A span's reader takes the next request that fits the record. Of those with one key that passed
/// screening, only the last can have used it, so there is no answer if that is another.
fn positions_of<'a>(batch: &Batch, ends: impl Iterator<Item = &'a Record>) -> Option<Vec<usize>> {
    let requests = batch.signed.requests();
    let mut requests = requests.iter().enumerate();
    let passed = requests.clone().zip(&batch.screened).filter(|it| *it.1 == Screened::Passed);
    let mut last_passed = BTreeMap::new();
    last_passed.extend(passed.map(|((position, request), _)| (request.id, position)));
    let position_of = |end: &Record| {
        let end = end.requested()?;
        let (position, _) = requests.find(|(_, it)| it.ended(end.outcome) == *end)?;
        (last_passed.get(&end.id) == Some(&position)).then_some(position)
    };
    ends.map(position_of).collect()
}

impl Span {
    /// Decodes its two ranges of bytes. That fails if they are damaged, and in the rare case that a
    /// request's payment is written as an order from elsewhere in the block.
    pub fn read(&self, mut records: &[u8], mut requests: &[u8]) -> Option<Excerpt> {
        let next = || (!requests.is_empty()).then(|| KeyedRequest::deserialize(&mut requests).ok());
        let requests: Vec<_> = iter::from_fn(next).collect::<Option<_>>()?;
        let (orders, batches) = (iter::empty().peekable(), Vec::new());
        let mut unanswered =
            Unanswered { orders, batches, requests: requests.into(), answered: 0, paid_legs: 0 };
        let (mut restored, mut used) = (Vec::new(), Vec::new());
        while !records.is_empty() {
            let record = unanswered.restore(&Written::deserialize(&mut records).ok()?)?;
            if record.requested().is_some() {
                used.push((unanswered.answered.checked_sub(1)?, restored.len()));
            }
            restored.push(record);
        }
        let (is_whole, requests) =
            (restored.len() == self.indexes.len(), unanswered.requests.into());
        is_whole.then_some(Excerpt { first: self.indexes.start, records: restored, requests, used })
    }
}

impl Excerpt {
    /// All its records.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The request that left the block's record at `index`, its outcome, its own records, and the
    /// position of the record after those, which is that of its key.
    pub fn request_at(&self, index: u32) -> Option<(&KeyedRequest, Outcome, &[Record], u32)> {
        let wanted = index.checked_sub(self.first)? as usize;
        let &(position, end) = self.used.iter().find(|&&(_, end)| end >= wanted)?;
        let outcome = self.records[end].requested()?.outcome;
        let own = outcome.records(&self.records[..end]);
        let last = self.first.checked_add(end as u32)?;
        (end.abs_diff(wanted) <= own.len()).then_some((
            &self.requests[position],
            outcome,
            own,
            last,
        ))
    }
}
