//! What a seed draws before anything runs.
//!
//! Each seed has its own few kinds of fault and its own few tight limits. With everything at once,
//! the ledger would only ever be down or full, and most of its code would never run.

use std::time::Duration;

use kedge_committee::Timing;
use kedge_host::{DiskSettings, LeadershipSettings, Settings, VerifierSettings};
use kedge_ledger::{Level, Limits, Policy, SEATS, StoreId, testing::Setup};
use kedge_proof::Cost;
use kedge_shard::{BlockSettings, LimitSettings};
use strum::VariantArray;

use super::{agenda::millis, dice::Dice, harsh::Harshness, nemesis::Fault, world::PRIORITIES};

/// Room for a checkpoint and its draft, most of which is the bucket map.
pub(super) const RESERVE_BYTES: u64 = 100 << 10;
pub(super) const STORE_ID: StoreId = StoreId([1; 16]);

#[derive(Debug)]
pub(super) struct Plan {
    pub(super) setup: Setup,
    pub(super) settings: Settings,
    /// The first so many seats keep all their history, whatever the settings say.
    pub(super) keepers: usize,
    /// Whether every machine can make two proofs at once.
    pub(super) has_spare_cores: bool,
    /// The longest that a message, and a job on the disk, take while nothing is wrong.
    pub(super) latency: Duration,
    pub(super) disk_time: Duration,
    /// What the round trips between [regions](crate::world::Region) add to that.
    pub(super) round_trips: [Duration; 3],
    /// How often, in a hundred, a node is told of a connection that has really closed.
    pub(super) hint_percent: u64,
    pub(super) load: Load,
    /// How long faults and new payments go on for.
    pub(super) storm: Duration,
    pub(super) faults: Vec<Fault>,
    pub(super) fault_gap: Duration,
    /// Whether one shard stays without a majority for a while after the storm.
    pub(super) siege: bool,
    /// Whether a last storm follows all the others, in which callers also pay through tellers.
    pub(super) tellers: bool,
    /// Whether one more follows that, in which a bank asks for every kind of step.
    pub(super) bank: bool,
    /// Whether one more follows that, in which a marketplace makes every call that a teller has.
    pub(super) market: bool,
    /// Whether the bank and the marketplace have the ledger lend often.
    pub(super) debts: bool,
    /// Whether the very last storm is one in which members die for good, and spares take their seats.
    pub(super) healing: bool,
    /// Whether two members of every committee then die, and stay dead.
    pub(super) attrition: bool,
    /// Whether one member's log is then corrupted, so that its state diverges.
    pub(super) divergence: bool,
    /// The mean time between two moves of buckets under load, if there are any.
    pub(super) move_gap: Option<Duration>,
    /// The amendments that the operator makes, from some time in the storm on.
    pub(super) growth: Vec<Growth>,
    /// Each seat's priority as a leader, in the committees that the ledger starts with.
    pub(super) priorities: [u8; SEATS],
    /// The mean time between two requests in the storm to move a lead or to drain, if there are any.
    pub(super) steering_gap: Option<Duration>,
    pub(super) harshness: Option<Harshness>,
    /// Whether the nodes share an object store. It is slow, down and corrupt by turns during the storm.
    pub(super) has_store: bool,
    /// The storm, counted from 1, in which a ledger that began lower goes to the highest level.
    pub(super) upgrade_storm: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Growth {
    Shard,
    Verifier,
    Relocation,
    /// The operator signs a retention of so many blocks.
    Retention(u64),
    /// Lets the ledger lend.
    Debts,
    Level(Level),
    /// A ledger that began without a policy gets its plan's.
    Policy,
    #[cfg(test)]
    Key(kedge_ledger::NodeId),
    /// Every retired main key is struck.
    #[cfg(test)]
    Strike,
    Spare,
    /// The operator adds the bank's second currency.
    Currency,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The mean time between two bursts of submissions, and between two reads.
    pub(super) burst_gap: Duration,
    pub(super) read_gap: Duration,
    pub(super) burst_submissions: u64,
    pub(super) batch_percent: u64,
    pub(super) merchant_percent: u64,
}

impl Plan {
    /// A ledger with roomy limits, in which nothing happens unless a script says so.
    pub(super) fn quiet(shards: usize) -> Self {
        let settings = Settings {
            block: BlockSettings { interval_ms: 200, ..BlockSettings::default() },
            proof: Cost { cpu_ms: 200, segments: 1, ..Cost::default() },
            disk: DiskSettings { reserve_bytes: RESERVE_BYTES, ..DiskSettings::default() },
            store: kedge_store::Settings::tiny(),
            ..Settings::default()
        };
        let load = Load {
            burst_gap: millis(100),
            read_gap: millis(20),
            burst_submissions: 1,
            batch_percent: 20,
            merchant_percent: 0,
        };
        Self {
            setup: Setup::new(shards, vec![1000; 4 * shards]),
            settings,
            keepers: SEATS,
            has_spare_cores: false,
            latency: millis(1),
            disk_time: millis(2),
            round_trips: [Duration::ZERO; 3],
            hint_percent: 100,
            load,
            storm: Duration::ZERO,
            faults: Vec::new(),
            fault_gap: Duration::ZERO,
            siege: false,
            tellers: false,
            bank: false,
            market: false,
            debts: false,
            healing: false,
            attrition: false,
            divergence: false,
            growth: Vec::new(),
            move_gap: None,
            priorities: [0; SEATS],
            steering_gap: None,
            harshness: None,
            has_store: false,
            upgrade_storm: None,
        }
    }

    pub(super) fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(seed);
        let shards = dice.pick(&[1, 1, 2, 2, 2, 2, 2, 3, 3, 4]);
        let accounts = shards as u64 * dice.within(2..8);
        let balances: Vec<_> = (0..accounts).map(|_| dice.pick(&[0, 60, 1000, 1 << 58])).collect();
        let setup = Setup {
            seed,
            limits: block_limits(dice),
            extra_verifiers: dice.pick(&[0, 0, 0, 1, 3]),
            ..Setup::new(shards, balances)
        };
        let burst_submissions = dice.pick(&[1, 1, 4, 12, 50]);
        let load = Load {
            burst_gap: millis(dice.pick(&[20, 40, 100]) * burst_submissions),
            read_gap: millis(dice.pick(&[10, 30, 100])),
            burst_submissions,
            batch_percent: dice.pick(&[0, 15, 60]),
            merchant_percent: dice.pick(&[0, 20, 90]),
        };
        let share = dice.pick(&[8, 15, 30, 70]);
        let (mut settings, moves) = (settings(dice), &mut Dice::new(seed.rotate_right(3)));
        settings.proof.segments = Dice::new(seed.rotate_right(5)).pick(&[1, 2, 4, 4, 5]);
        let provers = &mut Dice::new(seed.rotate_right(23));
        settings.proof.streamed = provers.percent(75);
        settings.proof.preloaded = Dice::new(seed.rotate_right(29)).percent(80);
        let move_gap = move_gap(moves);
        if moves.percent(40) {
            settings.limits.uncopied_accounts = moves.within(0..2);
        }
        if move_gap.is_some() {
            settings.disk.answer_bytes = moves.pick(&[0, 2000, settings.disk.answer_bytes]);
        }
        let plan = Self {
            setup,
            has_spare_cores: provers.percent(50),
            settings,
            keepers: SEATS,
            latency: Duration::from_micros(dice.pick(&[200, 1000, 1000, 10_000])),
            disk_time: Duration::from_micros(dice.pick(&[200, 2000, 2000, 15_000])),
            round_trips: [Duration::ZERO; 3],
            hint_percent: dice.pick(&[0, 60, 100, 100]),
            load,
            storm: dice.millis(2000..7000),
            faults: Fault::VARIANTS.iter().copied().filter(|_| dice.percent(share)).collect(),
            fault_gap: millis(dice.pick(&[120, 300, 300, 800])),
            siege: shards > 1 && dice.percent(15),
            divergence: dice.percent(8),
            attrition: dice.percent(15),
            tellers: false,
            bank: false,
            market: false,
            debts: false,
            healing: false,
            growth: growth(dice),
            move_gap,
            priorities: [0; SEATS],
            steering_gap: None,
            harshness: None,
            has_store: false,
            upgrade_storm: None,
        };
        plan.with_placement(&mut Dice::new(seed.rotate_right(7)))
    }

    pub(super) fn in_regions(self) -> Self {
        // A member with a false entry must not come to lead, as it could by its priority.
        let round_trips = [20, 60, 70].map(millis);
        Self { round_trips, priorities: PRIORITIES, divergence: false, ..self }
    }

    /// Gives it an object store, and so short a window on the disks that most of history leaves them.
    pub(super) fn with_store(mut self, local_blocks: u64) -> Self {
        let Settings { objects, block, store, .. } = &mut self.settings;
        (objects.local_blocks, objects.sync_ms, objects.base_blocks) = (local_blocks, 500, 10);
        store.index_file_heights = 8;
        // No run outlasts a window of keys, and no rows leave within one.
        block.key_window_hours *= u32::from(self.tellers || self.bank || self.market);
        Self { has_store: true, ..self }
    }

    /// What the operator would put in the roster, given these settings.
    pub(super) fn policy(&self) -> Policy {
        Policy {
            store: self.has_store.then_some(STORE_ID),
            key_window_hours: key_window_hours(&self.settings),
            first_dealt: self.settings.accounts.first_dealt,
        }
    }

    /// How many storms it has.
    #[cfg(test)]
    pub(super) fn storms(&self) -> usize {
        1 + usize::from(self.tellers) + usize::from(self.bank) + usize::from(self.market)
    }

    pub(super) fn with_tellers(self, percent: u64) -> Self {
        Self { tellers: Dice::new(self.setup.seed.rotate_right(17)).percent(percent), ..self }
    }

    pub(super) fn with_bank(self, percent: u64) -> Self {
        Self { bank: Dice::new(self.setup.seed.rotate_right(23)).percent(percent), ..self }
    }

    pub(super) fn with_market(self, percent: u64) -> Self {
        Self { market: Dice::new(self.setup.seed.rotate_right(31)).percent(percent), ..self }
    }

    pub(super) fn with_healing(mut self, percent: u64) -> Self {
        let dice = &mut Dice::new(self.setup.seed.rotate_right(37));
        self.healing = dice.percent(percent);
        if self.healing {
            self.settings.heal.after_ms = dice.pick(&[300, 1500, 4000]);
        }
        self
    }

    fn with_placement(mut self, dice: &mut Dice) -> Self {
        // A member with a false entry must not come to lead, since it would pass the entry on.
        if self.divergence {
            return self;
        }
        if dice.percent(25) {
            self.priorities = [(); SEATS].map(|()| dice.pick(&[0, 0, 1, 2]));
            self.settings.leadership.return_after_ms = dice.pick(&[200, 1000, 5000]);
        }
        self.steering_gap = dice.percent(25).then(|| millis(dice.pick(&[30, 150, 600])));
        self
    }
}

/// No run outlasts a window of keys, and nothing is pruned within one. So a ledger that prunes has no
/// window, unless its scenario asks for an hour.
pub(super) fn key_window_hours(settings: &Settings) -> u32 {
    let hours = settings.block.key_window_hours;
    if settings.disk.retention_blocks > 0 && hours > 1 { 0 } else { hours }
}

fn growth(dice: &mut Dice) -> Vec<Growth> {
    let kinds = [Growth::Shard, Growth::Shard, Growth::Verifier, Growth::Relocation];
    (0..dice.pick(&[0, 0, 0, 0, 1, 2, 3])).map(|_| dice.pick(&kinds)).collect()
}

fn move_gap(dice: &mut Dice) -> Option<Duration> {
    dice.percent(40).then(|| millis(dice.pick(&[60, 300, 1000])))
}

fn block_limits(dice: &mut Dice) -> Limits {
    let block_operations = dice.pick(&[8, 24, 100, 1000]);
    let bundle_receipts = dice.pick(&[1, 3, 12]).min(block_operations / 2);
    let fewest_bytes = 2 * (4096 + 49 * bundle_receipts);
    Limits { block_operations, bundle_receipts, block_bytes: dice.pick(&[fewest_bytes, 1 << 20]) }
}

pub(super) fn settings(dice: &mut Dice) -> Settings {
    let hasty = Timing {
        heartbeat_ms: 50,
        election_min_ms: 160,
        election_max_ms: 260,
        stagger_ms: 15,
        ..Timing::default()
    };
    Settings {
        committee: dice.pick(&[Timing::default(), hasty]),
        leadership: LeadershipSettings::default(),
        heal: Default::default(),
        block: BlockSettings {
            interval_ms: dice.pick(&[150, 300, 500, 500]),
            group_commit_us: dice.pick(&[0, 2000, 20_000]),
            ..BlockSettings::default()
        },
        proof: Cost {
            cpu_ms: dice.pick(&[0, 50, 300, 1000]),
            cpu_us_per_transfer: dice.pick(&[0, 0, 10_000]),
            ..Cost::default()
        },
        limits: limits(dice),
        accounts: Default::default(),
        verifier: VerifierSettings {
            threads: dice.pick(&[1, 2]),
            queue_bytes: dice.pick(&[0, 128 << 20]),
        },
        disk: DiskSettings {
            checkpoint_log_bytes: dice.pick(&[1500, 4000, 12_000, 16 << 20]),
            reserve_bytes: RESERVE_BYTES,
            upkeep_ms: dice.pick(&[150, 1000]),
            ..DiskSettings::default()
        },
        store: kedge_store::Settings {
            checkpoint_chunk_bytes: dice.pick(&[4 << 10, 16 << 10, 1 << 20]),
            ..kedge_store::Settings::tiny()
        },
        objects: Default::default(),
    }
}

fn limits(dice: &mut Dice) -> LimitSettings {
    let roomy = LimitSettings::default();
    let mut either = |tight, roomy| if dice.percent(25) { dice.within(tight) } else { roomy };
    LimitSettings {
        pending_orders: either(1..10, roomy.pending_orders),
        early_orders: either(0..5, roomy.early_orders),
        early_ms: either(1..30, roomy.early_ms.into()) as u32,
        transfer_proof_ms: either(50..150, roomy.transfer_proof_ms.into()) as u32,
        unanchored_blocks: either(1..4, roomy.unanchored_blocks),
        unanchored_bytes: either(500..4000, roomy.unanchored_bytes),
        unanchored_ms: either(100..1000, roomy.unanchored_ms.into()) as u32,
        prover_lag_ms: roomy.prover_lag_ms,
        starved_orders: roomy.starved_orders,
        channel_receipts: either(1..8, roomy.channel_receipts),
        window_receipts: either(1..6, roomy.window_receipts.into()) as u32,
        awaited_deliveries: either(1..8, roomy.awaited_deliveries),
        backlog_bytes: either(200..3000, roomy.backlog_bytes),
        uncopied_accounts: roomy.uncopied_accounts,
        staged_accounts: roomy.staged_accounts,
    }
}
