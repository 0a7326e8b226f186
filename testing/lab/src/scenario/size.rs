//! How large a scenario is. Each has its own defaults, which any flag overrides.

use std::{fmt, path::PathBuf, thread};

use kedge_ledger::{BucketMap, ShardId};
use kedge_proof::Cost;
use serde::Serialize;

/// Segments keep four provers of a shard busy at once, and its other work needs a core too.
const CORES_PER_SHARD_FOR_SEGMENTS: usize = 5;

/// The flags that every scenario takes.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Flags {
    /// Run small and short, to try the scenario out. The targets are meant for the full size.
    #[arg(long, global = true)]
    pub quick: bool,
    /// How many shards.
    #[arg(long, global = true)]
    shards: Option<u16>,
    /// How many verifiers to add to the main shard's five.
    #[arg(long, global = true)]
    verifiers: Option<u16>,
    /// How many accounts.
    #[arg(long, global = true)]
    accounts: Option<u64>,
    /// What a proof costs when all is well, in milliseconds of CPU time.
    #[arg(long, global = true)]
    proof_ms: Option<u32>,
    /// The most segments that a block is proved in; 1 proves blocks whole [default: 4 if there are
    /// five cores for each shard, and otherwise 1].
    // Four segments took credit p99 from about 1,590 ms to 950, and the CPU a block from 1,016 ms
    // to 1,448 (journal/runs/performance.md). That CPU is why they are off on a small machine. Turn them on
    // there to try a scenario's segments, and not its targets. See journal/decisions/041-segments.md.
    #[arg(long, global = true)]
    segments: Option<u8>,
    /// Payments a second.
    #[arg(long, global = true)]
    rate: Option<f64>,
    /// How long the trouble lasts.
    #[arg(long, global = true)]
    seconds: Option<f64>,
    /// Confine the ledger to so many cores, with `taskset`.
    #[arg(long, global = true)]
    cores: Option<usize>,
    /// What the traffic follows from.
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Change a setting of every node.
    #[arg(long, global = true, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Keep the run without trouble in this folder, or compare with the one that is there. Scenarios
    /// of one size can share the longest.
    #[arg(long, global = true, value_name = "DIR")]
    pub calm: Option<PathBuf>,
}

/// A ledger and its load. Each field is as its flag describes it.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the flags say it")]
pub struct Size {
    pub shards: u16,
    pub verifiers: u16,
    pub accounts: u64,
    /// The most that a block holds, if that is not the default.
    pub block_operations: Option<u64>,
    pub cores: Option<usize>,
    pub proof_ms: u32,
    pub segments: u8,
    pub rate: f64,
    pub seconds: f64,
    pub seed: u64,
    pub settings: Vec<String>,
    /// Whether nodes reach each other through relays, which cost time and can be cut.
    pub relayed: bool,
    /// Whether the load goes through those relays too.
    pub clients_relayed: bool,
    /// Whether each committee is spread over three zones, with two, two and one seats.
    pub zoned: bool,
}

impl Size {
    /// The load under which most targets are set.
    pub fn peak(seconds: f64) -> Self {
        Self {
            shards: 4,
            verifiers: 0,
            accounts: 1_000_000,
            block_operations: None,
            cores: None,
            proof_ms: 1000,
            segments: 1,
            rate: 5000.0,
            seconds,
            seed: 1,
            settings: Vec::new(),
            relayed: false,
            clients_relayed: false,
            zoned: false,
        }
    }

    /// What `--quick` usually means. It takes about five cores.
    pub fn small(seconds: f64) -> Self {
        Self { shards: 2, accounts: 20_000, rate: 1000.0, ..Self::peak(seconds) }
    }

    /// Where the accounts of such a ledger live.
    pub fn map(&self) -> BucketMap {
        BucketMap::dealt(self.shards.into())
    }

    /// Its shards.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        ShardId::first(self.shards.into())
    }
}

impl Flags {
    /// The `full` size or the `quick` one, with whatever the flags change.
    pub fn size(&self, full: Size, quick: Size) -> Size {
        let size = if self.quick { quick } else { full };
        let (shards, cores) = (self.shards.unwrap_or(size.shards), self.cores.or(size.cores));
        Size {
            shards,
            verifiers: self.verifiers.unwrap_or(size.verifiers),
            accounts: self.accounts.unwrap_or(size.accounts),
            cores,
            proof_ms: self.proof_ms.unwrap_or(size.proof_ms),
            segments: self.segments().unwrap_or_else(|| segments_that_fit(shards, cores)),
            rate: self.rate.unwrap_or(size.rate),
            seconds: self.seconds.unwrap_or(size.seconds),
            seed: self.seed.unwrap_or(size.seed),
            settings: [&size.settings[..], &self.set].concat(),
            ..size
        }
    }

    /// A setting overrides the flag, here as at the nodes.
    fn segments(&self) -> Option<u8> {
        let read = |setting: &String| setting.strip_prefix("proof.segments=")?.parse().ok();
        self.set.iter().rev().find_map(read).or(self.segments)
    }
}

/// The same choice as `kedge dev` makes.
fn segments_that_fit(shards: u16, cores: Option<usize>) -> u8 {
    let cores = cores.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let has_room = cores >= CORES_PER_SHARD_FOR_SEGMENTS * usize::from(shards);
    if has_room { Cost::default().segments } else { 1 }
}

impl fmt::Display for Size {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shards, accounts, proof_ms, rate, seconds, .. } = self;
        write!(out, "{shards} shards, {accounts} accounts, {proof_ms} ms proofs ")?;
        match self.segments {
            1 => write!(out, "made whole, ")?,
            segments => write!(out, "in {segments} segments, ")?,
        }
        write!(out, "{rate}/s, {seconds} s")?;
        if self.verifiers > 0 {
            write!(out, ", {} added verifiers", self.verifiers)?;
        }
        if self.zoned {
            write!(out, ", in three zones")?;
        }
        if self.relayed {
            write!(out, ", relayed")?;
        }
        if let Some(cores) = self.cores {
            write!(out, ", on {cores} cores")?;
        }
        if let Some(most) = self.block_operations {
            write!(out, ", blocks of {most}")?;
        }
        self.settings.iter().try_for_each(|setting| write!(out, ", {setting}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_proved_in_segments_only_where_there_are_cores_for_it_or_a_flag_says_so() {
        let segments = |cores, segments, set: &[&str]| {
            let set = set.iter().map(|&it| it.into()).collect();
            let flags = Flags { cores: Some(cores), segments, set, ..Flags::default() };
            flags.size(Size::peak(1.0), Size::small(1.0)).segments
        };
        assert_eq!([segments(19, None, &[]), segments(20, None, &[])], [1, 4]);
        assert_eq!(segments(2, Some(4), &[]), 4);
        assert_eq!(segments(20, None, &["proof.segments=1"]), 1);
    }
}
