//! Several real shards run a random script beside a naive model of the rules.
//!
//! After every step the two agree on each account, record, void and channel, and the money adds
//! up. Every block verifies, whole and in segments, whatever junk it was fed, and can be undone. Set
//! `PROPTEST_CASES` to look for longer.

mod inputs;
mod naive;
mod script;
mod segments;
mod world;

use std::collections::BTreeSet;

use kedge_ledger::testing::{Setup, account};
use proptest::{prelude::*, strategy::ValueTree, test_runner::TestRunner};
use script::{AmountPlan, OrderPlan, Payer, Plan, Step};
use world::World;

fn run(setup: Setup, steps: &[Step]) -> World {
    let mut world = World::new(setup);
    steps.iter().for_each(|step| world.step(step));
    world.settle();
    world
}

proptest! {
    #[test]
    fn the_ledger_does_what_the_model_does(setup in script::setup(), steps in script::steps()) {
        run(setup, &steps);
    }
}

#[test]
fn the_scripts_reach_every_outcome() {
    let expected = [
        "Record::Opened",
        "Record::Cancelled",
        "Record::Paid",
        "Record::Sent",
        "Record::HandedOver",
        "Record::Adopted",
        "Decline::InsufficientFunds",
        "Decline::NoSuchPayee",
        "Decline::DestinationBusy",
        "Credit, Credited",
        "Credit, Returned",
        "Credit, Refunded",
        "Credit, Forwarded",
        "Return, Credited",
        "Return, Forwarded",
        "Void::Elsewhere",
        "Void::NoSuchPayer",
        "Void::NotOwner",
        "Void::WrongNonce",
        "Void::ZeroAmount",
        "Void::AlreadyOpen",
        "Void::OutOfSequence",
        "Void::Impossible",
        "Void::StaleMove",
        "Void::LateMove",
        "Void::OldNews",
        "Flaw::NoSuchShard",
        "Flaw::BatchSize",
        "Flaw::Signature",
        "Flaw::NotOperator",
        "Flaw::WeakKey",
        "Flaw::Evidence",
        "a self-payment",
        "the most sent",
        "an adoption with no accounts at hand",
        "a bucket back where it began",
        "a map that has heard of a move",
        "a block exactly full",
        "a piece that fits no block",
        "sealed by operations",
        "sealed by bytes",
        "a proof in 1",
        "a proof in 2",
        "a proof in 3",
        "a proof in 4",
        "a proof in 5",
        "a block that cannot be cut",
        "an opening before a cut",
        "a missing payee before a cut",
        "a receipt before a cut",
        "news of a home before a cut",
        "something void before a cut",
        "a flaw before a cut",
    ];
    let (mut runner, mut seen) = (TestRunner::deterministic(), BTreeSet::new());
    for _ in 0..128 {
        let script = (script::setup(), script::steps()).new_tree(&mut runner);
        let (setup, steps) = script.unwrap().current();
        seen.extend(run(setup, &steps).seen);
    }
    assert_eq!(seen, BTreeSet::from(expected.map(String::from)));
}

#[test]
fn the_whole_supply_can_bounce_between_shards_until_the_totals_outgrow_it() {
    let hop = |number: usize| {
        let (from, to) = (number % 3, (number + 1) % 3);
        let amount = AmountPlan::BalancePlus(0);
        let orders = vec![OrderPlan { nonce_offset: 0, payee: Some(to as u64), amount }];
        let execute =
            |shard, plan| Step::Execute { shard, busy: None, stages: true, inputs: vec![plan] };
        [
            execute(from, Plan::Orders { payer: Payer::Richest, orders }),
            Step::Seal { shard: from },
            execute(to, Plan::Deliver { source: 0, offset: 0 }),
        ]
    };
    let world = run(Setup::new(3, [u64::MAX, 0, 0]), &Vec::from_iter((0..30).flat_map(hop)));

    let first = &world.shards[0];
    assert_eq!(first.model.accounts[&account(0)].balance, u64::MAX.into());
    assert_eq!(first.state.summary().sent, 10 * u128::from(u64::MAX));
}
