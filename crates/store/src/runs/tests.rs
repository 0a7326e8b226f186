use std::ops::ControlFlow;

use proptest::prelude::*;

use super::*;
use crate::testing::{contents, each_flip, lose_power_at_every_operation, noise, plant};
use crate::{Disk, MemoryDisk};

const SMALL: Layout = Layout {
    flush_heights: 2,
    buffer_bytes: 1 << 20,
    fan_in: 2,
    full_heights: 16,
    filter_bytes: 1 << 20,
    page_bytes: 1024,
    step_bytes: 4096,
};
/// It has every other row of every block.
const BUSY: u64 = 0;

type Owned = (RowId, Vec<u8>);

/// The group and the value of each row of a block. Every seventh block is empty.
fn block(height: u64, size: u64) -> Vec<(u64, Owned)> {
    let row = |index: u64| {
        let group = if index.is_multiple_of(2) { BUSY } else { 1 + (index * height) % 40 };
        let length = (height * 31 + index * 17) as usize % (MAX_VALUE_BYTES + 1);
        (group, (RowId { height, index: index as u32 }, noise(height << 20 | index, length)))
    };
    (0..if height.is_multiple_of(7) { 0 } else { size }).map(row).collect()
}

fn expected(group: u64, heights: impl Iterator<Item = u64>, size: u64) -> Vec<Owned> {
    heights.flat_map(|it| block(it, size)).filter(|it| it.0 == group).map(|it| it.1).collect()
}

fn open(disk: &MemoryDisk, layout: Layout) -> Table {
    Table::open(disk.shared(), "rows", b"ours", layout).unwrap()
}

fn add(table: &Table, height: u64, size: u64) {
    let mut batch = Batch::new(height);
    block(height, size).iter().for_each(|(group, (id, value))| batch.push(*group, id.index, value));
    table.add(batch);
}

fn settle(table: &Table) -> Result<()> {
    while table.maintain(u64::MAX)? {}
    Ok(())
}

fn fill(table: &Table, heights: RangeInclusive<u64>, size: u64) -> Result<()> {
    heights.into_iter().try_for_each(|height| {
        add(table, height, size);
        settle(table)
    })
}

fn own(row: Row) -> Owned {
    (row.id, row.value.to_vec())
}

fn scan(
    table: &Table,
    group: u64,
    ids: RangeInclusive<RowId>,
    direction: Direction,
) -> (Vec<Owned>, Result<(), ReadError>) {
    let mut rows = Vec::new();
    let result = Reader::new(table).scan(group, ids, direction, |row| {
        rows.push(own(row));
        ControlFlow::Continue(())
    });
    (rows, result)
}

fn all_of(table: &Table, group: u64, through: u64) -> Result<Vec<Owned>, ReadError> {
    let (rows, result) = scan(table, group, RowId::within(0..=through), Direction::Ascending);
    result.map(|()| rows)
}

#[test]
fn a_full_run_has_the_same_bytes_however_it_came_about() {
    let [plain, other] = [(); 2].map(|()| MemoryDisk::new());
    fill(&open(&plain, SMALL), 1..=16, 300).unwrap();
    let table =
        open(&other, Layout { flush_heights: 8, buffer_bytes: 100_000, fan_in: 3, ..SMALL });
    for height in (1..=16).map(|it| it * 5 % 17) {
        fill(&table, height..=height, 300).unwrap();
    }
    let name = "rows-000000000001-000000000016";
    assert_eq!([plain.list().unwrap(), other.list().unwrap()], [[name]; 2]);
    assert!(contents(&plain, name) == contents(&other, name));
}

#[test]
fn runs_become_full_while_blocks_come_as_fast_as_they_are_flushed() {
    let [plain, hurried] = [(); 2].map(|()| MemoryDisk::new());
    fill(&open(&plain, SMALL), 1..=160, 10).unwrap();
    let table = open(&hurried, Layout { flush_heights: 1, ..SMALL });
    for height in 1..=192 {
        add(&table, height, 10);
        table.maintain(u64::MAX).unwrap();
    }
    assert_eq!(hurried.list().unwrap()[..10], plain.list().unwrap());
    for name in plain.list().unwrap() {
        assert!(contents(&plain, &name) == contents(&hurried, &name));
    }
}

#[test]
fn a_search_finds_any_row_of_a_busy_group_in_a_few_reads() {
    let disk = MemoryDisk::new();
    let table = open(&disk, Layout { page_bytes: 4096, ..SMALL });
    fill(&table, 1..=16, 1000).unwrap();
    for wanted in expected(BUSY, 1..=16, 1000) {
        let before = disk.operations();
        let found = Reader::new(&table).search(BUSY, 1..=16, |row| row.id.cmp(&wanted.0), own);
        assert_eq!(found.unwrap(), Some(wanted));
        assert!(disk.operations() - before <= 4);
    }
}

#[test]
fn filters_spare_nearly_all_reads_and_answers_are_the_same_without_memory_for_them() {
    let disk = MemoryDisk::new();
    let table = open(&disk, SMALL);
    for height in 1..=32 {
        let mut batch = Batch::new(height);
        (0..1000).for_each(|index| batch.push(height * 1000 + u64::from(index), index, &[]));
        table.add(batch);
    }
    settle(&table).unwrap();

    let groups = Vec::from_iter(32_990..42_990);
    let operations = [1 << 20, 40_000, 0].map(|filter_bytes| {
        let table = open(&disk, Layout { filter_bytes, ..SMALL });
        settle(&table).unwrap();
        let (before, mut found) = (disk.operations(), Vec::new());
        Reader::new(&table).find_each(&groups, 1..=32, |nth, _| found.push(nth)).unwrap();
        assert_eq!(found, Vec::from_iter(0..10));
        disk.operations() - before
    });
    // A probe of a filter that is not in memory opens its file, and reads a page.
    assert_eq!(operations.map(|it| it / 250 * 250), [0, 20_000, 40_000]);
}

#[test]
fn a_loss_of_power_leaves_only_a_gap_at_the_end_and_no_stray_file() {
    let start = MemoryDisk::new();
    fill(&open(&start, SMALL), 1..=6, 10).unwrap();
    let story = |disk: &MemoryDisk| {
        drop(Table::open(disk.shared(), "rows", b"ours", SMALL).map(|it| fill(&it, 7..=8, 10)));
    };
    lose_power_at_every_operation(&start, story, |disk, ()| {
        let table = open(disk, SMALL);
        let through = table.first_missing_from(1) - 1;
        assert!([6, 8].contains(&through) && table.damage_found() == 0);
        assert_eq!(all_of(&table, BUSY, through).unwrap(), expected(BUSY, 1..=through, 10));
        fill(&table, 7..=8, 10).unwrap();
        assert_eq!(disk.list().unwrap(), ["rows-000000000001-000000000008"]);
    });
}

/// Reads every group. Each answer must be right or a refusal, and adding the blocks again must mend all.
fn assert_is_refused_and_mended(disk: &MemoryDisk, layout: Layout, through: u64, size: u64) {
    let table = open(disk, layout);
    drop(settle(&table));
    let rows = Vec::from_iter((1..=through).flat_map(|it| block(it, size)));
    let truth =
        |group| Vec::from_iter(rows.iter().filter(|it| it.0 == group).map(|it| it.1.clone()));
    let is_refused = |&group: &u64| {
        all_of(&table, group, through).inspect(|found| assert_eq!(*found, truth(group))).is_err()
    };
    assert!((0..=40).filter(is_refused).count() > 0 && table.damage_found() == 1);
    fill(&table, 1..=through, size).unwrap();
    assert_eq!(all_of(&open(disk, layout), BUSY, through).unwrap(), truth(BUSY));
}

#[test]
fn a_flipped_bit_anywhere_but_in_padding_is_a_refusal_and_never_a_missing_row() {
    let disk = MemoryDisk::new();
    fill(&open(&disk, SMALL), 1..=2, 6).unwrap();
    let bytes = contents(&disk, "rows-000000000001-000000000002");
    assert_eq!(bytes.len() / 1024, 4, "a filter, two leaves and a root");
    for (flipped, _, offset) in each_flip(&disk) {
        let page = &bytes[offset as usize / 1024 * 1024..];
        let used_bytes = 8 + u64::from(u16::from_le_bytes([page[4], page[5]]));
        if page.len() < 1024 || offset % 1024 < used_bytes {
            let layout = Layout { filter_bytes: offset % 2 * 1000, ..SMALL };
            assert_is_refused_and_mended(&flipped, layout, 2, 6);
        }
    }
}

#[test]
fn sound_bytes_in_the_wrong_place_are_refused() {
    let [first, second] = ["rows-000000000001-000000000016", "rows-000000000017-000000000032"];
    let [sound, foreign] = [b"ours", b"else"].map(|owner| {
        let disk = MemoryDisk::new();
        fill(&Table::open(disk.shared(), "rows", owner, SMALL).unwrap(), 1..=32, 10).unwrap();
        disk.sync_folder().unwrap();
        disk
    });
    let mut swapped = contents(&sound, first);
    swapped[1024..3072].rotate_left(1024);
    let cut_short = contents(&sound, first)[..4096].to_vec();
    for bytes in [contents(&foreign, first), contents(&sound, second), swapped, cut_short, vec![]] {
        let disk = sound.fork();
        disk.remove(first).unwrap();
        plant(&disk, first, &bytes);
        assert_is_refused_and_mended(&disk, SMALL, 32, 10);
    }
}

#[test]
fn a_merge_does_not_pass_damage_on() {
    let disk = MemoryDisk::new();
    let table = open(&disk, SMALL);
    fill(&table, 1..=3, 10).unwrap();
    disk.flip_bit_at("rows-000000000001-000000000002", 8 * 1100);
    assert!(matches!(fill(&table, 4..=4, 10), Err(StoreError::Damaged { .. })));
    assert!(matches!(all_of(&table, BUSY, 4), Err(ReadError::Gap(1))));
    fill(&table, 1..=2, 10).unwrap();
    assert_eq!(all_of(&table, BUSY, 4).unwrap(), expected(BUSY, 1..=4, 10));
    assert_eq!(disk.list().unwrap().len(), 1);
}

#[test]
fn a_full_disk_or_a_failed_sync_loses_no_row_and_leaves_no_draft() {
    let disk = MemoryDisk::new();
    let table = open(&disk, Layout { buffer_bytes: 10_000, ..SMALL });
    (1..=4).for_each(|height| add(&table, height, 20));
    assert!(!table.maintain(1000).unwrap() && !table.has_room());
    disk.set_capacity(Some(3000));
    assert!(matches!(settle(&table), Err(StoreError::Full { .. })));
    disk.set_capacity(None);
    disk.fail_next_sync();
    assert!(matches!(settle(&table), Err(StoreError::Io { .. })));
    assert_eq!(disk.used_bytes(), 0);

    settle(&table).unwrap();
    assert!(table.has_room());
    assert_eq!(all_of(&open(&disk.fork(), SMALL), BUSY, 4).unwrap(), expected(BUSY, 1..=4, 20));
}

#[test]
fn a_reader_sees_each_row_once_while_its_runs_are_merged_away() {
    let table = open(&MemoryDisk::new(), SMALL);
    fill(&table, 1..=15, 10).unwrap();
    let mut rows = Vec::new();
    let visit = |row: Row| {
        fill(&table, 16..=16, 10).unwrap();
        rows.push(own(row));
        ControlFlow::Continue(())
    };
    Reader::new(&table).scan(BUSY, RowId::within(1..=15), Direction::Ascending, visit).unwrap();
    assert_eq!(rows, expected(BUSY, 1..=15, 10));
}

#[test]
fn expiry_removes_whole_files_and_merges_do_not_wait_for_expired_heights() {
    let disk = MemoryDisk::new();
    let table = open(&disk, SMALL);
    fill(&table, 1..=16, 4).unwrap();
    table.expire(19);
    fill(&table, 20..=32, 4).unwrap();
    assert_eq!(disk.list().unwrap(), ["rows-000000000020-000000000032"]);
    assert!(matches!(all_of(&table, BUSY, 32), Err(ReadError::Gap(1))));
}

fn gap_of<T>(result: Result<T, ReadError>) -> Result<T, u64> {
    result.map_err(|error| match error {
        ReadError::Gap(height) => height,
        error @ (ReadError::Disk(_) | ReadError::Paused(_)) => panic!("{error}"),
    })
}

fn id() -> impl Strategy<Value = RowId> {
    (1..=40u64, 0..32u32).prop_map(|(height, index)| RowId { height, index })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn every_read_equals_a_plain_scan_or_names_the_gap(
        order in Just(Vec::from_iter(1..=40u64)).prop_shuffle(),
        (missing, steps) in (0..4usize, 0..4usize),
        questions in prop::collection::vec((prop_oneof![Just(BUSY), 0..45u64], id(), id()), 20),
    ) {
        let (gaps, added) = order.split_at(missing);
        let table = open(&MemoryDisk::new(), Layout { filter_bytes: 300, ..SMALL });
        for &height in added {
            add(&table, height, 30);
            (0..steps).for_each(|_| _ = table.maintain(u64::MAX).unwrap());
        }
        for (group, one, other) in questions {
            let all = expected(group, (1..=40).filter(|it| added.contains(it)), 30);
            let ids = one.min(other)..=one.max(other);
            let heights = ids.start().height..=ids.end().height;
            let within = || gaps.iter().copied().filter(|it| heights.contains(it));
            let rows = |keep: &dyn Fn(RowId) -> bool| {
                Vec::from_iter(all.iter().filter(|it| keep(it.0)).cloned())
            };

            let (found, result) = scan(&table, group, ids.clone(), Direction::Ascending);
            prop_assert_eq!(gap_of(result).err(), within().min());
            prop_assert_eq!(found, rows(&|it| ids.contains(&it) && within().all(|gap| it.height < gap)));

            let (mut found, result) = scan(&table, group, ids.clone(), Direction::Descending);
            found.reverse();
            prop_assert_eq!(gap_of(result).err(), within().max());
            prop_assert_eq!(found, rows(&|it| ids.contains(&it) && within().all(|gap| it.height > gap)));

            let mut found = Vec::new();
            let result = Reader::new(&table).find_each(&[group], heights.clone(), |_, row| found.push(own(row)));
            let truth = within().min().map_or(Ok(rows(&|it| heights.contains(&it.height))), Err);
            prop_assert_eq!(gap_of(result).map(|()| found), truth);

            let found = Reader::new(&table).search(group, 1..=40, |row| row.id.cmp(&one), own);
            let below = rows(&|it| it < one).last().map_or(0, |it| it.0.height);
            let above = rows(&|it| it > one).first().map_or(41, |it| it.0.height);
            let gap = gaps.iter().copied().filter(|it| (below..above).contains(it)).max();
            let truth = rows(&|it| it == one).pop();
            prop_assert_eq!(gap_of(found), gap.filter(|_| truth.is_none()).map_or(Ok(truth), Err));
        }
    }
}

#[test]
fn the_pages_of_a_list_have_each_row_of_their_heights_once() {
    let table = open(&MemoryDisk::new(), SMALL);
    fill(&table, 1..=45, 30).unwrap();
    let mut expected = Vec::from_iter((3..=44).flat_map(|height| block(height, 30)));
    expected.sort();
    for limit in [1, 200, 10_000] {
        let (mut rows, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let keep = |group, row: Row| rows.push((group, own(row)));
            next = Reader::new(&table).list(3..=44, (from, limit), keep).unwrap();
        }
        rows.sort();
        assert!(rows == expected, "pages of {limit} differ");
    }
    assert!(matches!(Reader::new(&table).list(3..=46, (0, 9), |_, _| ()), Err(ReadError::Gap(46))));
}
