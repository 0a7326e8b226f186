//! What a trial start checks of another build's disk, beyond opening it.

use std::sync::Arc;

use kedge_committee::Seating;
use kedge_ledger::{Format, NodeId};
use kedge_shard::AnchoredBlock;
use kedge_store::{Archive, Disk, Log, Spot};

use crate::{OpenError, Settings};

/// How many blocks are read to tell how large an archive's index will be.
const SAMPLED_BLOCKS: u64 = 256;
/// Four workloads took 70 to 109 bytes. See journal/decisions/081-upgrading-in-place.md.
const INDEX_BYTES_PER_RECORD: u64 = 128;

/// Decodes every entry of the log on `node`'s disk, and tells how many there are.
///
/// An entry that does not decode is applied as nothing. That is safe only while every member reads
/// alike, and a build that misread a committed entry would undo acknowledged payments.
pub fn check_log(node: NodeId, disk: &dyn Disk) -> Result<usize, OpenError> {
    let entries = Log::written_entries(disk)?;
    for entry in &entries {
        let decoded = match (node, &entry.payload[..]) {
            (_, []) => Ok(()),
            (_, payload) if Seating::in_payload(payload).is_some() => Ok(()),
            (NodeId::Shard(..), payload) => <kedge_shard::Entry>::decode(payload).map(drop),
            (_, payload) => kedge_anchor::Entry::decode(payload).map(drop),
        };
        decoded.map_err(|source| OpenError::Entry { index: entry.position.index.0, source })?;
    }
    Ok(entries.len())
}

/// About how much disk the index of a shard's archive needs, by blocks from all over its history.
pub fn estimate_index_bytes(disk: Arc<dyn Disk>, settings: &Settings) -> Result<u64, OpenError> {
    let archive = Archive::open(disk, &settings.store)?;
    let (Some(first), Some(last)) = (archive.first_from(1), archive.last()) else { return Ok(0) };
    let step = last.abs_diff(first).div_ceil(SAMPLED_BLOCKS).max(1);
    let mut records = 0;
    for height in (first..=last).step_by(step as usize) {
        if let Some(part) = archive.get(Spot::start_of(height))? {
            let decoded = AnchoredBlock::decode(&part.bytes);
            records +=
                decoded.map_err(|source| OpenError::Block { height, source })?.block.records.len();
        }
    }
    Ok((records as u64).saturating_mul(step).saturating_mul(INDEX_BYTES_PER_RECORD))
}

#[cfg(test)]
mod tests {
    use kedge_committee::{Ballot, Entry, LogIndex, Position, Term, Write};
    use kedge_store::{MemoryDisk, Settings};

    use super::*;

    /// A log of many segments.
    fn disk_with(payloads: &[Vec<u8>]) -> MemoryDisk {
        let (disk, start) = (MemoryDisk::new(), Position::default());
        let (mut log, ..) = Log::open(disk.shared(), &Settings::tiny(), start).unwrap();
        for (index, payload) in (1..).zip(payloads) {
            let position = Position { term: Term(1), index: LogIndex(index) };
            let entries = vec![Entry { position, payload: payload.clone().into() }];
            let (id, ballot) = (Default::default(), Some(Ballot { term: Term(1), vote: None }));
            log.append(&[Write { id, reset: None, entries, ballot, committed: start }]).unwrap();
        }
        disk
    }

    #[test]
    fn an_entry_that_would_be_applied_as_nothing_is_found_in_any_segment() {
        let node = "shard-0-0".parse().unwrap();
        let mut payloads = vec![<kedge_shard::Entry>::Seal.encode(); 300];
        payloads[0].clear();
        assert_eq!(check_log(node, &disk_with(&payloads)).unwrap(), 300);

        for bad in [1, 150, 300] {
            let mut payloads = payloads.clone();
            payloads[bad as usize - 1] = vec![1, 200];
            let checked = check_log(node, &disk_with(&payloads));
            assert!(matches!(checked, Err(OpenError::Entry { index, .. }) if index == bad));
        }
    }
}
