//! Members with a core to spare, which prove most of a block while it is still open.
//!
//! The oracle checks that only committed pieces are burnt for, and that every proof is paid in full.

use std::time::Duration;

use kedge_ledger::{
    Level,
    testing::{account, shard},
};
use kedge_service::Counter;
use rayon::prelude::*;

use super::{
    Check, Mode, Plan, Steady, Time, WHOLE_WAIT, committee, failures::FAILURES, millis, seconds,
};
use crate::{
    liars::{Forgery, Lie},
    plan::Growth,
};

/// The longest credit. It is about 100 ms shorter than if proving began at the seal.
pub(super) const STREAMED_WAIT: Duration = millis(850);

impl Steady {
    pub(super) fn streaming_with(change: impl FnOnce(&mut Plan)) -> Check<Self> {
        let mut steady = Self::idle_with(Mode::Segmented, |plan| {
            plan.has_spare_cores = true;
            change(plan);
        })?;
        steady.load(seconds(4))?;
        Ok(steady)
    }

    pub(super) fn streaming() -> Check<Self> {
        Self::streaming_with(|_| ())
    }

    /// The time from a block's first burn to its last.
    fn spread(&self, height: u64) -> Duration {
        let burns = self.burns(height);
        burns[burns.len() - 1].began - burns[0].began
    }
}

#[test]
fn a_streamed_block_has_four_segments_and_pays_for_all_of_them() -> Check {
    let mut steady = Steady::streaming()?;
    let stretch = steady.load(seconds(20))?;
    println!("{stretch:?}");
    assert!(stretch.longest < STREAMED_WAIT && stretch.blocks() <= 41, "{stretch:?}");
    for height in stretch.heights {
        let (burns, cpu) = (steady.burns(height), steady.cpu(height));
        assert!(burns.len() == 4 && (millis(1450)..millis(1500)).contains(&cpu), "{burns:#?}");
        assert!(steady.spread(height) > millis(200), "{burns:#?}");
    }
    steady.finish()
}

#[test]
fn nothing_is_streamed_if_the_setting_is_off_or_the_ledger_is_at_level_4() -> Check {
    let mut old = Steady::idle_with(Mode::Segmented, |plan| {
        (plan.has_spare_cores, plan.setup.founding) = (true, None);
    })?;
    let to_level_4 = Growth::Level(Level::STRICT);
    old.run.operator.begin_with(old.run.world.now, to_level_4);
    old.run.wait_for(|run| {
        (run.operator.unfinished() == Some(to_level_4)).then(|| "no level is set".into())
    })?;
    old.load(seconds(6))?;
    for mut steady in [old, Steady::streaming_with(|plan| plan.settings.proof.streamed = false)?] {
        let stretch = steady.load(seconds(5))?;
        assert!(stretch.is_all_cut() && stretch.longest > STREAMED_WAIT, "{stretch:?}");
        for height in stretch.heights {
            assert!(steady.spread(height) < millis(50) && steady.cpu(height).as_millis() == 1450);
        }
        steady.finish()?;
    }
    Ok(())
}

/// Its early segments took it for a block of the usual size, and paid too little for their operations.
#[test]
fn the_last_segments_pay_the_shortfall_of_a_block_whose_payments_stop() -> Check {
    for after_ms in [0, 100, 200] {
        let mut steady = Steady::streaming()?;
        let height = steady.await_burn()?;
        steady.load(millis(after_ms))?;
        steady.next_payment = Time::MAX;
        assert!(steady.load(seconds(2))?.longest < WHOLE_WAIT);
        let extra = millis(150) * (steady.burns(height).len() as u32 - 1);
        assert!(steady.is_cut(height) && steady.cpu(height) >= seconds(1) + extra);
        steady.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_fails_while_a_block_is_streamed_costs_no_whole_proof() {
    let moments = [2, 150, 270, 400, 530].map(millis);
    let cases = FAILURES.into_iter().flat_map(|how| moments.map(|after| (how, after)));
    let cases = Vec::from_iter(cases.flat_map(|it| [0, 1, 3].map(|seat| (it, seat))));
    cases.into_par_iter().for_each(|((how, after), seat)| {
        let play = || {
            let mut steady = Steady::streaming()?;
            let (height, longest) = steady.fail(committee(0).members()[seat], how, after)?;
            let case = format!("{how:?} of seat {seat} after {after:?}");
            assert!(longest <= millis(2400), "{case} costs {longest:?}");
            let burns = steady.burns(height);
            assert!(burns.iter().all(|it| it.cpu < seconds(1)), "{case}: {burns:#?}");
            steady.finish()
        };
        play().expect("the ledger goes on");
    });
}

#[test]
fn a_block_that_comes_to_move_a_bucket_is_proved_whole_however_much_was_streamed() -> Check {
    let mut steady = Steady::streaming()?;
    for nth in 0..200 {
        let payment = steady.run.clients.wallets.pay(account(1), account(3), 1);
        steady.run.clients.submit(steady.run.world.now + super::GAP * nth, payment);
    }
    for nth in [2, 4, 6] {
        steady.load(millis(1150))?;
        steady.run.clients.move_buckets(&steady.run.world, &[account(nth).bucket()], shard(1));
    }
    steady.load(seconds(5))?;
    assert_eq!(steady.run.count(Counter::ProofsRejected), 0);
    steady.recovers_within(Duration::ZERO)
}

#[test]
fn a_forged_segment_of_a_streamed_block_is_rejected_and_the_block_is_proved_whole() -> Check {
    let mut steady = Steady::streaming()?;
    steady.run.world.liars.lies.insert((steady.followers[0], Lie::Forged(Forgery::Segment)));
    let stretch = steady.load(seconds(20))?;
    assert!(steady.count(steady.leader, Counter::ProofsRejected) > 0);
    assert!(stretch.longest < millis(2600), "{stretch:?}");
    steady.run.world.liars.lies.clear();
    steady.recovers_within(seconds(20))
}
