//! Steady payments from one shard to another, at the usual pace of blocks and proofs, each timed from
//! when it fell due until it was credited.

mod cold_start;
mod congestion;
mod delays;

use std::{collections::VecDeque, time::Duration};

use kedge_ledger::{
    Checked, Ticket,
    testing::{Setup, account},
};
use kedge_service::{Reply, Request};

use super::{Check, Committee, Plan, Run, committee, ticket};
use crate::{
    agenda::{Time, millis, seconds},
    oracle::records_in,
};

/// The time between two payments, and between two looks for credits.
const GAP: Duration = millis(20);
const GLANCE: Duration = millis(5);
/// Real proofs take 1,030 to 1,060 ms for each second of CPU.
pub(super) const PROOF_PERCENT: u32 = 105;

pub(super) struct Traffic {
    pub(super) run: Run,
    gap: Duration,
    next_at: Time,
    unsent: VecDeque<(Time, Checked)>,
    uncredited: VecDeque<(Time, Ticket)>,
    /// When each credited payment fell due, and how long it took.
    waits: Vec<(Time, Duration)>,
}

/// How long credits took.
#[derive(Clone, Copy, Debug)]
pub(super) struct Waits {
    pub(super) p99: Duration,
    pub(super) longest: Duration,
}

/// The source, the destination and the main shard.
pub(super) fn committees() -> [Committee; 3] {
    [committee(0), committee(1), Committee::Main]
}

impl Traffic {
    pub(super) fn new(segments: u8, change: impl FnOnce(&mut Plan)) -> Check<Self> {
        let mut plan = Plan::quiet(2);
        (plan.settings.block, plan.settings.proof) = Default::default();
        plan.settings.proof.segments = segments;
        plan.setup = Setup::new(2, vec![1 << 30; 8]);
        change(&mut plan);
        let mut run = Run::started(plan)?;
        for node in run.world.nodes() {
            run.world.machine(node).proof_percent = PROOF_PERCENT;
        }
        let (next_at, (unsent, uncredited, waits)) = (run.world.now, Default::default());
        let mut traffic = Self { run, gap: GAP, next_at, unsent, uncredited, waits };
        traffic.go_on(seconds(3))?;
        Ok(traffic)
    }

    /// Gives the lead of the source, the destination and the main shard to these seats.
    pub(super) fn place_leaders(&mut self, seats: [usize; 3]) -> Check {
        for (committee, seat) in committees().into_iter().zip(seats) {
            let node = committee.members()[seat];
            self.run.call(node, Request::TakeLead)?;
            self.go_on_until(|it| it.run.world.leader(committee) == Some(node))?;
        }
        self.go_on(seconds(3))
    }

    pub(super) fn now(&self) -> Time {
        self.run.world.now
    }

    pub(super) fn go_on(&mut self, length: Duration) -> Check {
        let end = self.now() + length;
        self.go_on_until(|traffic| traffic.now() >= end).map(drop)
    }

    /// Tells how long that took.
    pub(super) fn go_on_until(
        &mut self,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Check<Duration> {
        let start = self.now();
        while !is_done(self) {
            assert!(self.now() < start + super::PATIENCE, "it never happens");
            self.send()?;
            self.collect()?;
            self.run.run_for(GLANCE)?;
        }
        Ok(self.now() - start)
    }

    /// The waits of every payment that fell due from `start` until now. Payments go on meanwhile.
    pub(super) fn waits_since(&mut self, start: Time) -> Check<Waits> {
        let end = self.now();
        self.go_on_until(|traffic| traffic.waits.last().is_some_and(|it| it.0 >= end))?;
        let chosen = self.waits.iter().filter(|(due, _)| (start..end).contains(due));
        let mut waits = Vec::from_iter(chosen.map(|it| it.1));
        waits.sort();
        Ok(Waits { p99: waits[waits.len() * 99 / 100], longest: waits[waits.len() - 1] })
    }

    /// The waits of the next ten seconds.
    pub(super) fn measure(&mut self) -> Check<Waits> {
        let start = self.now();
        self.go_on(seconds(10))?;
        self.waits_since(start)
    }

    pub(super) fn finish(mut self) -> Check {
        // No client follows these payments' receipts, so the calm would not wait for them.
        self.run.calm()?;
        self.run.run_for(seconds(10))?;
        self.run.finish()
    }

    /// A payment that is not acknowledged is offered again, ahead of those that fell due after it.
    fn send(&mut self) -> Check {
        while self.next_at <= self.now() {
            let payment = self.run.clients.wallets.pay(account(0), account(1), 1).1;
            self.unsent.push_back((self.next_at, payment));
            self.next_at += self.gap;
        }
        while let Some((due, payment)) = self.unsent.front().cloned()
            && let Some(leader) = self.run.world.leader(committee(0))
            && let Some(Ok(reply)) = self.run.call(leader, Request::Submit(payment))?
            && let [recorded] = records_in(&reply)[..]
        {
            self.unsent.pop_front();
            self.uncredited.push_back((due, ticket(recorded)));
        }
        Ok(())
    }

    /// Receipts arrive in order, so the newest that has arrived is found by bisection.
    fn collect(&mut self) -> Check {
        let Some(leader) = self.run.world.leader(committee(1)) else { return Ok(()) };
        let (now, mut arrived, mut missing) = (self.now(), 0, self.uncredited.len());
        while arrived < missing {
            let index = if arrived == 0 { 0 } else { arrived.midpoint(missing) };
            match self.run.call(leader, Request::Delivery(self.uncredited[index].1))? {
                Some(Ok(Reply::Record(Some(_)))) => arrived = index + 1,
                _ => missing = index,
            }
        }
        self.waits.extend(self.uncredited.drain(..arrived).map(|(due, _)| (due, now - due)));
        Ok(())
    }
}
