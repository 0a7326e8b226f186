//! Makes a shard's index of a week of idempotency keys, without a week of payments.
//!
//! The rows are random, and stand for no payment. So the files are only good for timing a ledger that
//! is then thrown away, as `scripts/old_keys.py` does.

use std::{fs, ops::Range, path::PathBuf, sync::Arc};

use anyhow::Result;
use kedge_client::Cluster;
use kedge_ledger::ShardId;
use kedge_store::{
    Disk, FolderDisk,
    runs::{Batch, Layout, Table},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const TABLE: &str = "index-keys";
/// That of a member's rows. It discards files of another.
const ROWS_VERSION: u8 = 2;
/// A week has 74 full runs. Here each of these spans of blocks has 15, one too few to be merged.
const SPANS: [u64; 5] = [2048, 1024, 512, 256, 128];
const RUNS_PER_SPAN: u64 = 15;

/// What to make.
#[derive(clap::Args)]
pub struct Options {
    /// The cluster file of the ledger for whose first shard the files are.
    cluster: PathBuf,
    /// The folder in which to put them. They take 50 bytes a key.
    out: PathBuf,
    /// How many keys.
    #[arg(long, default_value_t = 500_000_000)]
    keys: u64,
}

/// Writes the files, whose names end in the first and last block that they cover.
pub fn run(options: &Options) -> Result<()> {
    let ledger = Cluster::load(&options.cluster)?.genesis.id();
    let shard = ShardId::first(1).next().expect("one was asked for");
    let owner = borsh::to_vec(&(ledger, shard, ROWS_VERSION))?;
    let (mut runs, mut first) = (Vec::new(), 1);
    for span in SPANS {
        let edge = |nth| first + span * nth / RUNS_PER_SPAN;
        runs.extend((0..RUNS_PER_SPAN).map(|nth| edge(nth)..edge(nth + 1)));
        first += span;
    }
    fs::create_dir_all(&options.out)?;
    let keys = options.keys.div_ceil(runs.len() as u64);
    runs.into_par_iter().try_for_each(|heights| write_run(options, &owner, heights, keys))
}

fn write_run(options: &Options, owner: &[u8], heights: Range<u64>, keys: u64) -> Result<()> {
    let folder = tempfile::tempdir_in(&options.out)?;
    let disk = Arc::new(FolderDisk::open(&folder, "generated keys")?);
    // With so small a buffer, all that was added is written as one file.
    let layout =
        Layout { flush_heights: 4096, buffer_bytes: 1, step_bytes: 64 << 20, ..Layout::default() };
    let table = Table::open(disk.clone(), TABLE, owner, layout)?;
    let each = keys.div_ceil(heights.end - heights.start) as u32;
    let mut random = ChaCha8Rng::seed_from_u64(heights.start);
    for height in heights {
        let mut batch = Batch::new(height);
        // No key's group has the top bit.
        (0..each).for_each(|index| batch.push(random.random::<u64>() >> 1, index, &[0; 32]));
        table.add(batch);
    }
    table.maintain(u64::MAX)?;
    for name in disk.list()?.iter().filter(|it| it.starts_with(TABLE)) {
        fs::rename(folder.path().join(name), options.out.join(name))?;
    }
    Ok(())
}
