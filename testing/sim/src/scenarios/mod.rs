//! Schedules that chance would miss, written out on whole ledgers.
//!
//! The oracle watches each as it watches a storm, and each ends with the same calm and audit. So a
//! scenario need only assert what is particular to it. Account `n` lives on shard `n mod shards`.

mod alarms;
mod backpressure;
mod checkpoints;
mod clocks;
mod disks;
mod extremes;
mod failover;
mod forgeries;
mod generations;
mod growth;
mod healing;
mod keys;
mod lasting_faults;
mod leaders;
mod levels;
mod lies;
mod links;
mod liveness;
mod memory;
mod moves;
mod new_keys;
mod overload;
mod placement;
mod read_ahead;
mod recovery;
mod regions;
mod reserve;
mod retention;
mod rollback;
mod seats;
mod seeds;
mod segments;
mod statements;
mod stored;
mod strangers;
mod switched_off;
mod traffic;

use std::time::Duration;

use kedge_ledger::{
    Height, NodeId, Record, Ticket,
    testing::{account, shard},
};
use kedge_service::{Answer, Counter, Failure, Recorded, Refusal, Reply, Request};

use super::{
    agenda::millis,
    coverage::Path,
    oracle::Check,
    plan::Plan,
    run::{PATIENCE, Run},
    world::{Committee, Cue, Notice, Response, Soundness, Stop},
};

/// How a scenario's blocks are proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Whole,
    /// In up to four segments.
    Segmented,
}

/// Makes two tests of each scenario that takes a [`Mode`].
macro_rules! in_both_modes {
    ($($scenario:ident),+ $(,)?) => {
        $(mod $scenario {
            use crate::{oracle::Check, scenarios::Mode};

            #[test]
            fn whole() -> Check {
                super::$scenario(Mode::Whole)
            }

            #[test]
            fn segmented() -> Check {
                super::$scenario(Mode::Segmented)
            }
        })+
    };
}
use in_both_modes;

impl Mode {
    fn pick<T>(self, whole: T, segmented: T) -> T {
        match self {
            Self::Whole => whole,
            Self::Segmented => segmented,
        }
    }

    fn quiet(self, shards: usize) -> Plan {
        let mut plan = Plan::quiet(shards);
        plan.settings.proof.segments = self.pick(1, 4);
        plan
    }

    /// A ledger on which the next payment from account 0 is proved in this mode. A lone payment is
    /// always proved whole, so for segments the first block is final, and three wait in the second.
    fn primed(self, shards: usize) -> Check<Run> {
        let mut plan = self.quiet(shards);
        if self == Self::Whole {
            return Run::started(plan);
        }
        plan.settings.block.interval_ms *= 2;
        let (mut run, neighbour) = (Run::started(plan)?, shards as u64);
        run.pay(0, neighbour)?;
        run.await_cue(Cue::Anchor, &Committee::Main.members())?;
        run.run_for(millis(100))?;
        for _ in 0..3 {
            assert_eq!(run.pay(0, neighbour)?.place.height, self.primers().next());
        }
        Ok(run)
    }

    /// How many blocks are final on a [primed](Self::primed) ledger.
    fn primers(self) -> Height {
        Height(self.pick(0, 1))
    }
}

fn committee(number: u64) -> Committee {
    Committee::Shard(shard(number))
}

fn ticket(recorded: Recorded) -> Ticket {
    let Record::Sent(_, ticket) = recorded.record else { panic!("{recorded:?} sent nothing") };
    ticket
}

fn refusal(response: &Response) -> Option<Refusal> {
    match response {
        Some(Err(Failure::Refused(refusal))) => Some(*refusal),
        _ => None,
    }
}

impl Run {
    /// A ledger in which every member is healthy and every committee has a leader.
    fn started(plan: Plan) -> Check<Self> {
        let mut run = Self::new(plan, false);
        run.calm()?;
        let shards = run.world.shards().into_iter().map(Committee::Shard);
        for committee in shards.chain([Committee::Main]) {
            run.leader(committee)?;
        }
        run.run_for(millis(500))?;
        Ok(run)
    }

    fn finish(mut self) -> Check {
        self.calm()?;
        self.audit()
    }

    /// Waits for one, if there is none.
    fn leader(&mut self, committee: Committee) -> Check<NodeId> {
        self.wait_for(|run| run.world.leader(committee).is_none().then(|| "no leader".into()))?;
        Ok(self.world.leader(committee).expect("it was waited for"))
    }

    fn leader_and_followers(&mut self, committee: Committee) -> Check<(NodeId, [NodeId; 4])> {
        let leader = self.leader(committee)?;
        let followers: Vec<_> =
            committee.members().into_iter().filter(|&it| it != leader).collect();
        Ok((leader, followers.try_into().expect("there are five members")))
    }

    /// Offers `node` a payment of one unit. Whatever it says, a client then sees the payment through.
    fn offer(&mut self, node: NodeId, payer: u64, payee: u64) -> Check<Response> {
        let payment = self.clients.wallets.pay(account(payer), account(payee), 1);
        let response = self.call(node, Request::Submit(payment.1.clone()))?;
        self.clients.submit(self.world.now, payment);
        Ok(response)
    }

    /// A payment that the leader must acknowledge.
    fn pay(&mut self, payer: u64, payee: u64) -> Check<Recorded> {
        let leader = self.leader(Committee::Shard(self.clients.wallets.home(account(payer))))?;
        match self.offer(leader, payer, payee)? {
            Some(Ok(Reply::Orders(answers))) if let [Answer::Recorded(it)] = answers[..] => Ok(it),
            other => panic!("the payment is not acknowledged: {other:?}"),
        }
    }

    fn has_arrived(&mut self, ticket: Ticket) -> Check<bool> {
        let leader = self.leader(Committee::Shard(ticket.destination))?;
        Ok(matches!(self.insist(leader, Request::Delivery(ticket))?, Reply::Record(Some(_))))
    }

    /// Runs until the receipt has arrived, and tells how long that took.
    fn await_arrival(&mut self, ticket: Ticket) -> Check<Duration> {
        let start = self.world.now;
        while !self.has_arrived(ticket)? {
            assert!(self.world.now < start + PATIENCE, "{ticket} never arrives");
            self.run_for(millis(20))?;
        }
        Ok(self.world.now - start)
    }

    /// Runs until the very instant at which one of `nodes` gives `cue`.
    fn await_cue(&mut self, cue: Cue, nodes: &[NodeId]) -> Check<NodeId> {
        let is_it = |notice: &Notice| match notice {
            Notice::Cue(it, by) => *it == cue && nodes.contains(by),
            Notice::Response(..) => false,
        };
        match self.run_until(self.world.now + PATIENCE, is_it)? {
            Some(Notice::Cue(_, node)) => Ok(node),
            _ => panic!("none of {nodes:?} gets to {cue:?}"),
        }
    }

    fn cut_power(&mut self, nodes: &[NodeId]) -> Check {
        nodes.iter().try_for_each(|&node| self.world.stop(node, Stop::PowerLoss))
    }

    fn restart_empty(&mut self, node: NodeId) -> Check {
        self.world.stop(node, Stop::Crash)?;
        let machine = self.world.machine(node);
        machine.disk = Default::default();
        machine.soundness = Soundness::Recovering;
        self.world.start(node)
    }

    /// A counter's sum over every process so far.
    fn count(&self, counter: Counter) -> u64 {
        let running = self.world.nodes().into_iter().filter_map(|node| self.world.status(node));
        let ended = self.world.paths.get(counter.into());
        running.map(|status| status.counters.get(counter)).sum::<u64>() + ended
    }

    /// How often the simulator has seen `path` taken.
    fn seen(&self, path: Path) -> u64 {
        self.world.paths.get(path)
    }
}
