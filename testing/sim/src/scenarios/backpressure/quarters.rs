//! Orders and credits are each sure of a quarter of a block.

use kedge_ledger::{Limits, Order, check_inputs, testing::transfer};
use kedge_service::Request;

use crate::{
    agenda::{millis, seconds},
    oracle::{Check, require},
    plan::Plan,
    run::Run,
    scenarios::{committee, ticket},
};

/// A ledger may have bundles of half a block. The destination's payers retry as a gateway's queue does.
#[test]
fn a_full_bundle_gets_into_a_block_though_orders_keep_taking_their_three_quarters() -> Check {
    let mut plan = Plan::quiet(2);
    plan.setup.limits = Limits { block_operations: 16, bundle_receipts: 8, ..Limits::MAX };
    let mut run = Run::started(plan)?;
    let (leader, mut first) = (run.leader(committee(1))?, 0);
    let mut flood = |run: &mut Run, length| {
        let end = run.world.now + length;
        while run.world.now < end {
            let fixture = &run.world.fixture;
            let orders = (first..first + 12).map(|nonce| Order::Pay(transfer(1, nonce, 1, 1)));
            let input = check_inputs(&fixture.genesis, [fixture.orders(orders)]).remove(0);
            while !matches!(run.call(leader, Request::Submit(input.clone()))?, Some(Ok(_))) {
                run.run_for(millis(1) / 2)?;
            }
            first += 12;
        }
        Ok(())
    };
    // This begins a block, so that the next eight payments share one.
    run.pay(0, 2)?;
    run.run_for(millis(20))?;
    let sent = (0..8).map(|_| run.pay(0, 1).map(ticket)).collect::<Check<Vec<_>>>()?[0];

    flood(&mut run, seconds(30))?;
    require!(run.has_arrived(sent)?, "liveness", "{sent} finds no room in 30 s");
    Ok(())
}
