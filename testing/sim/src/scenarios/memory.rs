//! What a member holds on to, by the allocator's count. Ending its process shows that exactly.

use std::time::Duration;

use kedge_host::host_budget;
use kedge_ledger::{
    NodeId,
    testing::{Setup, account, shard},
};
use kedge_service::Request;
use kedge_shard::Footprint;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Check, Committee, Plan, Run};
use crate::agenda::{millis, seconds};

const ACCOUNTS: u64 = 40_000;
/// So many payments are made at each step, which is a thousand a second.
const STEP: (u64, Duration) = (50, millis(50));

/// The bytes that each member holds after paying for `length` while proofs take four seconds,
/// and its budget.
fn held_after(length: Duration) -> Check<(Vec<u64>, u64)> {
    let mut plan = Plan::quiet(1);
    (plan.settings.block, plan.settings.proof, plan.settings.store) = Default::default();
    (plan.settings.proof.cpu_ms, plan.settings.disk.checkpoint_log_bytes) = (4000, 512 << 10);
    plan.setup = Setup::new(1, vec![1 << 30; ACCOUNTS as usize]);
    let (settings, committee) = (plan.settings.clone(), Committee::Shard(shard(0)));
    let (mut run, mut random) = (Run::started(plan)?, ChaCha8Rng::seed_from_u64(1));
    let leader = run.world.leader(committee).expect("the ledger has started");
    for _ in 0..length.div_duration_f64(STEP.1) as u32 {
        for _ in 0..STEP.0 {
            let [payer, payee] = [(); 2].map(|()| account(random.random_range(0..ACCOUNTS)));
            let (_, input) = run.clients.wallets.pay(payer, payee, 1);
            run.world.ask(leader, Request::Submit(input));
        }
        run.run_for(STEP.1)?;
    }
    let freed = |node: NodeId| {
        let process = allocation_counter::measure(|| run.world.drop_process(node));
        process.bytes_current.unsigned_abs()
    };
    // A payment is final within a proof and two blocks, which come once a second.
    let footprint = Footprint { accounts: ACCOUNTS, operations: 6 * 1000, index_bytes: 0 };
    Ok((committee.members().into_iter().map(freed).collect(), host_budget(&settings, footprint)))
}

#[test]
fn while_proofs_lag_a_members_memory_stays_within_its_budget_and_stops_growing() -> Check {
    let [(early, budget), (late, _)] = [held_after(seconds(15))?, held_after(seconds(60))?];
    let [early, late] = [early, late].map(|held| held.into_iter().max().unwrap());
    eprintln!("{early} bytes and then {late}, of {budget}");
    assert!((budget / 2..=budget).contains(&late), "{late} of {budget}");
    assert!(late <= early + early / 20, "{early} and then {late}");
    Ok(())
}
