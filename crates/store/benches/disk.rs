//! What the stores cost on a real disk: `cargo bench -p kedge-store`. `TMPDIR` chooses the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use kedge_committee::{Entry, LogIndex, Position, Term, Write, WriteId};
use kedge_store::{Archive, Checkpoints, Disk, FolderDisk, Log, Result, Settings, Spot};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const APPENDS: u64 = 10_000;
const APPEND_BYTES: usize = 4096;
const APPEND_INTERVAL: Duration = Duration::from_micros(500);
const CHECKPOINT_BYTES: usize = 30 << 20;

fn main() -> Result<()> {
    let usual = Settings::default();
    let steps = |sync_step_bytes| Settings { sync_step_bytes, ..usual.clone() };
    appends("growing files", &Settings { log_spare_segments: 0, ..usual.clone() }, false)?;
    appends("prepared segments", &usual, false)?;
    appends("+ checkpoints, synced once", &steps(1 << 30), true)?;
    appends("+ checkpoints, every 1 MiB", &steps(1 << 20), true)?;
    appends("+ checkpoints, every 256 KiB", &steps(256 << 10), true)?;
    archive(&usual)
}

fn new_disk() -> Result<(TempDir, Arc<dyn Disk>)> {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let disk = Arc::new(FolderDisk::open(&folder, "bench")?);
    Ok((folder, disk))
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(0).fill(&mut bytes[..]);
    bytes
}

/// Times appends while another thread prepares spares and, if asked, writes checkpoints.
fn appends(label: &str, settings: &Settings, with_checkpoints: bool) -> Result<()> {
    let (_folder, disk) = new_disk()?;
    let (mut log, ..) = Log::open(disk.clone(), settings, Position::default())?;
    let (checkpoints, spares) = (Checkpoints::open(disk, settings)?, log.spares());
    let (state, done) = (noise(CHECKPOINT_BYTES), AtomicBool::new(false));
    let append = |log: &mut Log, index, bytes: &[u8]| {
        let position = Position { term: Term(1), index: LogIndex(index) };
        let entries = vec![Entry { position, payload: bytes.to_vec().into() }];
        log.append(&[Write {
            id: WriteId(index),
            reset: None,
            entries,
            ballot: None,
            committed: Position::default(),
        }])
    };
    // Opening prepares the first segment whatever the settings, so nearly fill it.
    append(&mut log, 1, &state[..settings.log_segment_bytes as usize - APPEND_BYTES])?;
    spares.prepare()?;

    let background = || -> Result<Duration> {
        let mut slowest = Duration::ZERO;
        while !done.load(Ordering::Relaxed) {
            spares.prepare()?;
            if with_checkpoints {
                let start = Instant::now();
                checkpoints.write(Position::default(), |out| out.write_all(&state))?;
                slowest = slowest.max(start.elapsed());
            }
            thread::sleep(Duration::from_millis(200));
        }
        Ok(slowest)
    };
    let (waits, slowest_checkpoint) = thread::scope(|scope| {
        let background = scope.spawn(background);
        let timed = |index| {
            thread::sleep(APPEND_INTERVAL);
            let start = Instant::now();
            append(&mut log, index, &state[..APPEND_BYTES]).map(|()| start.elapsed())
        };
        let waits: Result<Vec<_>> = (2..APPENDS + 2).map(timed).collect();
        done.store(true, Ordering::Relaxed);
        (waits, background.join().expect("the background thread does not panic"))
    });

    let mut waits = waits?;
    waits.sort_unstable();
    let [p50, p99, p999, worst] =
        [500, 990, 999, 1000].map(|rank| waits[(waits.len() - 1) * rank / 1000].as_micros());
    println!(
        "append, {label:<29} p50 {p50:>4} us  p99 {p99:>5}  p99.9 {p999:>6}  worst {worst:>6}  \
         slowest checkpoint {:.0?}",
        slowest_checkpoint?
    );
    Ok(())
}

fn archive(settings: &Settings) -> Result<()> {
    const RECORDS: u32 = 2000;
    let (_folder, disk) = new_disk()?;
    let (archive, record) = (Archive::open(disk.clone(), settings)?, noise(200_000));
    let heights = || 1..=u64::from(RECORDS);

    let start = Instant::now();
    heights()
        .try_for_each(|height| archive.put(height, [&record]).and_then(|()| archive.sync()))?;
    let put = start.elapsed() / RECORDS;
    let start = Instant::now();
    let archive = Archive::open(disk, settings)?;
    let open = start.elapsed();
    let start = Instant::now();
    heights().try_for_each(|height| archive.get(Spot::start_of(height)).map(drop))?;
    let get = start.elapsed() / RECORDS;
    println!("archive, 200 KB records: put and sync {put:.0?}, get {get:.0?}, open {open:.0?}");
    Ok(())
}
