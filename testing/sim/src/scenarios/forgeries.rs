//! Members that redo the hashes over their lies. The oracle fails a run in which one is believed.

use kedge_ledger::testing::account;
use kedge_service::Counter;

use super::{Check, Mode, Run, committee, in_both_modes};
use crate::{
    agenda::{millis, seconds},
    coverage::Injected,
    liars::{Forgery, Lie},
};

impl Run {
    fn all_forge(&mut self, forgery: Forgery) {
        let members = committee(0).members();
        self.world.liars.lies.extend(members.map(|member| (member, Lie::Forged(forgery))));
    }

    fn assert_told(&self, lies: &[Injected]) {
        for &lie in lies {
            assert!(self.world.faults.get(lie) > 0, "the liars never get to {lie}");
        }
    }

    /// Fills a block with pieces whose accounts overlap.
    fn pay_often(&mut self) -> Check {
        (0..12).try_for_each(|_| self.pay(0, 2).and_then(|_| self.run_for(millis(15))))
    }
}

/// A rejection makes the leader prove whole for a while, so each lie is told on a fresh ledger.
fn no_forged_proof_or_segment_is_accepted(mode: Mode) -> Check {
    let mut told = kedge_service::Counters::default();
    for seed in 0..40 {
        let mut plan = mode.quiet(2);
        plan.setup.seed = seed;
        let mut run = Run::started(plan)?;
        run.pay_often()?;
        run.run_for(millis(30))?;
        run.all_forge(if seed % 4 == 0 { Forgery::Segment } else { Forgery::Proof });
        run.pay_often()?;
        run.run_for(millis(500))?;
        told.merge(&run.world.faults);
        run.finish()?;
    }
    use Injected::*;
    let lies = [ForgedByAddedTransfer, ForgedByDroppedInput, ForgedByMinting, ForgedByTheft];
    let of_cuts = mode.pick(None, Some(ForgedByStaleAccount));
    for lie in lies.into_iter().chain([ForgedByOtherSegment]).chain(of_cuts) {
        assert!(told.get(lie) > 0, "the liars never get to {lie}");
    }
    Ok(())
}

fn an_empty_disk_takes_no_forged_checkpoint_or_archived_block(mode: Mode) -> Check {
    for (forgery, lie) in [
        (Forgery::Checkpoint, Injected::ForgedCheckpointRehashed),
        (Forgery::Archive, Injected::ForgedArchiveRehashed),
    ] {
        let mut plan = mode.quiet(2);
        plan.settings.disk.checkpoint_log_bytes = 1500;
        plan.settings.store.checkpoint_chunk_bytes = 1 << 20;
        let mut run = Run::started(plan)?;
        run.run_loaded(seconds(5))?;
        let (_, [victim, ..]) = run.leader_and_followers(committee(0))?;
        run.all_forge(forgery);
        run.restart_empty(victim)?;
        run.run_loaded(seconds(20))?;
        run.assert_told(&[lie]);
        assert!(!run.world.is_healthy(victim), "{forgery:?}");
        run.finish()?;
    }
    Ok(())
}

fn a_bundle_under_a_forged_header_credits_nothing(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    run.all_forge(Forgery::Bundle);
    run.run_loaded(seconds(10))?;
    run.assert_told(&[Injected::ForgedBundleRehashed]);
    assert!(run.count(Counter::BundlesRefused) > 0);
    run.finish()
}

fn accounts_that_match_a_forged_offer_are_not_adopted(mode: Mode) -> Check {
    let mut run = Run::started(mode.quiet(2))?;
    run.all_forge(Forgery::Parcel);
    run.clients.move_buckets(&run.world, &[account(2).bucket()], kedge_ledger::testing::shard(1));
    run.run_loaded(seconds(5))?;
    run.assert_told(&[Injected::ForgedParcelRehashed]);
    run.finish()
}

in_both_modes!(
    an_empty_disk_takes_no_forged_checkpoint_or_archived_block,
    a_bundle_under_a_forged_header_credits_nothing,
    accounts_that_match_a_forged_offer_are_not_adopted,
    no_forged_proof_or_segment_is_accepted
);
