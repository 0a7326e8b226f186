use std::ops::RangeInclusive;

use kedge_committee::{Ballot, Entry, Term};
use proptest::prelude::*;

use super::*;
use crate::testing::{at, contents, each_flip, lose_power_at_every_operation, noise, plant};
use crate::{FolderDisk, MemoryDisk};

const GENESIS: Position = Position { term: Term(0), index: LogIndex(0) };

/// Three writes of one entry fill a segment.
pub(super) fn settings() -> Settings {
    Settings { log_segment_bytes: 268, ..Settings::tiny() }
}

fn open(disk: &MemoryDisk, base: Position) -> (Log, Durable, Recovery) {
    Log::open(disk.shared(), &settings(), base).unwrap()
}

pub(super) fn entries(term: u64, indexes: RangeInclusive<u64>) -> Vec<Entry> {
    let payload = |index| noise(term << 32 | index, 12).into();
    indexes.map(|index| Entry { position: at(term, index), payload: payload(index) }).collect()
}

pub(super) fn write(entries: Vec<Entry>) -> Write {
    Write { id: WriteId(0), reset: None, entries, ballot: None, committed: GENESIS }
}

fn ballot(term: u64) -> Ballot {
    Ballot { term: Term(term), vote: kedge_ledger::Seat::new(2).ok() }
}

fn append_singly(log: &mut Log, entries: Vec<Entry>) {
    entries.into_iter().for_each(|entry| log.append(&[write(vec![entry])]).unwrap());
}

/// Entries 1 to 12 of term 1, in four segments.
fn four_segments() -> MemoryDisk {
    let disk = MemoryDisk::with_sector_bytes(16);
    append_singly(&mut open(&disk, GENESIS).0, entries(1, 1..=12));
    assert_eq!(disk.sizes().len(), 4);
    disk
}

fn keeps_what_was_written(disk: Arc<dyn Disk>) {
    let open = |base| Log::open(disk.clone(), &settings(), base).unwrap();
    let (mut log, durable, recovery) = open(GENESIS);
    assert_eq!((durable, recovery), Default::default());
    log.append(&[Write { ballot: Some(ballot(2)), ..write(Vec::new()) }]).unwrap();
    append_singly(&mut log, entries(1, 1..=9));
    log.spares().prepare().unwrap();
    log.append(&[write(entries(2, 8..=8)), write(entries(2, 9..=30))]).unwrap();
    log.discard_through(LogIndex(6)).unwrap();

    let (_, durable, recovery) = open(at(1, 6));
    let entries = [entries(1, 7..=7), entries(2, 8..=30)].concat();
    assert_eq!(durable, Durable { ballot: ballot(2), base: at(1, 6), entries, committed: GENESIS });
    assert_eq!(recovery, Recovery::default());
}

#[test]
fn entries_and_the_ballot_outlive_overwrites_discards_and_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    keeps_what_was_written(Arc::new(FolderDisk::open(&folder, "test").unwrap()));
    keeps_what_was_written(MemoryDisk::new().shared());
}

fn write_checkpoint(folder: &std::path::Path, position: Position) {
    let disk = Arc::new(FolderDisk::open(folder, "test").unwrap());
    let checkpoints = crate::Checkpoints::open(disk, &settings()).unwrap();
    checkpoints.write(position, |out| out.write_all(b"state")).unwrap();
}

#[test]
fn a_stopped_log_is_read_from_its_older_checkpoint_and_is_not_reset() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(FolderDisk::open(&folder, "test").unwrap());
    let mut log = Log::open(disk.clone(), &settings(), GENESIS).unwrap().0;
    append_singly(&mut log, entries(1, 1..=12));
    log.discard_through(LogIndex(6)).unwrap();
    drop((log, disk));
    let read_beside = |checkpoint| {
        write_checkpoint(folder.path(), checkpoint);
        StoppedLog::read(folder.path()).unwrap()
    };
    assert_eq!(read_beside(at(1, 6)).entries, entries(1, 7..=12));
    let stopped = read_beside(at(1, 9));
    assert_eq!((stopped.checkpoint, stopped.entries), (at(1, 9), entries(1, 7..=12)));

    // A start would drop a log that does not lead on from the newest checkpoint.
    assert_eq!(read_beside(at(2, 11)).entries, []);
    assert_eq!(read_beside(at(1, 12)).entries, entries(1, 7..=12));
}

#[test]
fn a_start_finds_what_the_last_write_gave_as_committed() {
    let disk = MemoryDisk::new();
    let mut log = open(&disk, GENESIS).0;
    for index in 2..=12 {
        let first = if index == 2 { 1 } else { index };
        let committed = at(1, index - 1);
        log.append(&[Write { committed, ..write(entries(1, first..=index)) }]).unwrap();
    }
    log.discard_through(LogIndex(6)).unwrap();
    assert_eq!(open(&disk, at(1, 6)).1.committed, at(1, 11));
}

#[test]
fn any_base_that_was_not_discarded_gives_the_entries_after_it() {
    for discarded in 0..=12 {
        let disk = four_segments();
        open(&disk, GENESIS).0.discard_through(LogIndex(discarded)).unwrap();
        for index in (discarded..=12).rev() {
            let (_, durable, recovery) = open(&disk, at(index.min(1), index));
            assert_eq!(durable.entries, entries(1, index + 1..=12));
            assert_eq!(recovery, Recovery::default());
        }
    }
}

#[test]
fn a_base_that_the_log_does_not_hold_resets_it_and_only_a_lost_start_marks_it_as_wiped() {
    for (base, keeps_vote) in [(at(2, 8), true), (at(1, 13), true), (at(1, 2), false)] {
        let disk = four_segments();
        let mut log = open(&disk, GENESIS).0;
        log.append(&[Write { ballot: Some(ballot(3)), ..write(Vec::new()) }]).unwrap();
        log.discard_through(LogIndex(6)).unwrap();

        let (mut log, durable, recovery) = open(&disk, base);
        let ballot = Ballot { vote: ballot(3).vote.filter(|_| keeps_vote), ..ballot(3) };
        assert_eq!(durable, Durable { ballot, base, entries: Vec::new(), committed: GENESIS });
        assert!(recovery.reset);
        let next = entries(3, base.index.0 + 1..=base.index.0 + 1);
        log.append(&[write(next.clone())]).unwrap();
        assert_eq!(
            open(&disk, base).1,
            Durable { ballot, base, entries: next, committed: GENESIS }
        );
    }
}

#[test]
fn an_append_is_one_write_and_one_sync_and_discarded_files_are_reused() {
    let disk = four_segments();
    let mut log = open(&disk, GENESIS).0;
    for entry in entries(1, 13..=100) {
        log.discard_through(LogIndex(entry.position.index.0 - 5)).unwrap();
        let starts_a_segment = entry.position.index.0 % 3 == 1;
        let before = disk.operations();
        log.append(&[write(vec![entry])]).unwrap();
        let opens = u64::from(starts_a_segment);
        assert_eq!(disk.operations() - before, opens + 3, "it reads the last end mark too");
    }
    assert_eq!(disk.sizes().len(), 4);
    assert_eq!(open(&disk, at(1, 95)).1.entries, entries(1, 96..=100));
}

#[test]
fn a_power_loss_at_any_operation_loses_no_acknowledged_entry() {
    let story = |disk: &MemoryDisk| {
        let mut acknowledged = 12;
        let _ = Log::open(disk.shared(), &settings(), at(1, 7)).and_then(|(mut log, ..)| {
            log.spares().prepare()?;
            log.discard_through(LogIndex(7))?;
            for index in (13..=24).step_by(2) {
                log.append(&[index, index + 1].map(|index| write(entries(1, index..=index))))?;
                acknowledged = index + 1;
            }
            Ok(())
        });
        acknowledged
    };
    lose_power_at_every_operation(&four_segments(), story, |disk, acknowledged| {
        let found = open(disk, at(1, 7)).1.entries;
        let last = 7 + found.len() as u64;
        assert!((acknowledged..=acknowledged + 2).contains(&last));
        assert_eq!(found, entries(1, 8..=last));
    });
}

#[test]
fn a_flipped_bit_anywhere_leaves_an_earlier_log_and_is_reported_once() {
    let disk = four_segments();
    append_singly(&mut open(&disk, GENESIS).0, entries(2, 5..=9));
    let before = (0..=12).map(|last| entries(1, 1..=last));
    let after = (5..=9).map(|last| [entries(1, 1..=4), entries(2, 5..=last)].concat());
    let history: Vec<_> = before.chain(after).collect();

    let mut seen = vec![false; history.len()];
    for (disk, name, offset) in each_flip(&disk) {
        let (_, durable, recovery) = open(&disk, GENESIS);
        let moment = history.iter().position(|log| *log == durable.entries);
        let moment = moment.unwrap_or_else(|| panic!("a new log, from {name} at {offset}"));
        seen[moment] = true;
        assert!(moment == history.len() - 1 || !recovery.damage.is_empty(), "{name} at {offset}");

        let (_, again, recovery) = open(&disk, GENESIS);
        assert_eq!((again, recovery), (durable, Recovery::default()));
    }
    assert!(seen.iter().all(|seen| *seen), "damage costs only what comes after it");
}

#[test]
fn entries_behind_a_damaged_one_do_not_return_when_it_is_written_again() {
    let disk = four_segments();
    disk.flip_bit_at("log-000002", 60 * 8);
    let (mut log, durable, _) = open(&disk, GENESIS);
    assert_eq!(durable.entries, entries(1, 1..=3));

    // The very same record, so the old ones would follow from it if its end mark were torn off.
    let tail = contents(&disk, "log-000002");
    log.append(&[write(entries(1, 4..=4))]).unwrap();
    let file = disk.open("log-000002").unwrap();
    file.write_at(log.offset, &tail[log.offset as usize..]).unwrap();
    assert_eq!(open(&disk, GENESIS).1.entries, entries(1, 1..=4));
}

#[test]
fn a_missing_segment_ends_the_log_unless_the_checkpoint_covers_it() {
    let without_the_second = || {
        let disk = four_segments();
        disk.remove("log-000002").unwrap();
        disk
    };
    let (_, durable, recovery) = open(&without_the_second(), at(1, 2));
    assert_eq!(durable.entries, entries(1, 3..=3));
    assert_eq!(recovery.damage[0], Damage::Gap { file: "log-000003".into() });

    let (_, durable, recovery) = open(&without_the_second(), at(1, 6));
    assert_eq!(durable.entries, entries(1, 7..=12));
    assert_eq!(recovery.damage, [Damage::Gap { file: "log-000003".into() }]);
}

#[test]
fn a_full_disk_stops_the_log_for_good_and_it_still_opens() {
    let disk = four_segments();
    let mut log = open(&disk, GENESIS).0;
    disk.set_capacity(Some(disk.used_bytes() + 70));
    assert!(matches!(log.spares().prepare(), Err(StoreError::Full { .. })));
    let next = [write(entries(1, 13..=13))];
    assert!(matches!(log.append(&next), Err(StoreError::Full { .. })));
    assert_eq!(open(&disk, GENESIS).1.entries, entries(1, 1..=12));

    disk.set_capacity(None);
    assert!(matches!(log.append(&next), Err(StoreError::Poisoned { .. })));
    assert!(matches!(log.discard_through(LogIndex(1)), Err(StoreError::Poisoned { .. })));
}

#[test]
fn what_a_start_finds_after_a_failed_sync_is_made_durable() {
    let disk = four_segments();
    let mut log = open(&disk, GENESIS).0;
    let next = [write(entries(1, 13..=13))];
    disk.fail_next_sync();
    assert!(matches!(log.append(&next), Err(StoreError::Io { .. })));
    assert!(matches!(log.append(&next), Err(StoreError::Poisoned { .. })));

    assert_eq!(open(&disk, GENESIS).1.entries, entries(1, 1..=13));
    assert_eq!(open(&disk.fork(), GENESIS).1.entries, entries(1, 1..=13));
}

#[test]
fn a_write_that_would_leave_a_gap_is_refused_and_changes_nothing() {
    let disk = four_segments();
    let mut log = open(&disk, GENESIS).0;
    let gap = log.append(&[write(entries(1, 13..=13)), write(entries(1, 15..=15))]);
    assert!(matches!(gap, Err(StoreError::Refused { .. })));
    log.append(&[]).unwrap();
    assert_eq!(open(&disk, GENESIS).1.entries, entries(1, 1..=12));
}

#[test]
fn a_segment_has_its_pinned_bytes() {
    let disk = MemoryDisk::new();
    let mut log = open(&disk, GENESIS).0;
    let entry = Entry { position: at(2, 8), payload: b"pay"[..].into() };
    let (reset, committed) = (Some(at(1, 7)), at(1, 7));
    let write = Write { reset, ballot: Some(ballot(2)), committed, ..write(vec![entry]) };
    log.append(&[write]).unwrap();
    let bytes = &contents(&disk, "log-000001")[..log.offset as usize + frame::OVERHEAD_BYTES];
    let pinned = concat!(
        "8811fe0e250000000000000000000000", // a header, and its sequence number
        "0000000000000000000000000000000000000000000000000000000000", // where it starts
        "6555278c47000000",                 // a record
        "0101000000000000000700000000000000", // its reset
        "010000000200000000000000080000000000000003000000706179", // its entries
        "0102000000000000000102",           // its ballot
        "01000000000000000700000000000000", // what had committed
        "bbdf7be200000000",                 // the end mark
    );
    assert_eq!(hex::encode(bytes), pinned);
}

proptest! {
    #[test]
    fn arbitrary_bytes_with_sound_checksums_never_cause_a_panic(
        payloads in prop::collection::vec(
            prop::collection::vec(prop_oneof![8 => Just(0u8), 2 => Just(1), 1 => Just(255)], 0..60),
            0..3,
        ),
        garbage in prop::collection::vec(any::<u8>(), 0..100),
    ) {
        let mut bytes = Vec::new();
        let mut chain = Header { sequence: 0, start: Tip::default() }.write(&mut bytes);
        for payload in &payloads {
            chain = frame::write(&mut bytes, chain, |out| out.extend(payload));
        }
        let disk = MemoryDisk::new();
        plant(&disk, "log-000001", &[bytes, garbage.clone()].concat());
        plant(&disk, "log-000002", &garbage);
        let durable = open(&disk, GENESIS).1;
        prop_assert_eq!(open(&disk, GENESIS).1, durable);
    }
}

#[test]
fn a_scrub_notices_a_segment_that_is_lost_or_goes_back() {
    for (name, _) in four_segments().sizes() {
        for is_replaced in [false, true] {
            let disk = four_segments();
            let (log, ..) = open(&disk, GENESIS);
            let older = contents(&disk, &name)[..150].to_vec();
            log.scrub().unwrap();
            disk.remove(&name).unwrap();
            if is_replaced {
                plant(&disk, &name, &older);
            }
            assert!(log.scrub().is_err(), "{name}");
        }
    }
}

#[test]
fn a_scrub_notices_that_appends_would_go_to_a_file_without_a_name() {
    let folder = tempfile::tempdir().unwrap();
    for disk in [Arc::new(FolderDisk::open(&folder, "test").unwrap()), MemoryDisk::new().shared()] {
        let (log, ..) = Log::open(disk.clone(), &settings(), GENESIS).unwrap();
        log.scrub().unwrap();
        plant(&*disk, "copy", &contents(&*disk, "log-000001"));
        disk.rename("copy", "log-000001").unwrap();
        assert!(matches!(log.scrub(), Err(StoreError::Damaged { .. })));
    }
}

#[test]
fn no_append_succeeds_once_a_segment_is_removed() {
    for (name, _) in four_segments().sizes() {
        let disk = four_segments();
        let (mut log, ..) = open(&disk, GENESIS);
        disk.remove(&name).unwrap();
        assert!(is_refused_as_damage(&mut log, 13), "{name}");
    }
}

#[test]
fn no_append_succeeds_into_a_file_or_folder_that_the_next_start_would_not_read() {
    use std::{fs, path::Path};
    let harms: [fn(&Path, &[u8]); 5] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, _| fs::write(file, []).unwrap(),
        |file, older| fs::write(file, older).unwrap(),
        |file, _| {
            fs::copy(file, file.with_file_name("copy")).unwrap();
            fs::rename(file.with_file_name("copy"), file).unwrap();
        },
        |file, _| {
            let folder = file.parent().unwrap();
            fs::rename(folder, folder.with_file_name("aside")).unwrap();
            fs::create_dir(folder).unwrap();
        },
    ];
    for (nth, harm) in harms.into_iter().enumerate() {
        let parent = tempfile::tempdir().unwrap();
        let disk = Arc::new(FolderDisk::open(parent.path().join("data"), "test").unwrap());
        let (mut log, ..) = Log::open(disk, &settings(), GENESIS).unwrap();
        let file = parent.path().join("data/log-000001");
        let older = fs::read(&file).unwrap();
        append_singly(&mut log, entries(1, 1..=1));
        harm(&file, &older);
        assert!(is_refused_as_damage(&mut log, 2), "harm {nth}");
    }
}

fn is_refused_as_damage(log: &mut Log, index: u64) -> bool {
    let (id, entries) = (WriteId::default(), entries(1, index..=index));
    let write = Write { id, reset: None, entries, ballot: None, committed: GENESIS };
    matches!(log.append(&[write]), Err(StoreError::Damaged { .. }))
}

#[test]
fn the_newest_segment_grows_while_no_other_file_can_be_made() {
    let disk = four_segments();
    disk.set_file_capacity(Some(4));
    append_singly(&mut open(&disk, GENESIS).0, entries(1, 13..=20));
    let (mut log, durable, recovery) = open(&disk, GENESIS);
    assert_eq!((durable.entries, recovery), (entries(1, 1..=20), Recovery::default()));

    disk.set_file_capacity(None);
    append_singly(&mut log, entries(1, 21..=21));
    assert_eq!(disk.sizes().len(), 5);
    assert_eq!(open(&disk.fork(), GENESIS).1.entries, entries(1, 1..=21));
}
