//! What sorted runs cost to write and to read, beside what the machine needs for the bare work.
//!
//! `cargo bench --bench runs -- FOLDER [BLOCKS [KEYS]]` fills a table of statement lines with blocks
//! of 8,000 payments among 16 million accounts, at 1 MB a block in `FOLDER`. Then it spreads `KEYS`
//! over the blocks of seven days, at 50 bytes a key.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kedge_store::runs::{Batch, Direction, Layout, Reader, RowId, Table};
use kedge_store::{Disk, FolderDisk, Settings};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const PAYMENTS: u32 = 8000;
const ACCOUNTS: u64 = 16_000_000;
const WEEK_BLOCKS: u64 = 7 * 172_800;

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|it| it != "--bench");
    let parent = arguments.next().map_or_else(std::env::temp_dir, Into::into);
    let blocks = arguments.next().map_or(200, |it| it.parse().expect("a number of blocks"));
    let count = arguments.next().map_or(10_000_000, |it| it.parse().expect("a number of keys"));
    roofline(&parent);
    lines(&parent, blocks, "even", |random| random.random_range(0..ACCOUNTS));
    lines(&parent, blocks, "Zipf", |random| (ACCOUNTS as f64).powf(random.random()) as u64);
    keys(&parent, count);
}

fn disk_in(parent: &Path) -> (Arc<dyn Disk>, tempfile::TempDir) {
    let folder = tempfile::tempdir_in(parent).unwrap();
    (Arc::new(FolderDisk::open(&folder, "a benchmark").unwrap()), folder)
}

/// Prints the mean time of the `items` that each of `calls` to `work` handles.
fn time(what: &str, calls: u64, items: u64, mut work: impl FnMut(&mut SmallRng)) {
    let (mut random, began) = (SmallRng::seed_from_u64(calls), Instant::now());
    (0..calls).for_each(|_| work(&mut random));
    println!("  {what}: {:.0} ns", began.elapsed().as_nanos() as f64 / (calls * items) as f64);
}

fn roofline(parent: &Path) {
    println!("the machine");
    let (disk, _folder) = disk_in(parent);
    let (file, bytes, mut offset) = (disk.create("file").unwrap(), vec![1; 1 << 20], 0);
    time("writing 64 bytes, synced by the MiB", 256, 1 << 14, |_| {
        file.write_at(offset, &bytes).and_then(|()| file.sync()).unwrap();
        offset += 1 << 20;
    });
    time("reading a cached page", 100_000, 1, |random| {
        file.read_at(random.random_range(0..65_536) * 4096, &mut [0; 4096]).unwrap();
    });
    let memory = vec![1u64; 4 << 20];
    time("reading a random cache line of 32 MiB", 10_000_000, 1, |random| {
        black_box(memory[random.random_range(0..memory.len())]);
    });
    time("sorting a hash among 16,000", 200, 16_000, |random| {
        black_box(Vec::from_iter((0..16_000).map(|_| random.random::<u64>()))).sort_unstable();
    });
}

fn fill(
    disk: &Arc<dyn Disk>,
    layout: Layout,
    (blocks, each): (u64, u32),
    mut rows: impl FnMut(u64, &mut Batch),
) -> Table {
    let table = Table::open(disk.clone(), "rows", b"", layout).unwrap();
    let (mut adding, mut merging) = (Duration::ZERO, Duration::ZERO);
    for height in 1..=blocks {
        let mut batch = Batch::new(height);
        let began = Instant::now();
        rows(height, &mut batch);
        table.add(batch);
        let added = Instant::now();
        while table.maintain(u64::MAX).unwrap() {}
        (adding, merging) = (adding + (added - began), merging + added.elapsed());
    }
    let files = disk.list().unwrap();
    let bytes: u64 = files.iter().map(|it| disk.open(it).unwrap().size_bytes().unwrap()).sum();
    let payments = blocks * u64::from(each);
    let [adding, merging] = [adding, merging].map(|it| it.as_nanos() as u64 / payments);
    println!("  a payment: {adding} ns to add, {merging} ns to merge, {} bytes", bytes / payments);
    println!("  {payments} payments in {} files", files.len() - 1);
    table
}

fn lines(parent: &Path, blocks: u64, traffic: &str, account: fn(&mut SmallRng) -> u64) {
    println!("two lines of 48 bytes for each payment, {traffic} traffic");
    let ((disk, _folder), mut random) = (disk_in(parent), SmallRng::seed_from_u64(1));
    let layout = Settings::default().lines_layout();
    let table = fill(&disk, layout, (blocks, PAYMENTS), |_, batch| {
        (0..2 * PAYMENTS).for_each(|line| batch.push(account(&mut random), line / 2, &[7; 48]));
    });
    let newest_twenty = |random: &mut SmallRng| {
        let (ids, mut count) = (RowId::within(1..=blocks), 0);
        let scanned = Reader::new(&table).scan(account(random), ids, Direction::Descending, |_| {
            count += 1;
            if count < 20 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        scanned.unwrap();
    };
    time("the newest 20 lines, cached", 20_000, 1, newest_twenty);
    for file in disk.list().unwrap().iter().map(|name| disk.open(name).unwrap()) {
        file.release_cache(0..file.size_bytes().unwrap());
    }
    time("the newest 20 lines, not cached", 500, 1, newest_twenty);
}

fn keys(parent: &Path, count: u64) {
    let (blocks, each) = (WEEK_BLOCKS, count.div_ceil(WEEK_BLOCKS) as u32);
    println!("one key of 32 bytes for each payment");
    let (disk, _folder) = disk_in(parent);
    let layout = Settings::default().index_layout(Settings::default().index_key_cache_bytes);
    let table = fill(&disk, layout, (blocks, each), |height, batch| {
        (0..each).for_each(|index| batch.push(height << 32 | u64::from(index), index, &[7; 32]));
    });
    let look_up = |table: &Table, groups: Vec<u64>| {
        let mut found = 0;
        Reader::new(table).find_each(&groups, 1..=blocks, |_, _| found += 1).unwrap();
        found
    };
    let absent =
        |random: &mut SmallRng| (0..1000).map(|_| random.random::<u64>() | 1 << 63).collect();
    time("an absent key", 1000, 1000, |random| assert_eq!(look_up(&table, absent(random)), 0));
    time("a present key", 100, 1000, |random| {
        let key =
            |_| random.random_range(1..=blocks) << 32 | random.random_range(0..u64::from(each));
        assert_eq!(look_up(&table, (0..1000).map(key).collect()), 1000);
    });
}
