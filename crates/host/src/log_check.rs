//! Whether this build can read a log that another build wrote.
//!
//! An entry that does not decode is applied as nothing. That is safe only while every member reads
//! alike, and a build that misread a committed entry would undo acknowledged payments.

use kedge_committee::Seating;
use kedge_ledger::{Format, NodeId};
use kedge_store::{Disk, Log};

use crate::OpenError;

/// Decodes every entry of the log on `node`'s disk, and tells how many there are.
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
