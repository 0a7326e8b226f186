use super::tests::{entries, settings, write};
use super::*;
use crate::testing::{at, lose_power_at_every_operation};
use crate::{FolderDisk, MemoryDisk};

fn open(disk: Arc<dyn Disk>) -> Log {
    Log::open(disk, &settings(), Position::default()).unwrap().0
}

/// Entries 1 to 5 of term 1, of which the first three are known to have committed.
fn write_a_tail(disk: Arc<dyn Disk>) {
    open(disk).append(&[Write { committed: at(1, 3), ..write(entries(1, 1..=5)) }]).unwrap();
}

fn saved_after(next: Write) -> Vec<Entry> {
    let disk = MemoryDisk::new();
    write_a_tail(disk.shared());
    open(disk.shared()).append(&[next]).unwrap();
    overwritten::read(&disk).unwrap().entries
}

#[test]
fn an_overwritten_tail_is_listed_once_and_outlasts_its_segment() {
    let folder = tempfile::tempdir().unwrap();
    let disk = || Arc::new(FolderDisk::open(&folder, "test").unwrap());
    let listed = || StoppedLog::read(folder.path()).unwrap().overwritten;
    write_a_tail(disk());
    open(disk()).append(&[Write { committed: at(2, 6), ..write(entries(2, 4..=6)) }]).unwrap();
    assert_eq!(listed(), entries(1, 4..=5));

    let mut log = open(disk());
    (7..=30).for_each(|index| log.append(&[write(entries(2, index..=index))]).unwrap());
    log.discard_through(LogIndex(30)).unwrap();
    drop(log);
    assert_eq!(listed(), entries(1, 4..=5));
}

#[test]
fn a_checkpoint_overwrites_the_tail_unless_it_is_known_to_hold_it() {
    let install = |base| Write { reset: Some(base), committed: base, ..write(Vec::new()) };
    assert_eq!(saved_after(install(at(2, 9))), entries(1, 4..=5));
    assert_eq!(saved_after(install(at(1, 9))), []);
}

#[test]
fn a_write_that_only_extends_the_log_saves_nothing() {
    assert_eq!(saved_after(write(entries(2, 6..=7))), []);
}

#[test]
fn only_the_newest_tails_are_kept() {
    let disk = MemoryDisk::new();
    let mut log = open(disk.shared());
    (1..=100).for_each(|term| log.append(&[write(entries(term, 1..=1))]).unwrap());
    let terms = 100 - overwritten::MAX_FILES as u64..100;
    let newest = Vec::from_iter(terms.flat_map(|term| entries(term, 1..=1)));
    assert_eq!(overwritten::read(&disk).unwrap().entries, newest);
    assert!(overwritten::read(&disk).unwrap().has_gaps);
}

#[test]
fn after_a_loss_of_power_the_tail_is_in_the_log_or_saved() {
    let disk = MemoryDisk::with_sector_bytes(16);
    write_a_tail(disk.shared());
    let overwrite = |disk: &MemoryDisk| {
        let mut log = Log::open(disk.shared(), &settings(), Position::default())?.0;
        log.append(&[write(entries(2, 4..=4))])
    };
    lose_power_at_every_operation(&disk, overwrite, |disk, _| {
        let kept = Log::open(disk.shared(), &settings(), Position::default()).unwrap().1.entries;
        if kept != entries(1, 1..=5) {
            assert_eq!(overwritten::read(disk).unwrap().entries, entries(1, 4..=5));
        }
    });
}

#[test]
fn a_tail_that_a_full_disk_could_not_take_is_saved_before_its_segment_goes() {
    let disk = MemoryDisk::new();
    write_a_tail(disk.shared());
    let mut log = open(disk.shared());
    log.spares().prepare().unwrap();
    disk.set_file_capacity(Some(disk.list().unwrap().len()));
    log.append(&[write(entries(2, 4..=4))]).unwrap();
    assert_eq!(overwritten::read(&disk).unwrap().entries, []);

    disk.set_file_capacity(None);
    log.discard_through(LogIndex(4)).unwrap();
    assert_eq!(overwritten::read(&disk).unwrap().entries, entries(1, 4..=5));
}

#[test]
fn the_tail_of_a_log_that_a_start_drops_is_saved() {
    let disk = MemoryDisk::new();
    write_a_tail(disk.shared());
    assert!(Log::open(disk.shared(), &settings(), at(2, 9)).unwrap().2.reset);
    let saved = overwritten::read(&disk).unwrap();
    assert_eq!((saved.entries, saved.has_gaps), (entries(1, 4..=5), false));
}

/// Overwrites a tail while the disk has no room for a file, and restarts. Gives what has been saved
/// once the tail's segment has gone.
fn saved_after_a_restart(has_room_by_then: bool) -> Vec<Entry> {
    let disk = MemoryDisk::new();
    let fill = || disk.set_file_capacity(Some(disk.list().unwrap().len()));
    write_a_tail(disk.shared());
    let mut log = open(disk.shared());
    log.spares().prepare().unwrap();
    fill();
    log.append(&[write(entries(2, 4..=4))]).unwrap();

    let mut log = open(disk.shared());
    disk.set_file_capacity(None);
    (5..=30).for_each(|index| log.append(&[write(entries(2, index..=index))]).unwrap());
    if !has_room_by_then {
        fill();
    }
    log.discard_through(LogIndex(30)).unwrap();
    disk.set_file_capacity(None);
    let mut log = Log::open(disk.shared(), &settings(), at(2, 30)).unwrap().0;
    log.discard_through(LogIndex(30)).unwrap();
    overwritten::read(&disk).unwrap().entries
}

#[test]
fn a_tail_that_a_full_disk_could_not_take_is_saved_after_a_restart() {
    assert_eq!(saved_after_a_restart(true), entries(1, 4..=5));
}

#[test]
fn a_restart_saves_no_tail_twice() {
    let disk = MemoryDisk::new();
    write_a_tail(disk.shared());
    open(disk.shared()).append(&[write(entries(2, 4..=4))]).unwrap();
    open(disk.shared()).discard_through(LogIndex(4)).unwrap();
    assert_eq!(overwritten::read(&disk).unwrap().entries, entries(1, 4..=5));
}

/// U6. The log must reuse its segments to go on, and memory ends with the process.
#[test]
#[should_panic(expected = "the tail is lost")]
fn an_overwritten_tail_outlasts_a_restart_though_the_disk_is_full_until_its_segment_has_gone() {
    assert_eq!(saved_after_a_restart(false), entries(1, 4..=5), "the tail is lost");
}
