//! Random entries that overdraw and force payments, while buckets move and a shard is rebuilt. The model
//! judges every record, and the audit adds up money and loans at every anchored height.

use kedge_ledger::testing::{account, shard};
use rayon::prelude::*;

use super::{Check, Plan, Run};
use crate::{Outcome, agenda::seconds, coverage::Path};

const SEEDS: u64 = 6;

/// Requires every seed's run to keep every promise, and each of `paths` to be taken in some.
fn hold_and_reach(play: impl Fn(u64) -> Outcome + Send + Sync, paths: impl Iterator<Item = Path>) {
    let outcomes: Vec<_> = (0..SEEDS).into_par_iter().map(play).collect();
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert_eq!(outcome.failure, None, "seed {seed}");
    }
    for path in paths {
        assert!(outcomes.iter().any(|it| it.paths.get(path) > 0), "nothing leads to {path}");
    }
}

impl Run {
    /// The bank works on while one of its buckets moves, and shard 0 is then rebuilt. That happens three times.
    fn lend_through_rebuilds(&mut self) -> Check {
        self.calm()?;
        self.bank_storm(seconds(2))?;
        for _ in 0..3 {
            self.bank.work(self.world.now, seconds(10));
            let (bucket, to) =
                (account(self.dice.within(0..2)).bucket(), self.dice.pick(&[0, 0, 1, 2]));
            self.clients.move_buckets(&self.world, &[bucket], shard(to));
            let lull = self.dice.millis(100..5000);
            self.run_for(lull)?;
            self.rebuild()?;
            self.run_for(seconds(10))?;
            self.finalise_all()?;
        }
        self.audit()
    }
}

#[test]
fn debts_keep_the_rules_through_moves_and_rebuilds() {
    let play = |seed| {
        let mut plan = Plan { bank: true, debts: true, ..Plan::quiet(3) }.with_store(1000);
        plan.setup.seed = seed;
        let mut run = Run::new(plan, false);
        let result = run.lend_through_rebuilds();
        run.conclude(result)
    };
    let steps = ["min", "forced", "convert"].map(Path::Step).into_iter();
    let ends = ["set_out", "went_on", "done", "declined"].map(Path::Entry);
    hold_and_reach(play, steps.chain(ends).chain([Path::RecordsLent, Path::RecordsAdopted]));
}

#[test]
fn a_marketplace_with_debts_makes_each_call_once_in_a_storm() {
    let play =
        |seed| Run::new(Plan { market: true, debts: true, ..Plan::draw(seed) }, false).play();
    let deals = ["entry", "refund", "late decline"].map(Path::Deal).into_iter();
    hold_and_reach(play, deals.chain([Path::RecordsLent, Path::RecordsAdopted]));
}
