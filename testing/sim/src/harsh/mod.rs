//! What `--harsh` adds to a storm. Without that flag none of it is drawn, so a seed plays as ever.
//!
//! | | |
//! |---|---|
//! | here | longer storms, stranger settings, and more shards |
//! | `troubles` | longer faults than the nemesis has, and the operator's own acts |
//! | `files` | among those: files that are cut short, deleted or swapped |
//! | `decay` | faults that never heal |

mod decay;
mod files;
mod troubles;

use kedge_host::Settings;
use kedge_ledger::{MAJORITY, testing::Setup};
use strum::VariantArray;

pub(super) use self::{decay::Decay, troubles::Trouble};
use super::{
    agenda::{millis, seconds},
    dice::Dice,
    nemesis::Fault,
    plan::Plan,
};

#[derive(Clone, Debug)]
pub(super) struct Harshness {
    /// What happens in the storm, besides the nemesis's faults.
    pub(super) troubles: Vec<Trouble>,
    /// Whether up to two members of every committee then get a fault that never heals.
    pub(super) decay: bool,
}

pub(super) fn plan(seed: u64) -> Plan {
    let (mut plan, dice) = (Plan::draw(seed), &mut Dice::new(seed.rotate_right(9) ^ 1));
    let share = dice.pick(&[20, 40, 80]);
    let mut troubles = Trouble::VARIANTS.to_vec();
    troubles.retain(|_| dice.percent(share));
    troubles.push(dice.pick(Trouble::VARIANTS));
    let decay = dice.percent(60);

    plan.storm =
        if decay { plan.storm.min(seconds(4)) } else { plan.storm * dice.pick(&[1, 2, 3]) };
    plan.fault_gap *= dice.pick(&[1, 2, 5]);
    plan.attrition &= !decay;
    // A divergence needs one append to be taken as it was sent, which late messages can prevent.
    plan.divergence &= !troubles.iter().any(|it| matches!(it, Trouble::Ban | Trouble::Echo));

    plan.settings.committee.excuse_closed_ms = dice.pick(&[0, 500, 3000]);
    plan.settings.committee.excuse_silent_ms = dice.pick(&[500, 1500, 60_000]);
    plan.settings.leadership.slow_for_ms = dice.pick(&[300, 1400]);
    vary(&mut plan.settings, dice);
    if dice.percent(8) {
        add_shards(&mut plan, dice);
    }
    match dice.within(0..10) {
        0 | 1 if !plan.divergence => prune(&mut plan, MAJORITY, dice),
        2 if !decay => prune_everywhere(&mut plan, dice),
        _ => {}
    }
    if dice.percent(25) {
        plan = plan.in_regions();
    }
    Plan { harshness: Some(Harshness { troubles, decay }), ..plan }
}

/// The settings that an ordinary storm leaves alone.
fn vary(settings: &mut Settings, dice: &mut Dice) {
    let Settings { limits, disk, store, .. } = settings;
    limits.starved_orders = dice.pick(&[1, 4, 8192, 8192]);
    limits.prover_lag_ms = dice.pick(&[10, 100, 1000, 1000]);
    disk.checkpoint_ms = dice.pick(&[300, 2000, 30_000]);
    store.log_segment_bytes = dice.pick(&[256, 4096, 4096, 16384]);
    store.log_spare_segments = dice.pick(&[0, 2, 4]);
    store.archive_open_files = dice.pick(&[1, 2, 16]);
    store.archive_unsynced_bytes = dice.pick(&[0, 16 << 10, 1 << 20]);
    store.archive_segment_heights = dice.pick(&[1, 2, 4, 7, 16]);
}

fn add_shards(plan: &mut Plan, dice: &mut Dice) {
    let shards = dice.pick(&[6, 9]);
    let balances = Vec::from_iter((0..3 * shards).map(|_| dice.pick(&[60, 1000, 1u64 << 50])));
    let Setup { seed, limits, extra_verifiers, .. } = plan.setup;
    plan.setup = Setup { seed, limits, extra_verifiers, ..Setup::new(shards, balances) };
    plan.storm = plan.storm.min(seconds(6));
}

fn prune(plan: &mut Plan, keepers: usize, dice: &mut Dice) {
    plan.keepers = keepers;
    plan.settings.disk.retention_blocks = dice.within(1..4);
    plan.settings.store.archive_segment_heights = dice.within(1..3);
}

/// No member keeps the past, while buckets move and disks are damaged.
fn prune_everywhere(plan: &mut Plan, dice: &mut Dice) {
    prune(plan, 0, dice);
    plan.divergence = false;
    plan.settings.block.interval_ms = dice.pick(&[50, 150, 300]);
    plan.settings.disk.upkeep_ms = 150;
    plan.settings.disk.checkpoint_log_bytes = dice.pick(&[1500, 4000]);
    if dice.percent(60) {
        plan.move_gap = Some(millis(dice.pick(&[60, 300, 1000])));
    }
    let damage = [Fault::EmptyDisk, Fault::OldDisk, Fault::BitFlip, Fault::LostIndex];
    plan.faults.extend(damage.into_iter().filter(|_| dice.percent(50)));
}
