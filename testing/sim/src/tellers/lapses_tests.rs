//! Storms that outlast a key window of an hour, while members prune, buckets move and clocks are wrong.
//!
//! No feed is whole by the end. So each answer is judged as it comes, by what its caller was told
//! before, and the balances must then be those that the answers add up to.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{
    AccountId, Amount, Key, MAJORITY, SEATS, ScopedKey,
    testing::{Setup, shard},
};
use kedge_service::{Counter, Refusal};
use kedge_teller::{Answer, Call, Failure, Payment, Payout, Status, Task, TransferId, WaitFor};

use super::{Due, PAYERS, TELLERS, Wish, payers};
use crate::{
    agenda::{Time, millis, seconds},
    nemesis::Fault,
    oracle::{Check, broken, require},
    plan::{Growth, Plan},
    run::{PATIENCE, Run},
    world::{Committee, Stop},
};

const WINDOW: Duration = Duration::from_hours(1);
/// Each begins with a storm.
const ROUND: Duration = Duration::from_mins(5);
const ROUNDS: u32 = 30;
const STORM: Duration = seconds(12);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    /// This amount.
    Pay(u64),
    Cancel,
    Read,
}

/// A key's newest use.
#[derive(Clone, Copy, Debug)]
struct Use {
    deed: Deed,
    id: TransferId,
    /// When its caller began.
    sent_at: Time,
}

struct Story {
    run: Run,
    keys: Vec<ScopedKey>,
    uses: BTreeMap<ScopedKey, Use>,
    balances: BTreeMap<AccountId, u64>,
    /// How many keys were honoured in the last sixth of their window, and how many were used again.
    late_replays: u32,
    lapses: u32,
}

impl Story {
    fn begin(seed: u64) -> Check<Self> {
        use Fault::{Crash, EmptyDisk, Isolation, LostIndex, OldDisk, Pause, PowerLoss, Split};
        let faults = vec![Crash, PowerLoss, Pause, Isolation, Split, OldDisk, EmptyDisk, LostIndex];
        let mut plan = Plan { keepers: 0, faults, fault_gap: millis(1500), ..Plan::quiet(2) };
        plan.setup = Setup { seed, ..Setup::new(2, [1 << 20; 8]) };
        plan.load.read_gap = millis(200);
        (plan.settings.block.key_window_hours, plan.settings.block.interval_ms) = (1, 1000);
        (plan.settings.disk.retention_blocks, plan.settings.disk.checkpoint_log_bytes) =
            (3, 20_000);
        let mut run = Run::new(plan, false);
        run.operator.begin(run.world.now, Growth::Level);
        run.calm()?;
        run.open_tellers_accounts(8)?;
        (0..TELLERS).for_each(|_| run.tellers.start(&run.world));
        let (keys, uses, balances) = Default::default();
        let mut story = Self { run, keys, uses, balances, late_replays: 0, lapses: 0 };
        story.balances = story.read_balances()?;
        Ok(story)
    }

    fn play_round(&mut self, round: u32) -> Check {
        let began = self.run.world.now;
        self.set_clocks_wrong();
        self.move_buckets(round);
        self.run.nemesis.begin(began);
        self.call_until(began + STORM)?;
        self.run.calm()?;
        // From then on the count of blocks is too low for the keys so far, and the clocks decide.
        if round == ROUNDS / 5 {
            self.run.world.settings.block.interval_ms *= 4;
            for node in self.run.world.nodes() {
                self.run.world.stop(node, Stop::Crash)?;
                self.run.world.start(node)?;
                self.run.calm()?;
            }
        }
        self.call_until(began + ROUND)
    }

    /// The same two seats of each shard get any time within fifty years.
    fn set_clocks_wrong(&mut self) {
        let Run { world, dice, .. } = &mut self.run;
        for shard in world.shards() {
            for &node in &Committee::Shard(shard).members()[..SEATS - MAJORITY] {
                world.machine(node).clock.set_wall(dice);
            }
        }
    }

    /// One payer moves once and one twice, so that their moves are pruned. The others go on moving.
    fn move_buckets(&mut self, round: u32) {
        let Run { world, clients, dice, .. } = &mut self.run;
        let moves: [bool; PAYERS as usize] =
            [round == 1, matches!(round, 1 | 3), dice.percent(20), dice.percent(70)];
        for (payer, _) in payers().zip(moves).filter(|it| it.1) {
            let other = shard(1 - clients.home_of(payer.bucket()).shard.get());
            clients.move_buckets(world, &[payer.bucket()], other);
        }
    }

    fn call_until(&mut self, end: Time) -> Check {
        while self.run.world.now < end {
            let dice = &mut self.run.dice;
            let (id, deed) = if self.keys.is_empty() || dice.percent(60) {
                let scope = dice.pick(&Vec::from_iter(payers()));
                let id = ScopedKey { scope, key: Key::of(&self.keys.len().to_le_bytes()) };
                self.keys.push(id);
                (id, Deed::Pay(1))
            } else {
                let deeds = [Deed::Pay(1), Deed::Pay(1), Deed::Pay(2), Deed::Cancel, Deed::Read];
                (dice.pick(&self.keys), dice.pick(&deeds))
            };
            let (sent_at, rest) = (self.run.world.now, dice.millis(0..1500));
            let answer = self.insist(&task(id, deed), WaitFor::Acknowledged, end)?;
            self.judge(id, deed, sent_at, &answer)?;
            self.run.run_for(rest)?;
        }
        Ok(())
    }

    /// Sends `task` to any teller until the answer is definite. Faults end at `calm_at`.
    fn insist(&mut self, task: &Task, wait_for: WaitFor, calm_at: Time) -> Check<Answer> {
        let run = &mut self.run;
        let end = calm_at.min(run.world.now + STORM) + PATIENCE;
        loop {
            let call = Call { tasks: vec![task.clone()], wait_for, timeout: seconds(3) };
            run.tellers.agenda.add(run.world.now, Due::Call(Wish::Chore(call)));
            run.wait_for(|run| run.tellers.chore.is_none().then(|| "no answer comes".into()))?;
            match run.tellers.chore.take().expect("it has come") {
                Answer::Failed(why) if why.is_transient() => {
                    require!(run.world.now < end, "liveness", "{task:?} still gets {why:?}");
                }
                answer => return Ok(answer),
            }
            if run.world.now >= calm_at {
                run.nemesis.relent(&mut run.world)?;
            }
        }
    }

    fn judge(&mut self, id: ScopedKey, deed: Deed, sent_at: Time, answer: &Answer) -> Check {
        let last = self.uses.get(&id).copied();
        let age = last.map(|it| self.run.world.now - it.sent_at);
        let is_binding = age.is_some_and(|age| age <= WINDOW);
        let clashes = |it: Use| matches!((it.deed, deed), (Deed::Pay(a), Deed::Pay(b)) if a != b);
        let is_true = match answer {
            Answer::Failed(Failure::KeyReused) => last.is_some_and(clashes),
            // One shard can prune a lapsed key's credit while another still has the key.
            Answer::Failed(Failure::NotFound | Failure::Refused(Refusal::NotKept)) => {
                deed == Deed::Read && !is_binding
            }
            // A key's cancellations all have one id, so only `replayed` tells a new one.
            Answer::Transfer(told)
                if let Some(last) = last.filter(|it| it.id == told.id)
                    && (told.replayed || deed == Deed::Read) =>
            {
                self.late_replays += u32::from(is_binding && age > Some(WINDOW * 5 / 6));
                !clashes(last) && has_status_of(last.deed, told.status)
            }
            Answer::Transfer(told) => {
                self.lapses += u32::from(last.is_some());
                self.uses.insert(id, Use { deed, id: told.id, sent_at });
                if let Deed::Pay(amount) = deed {
                    self.balances.entry(id.scope).and_modify(|it| *it -= amount);
                    self.balances.entry(payee_of(id.scope)).and_modify(|it| *it += amount);
                }
                !is_binding && has_status_of(deed, told.status)
            }
            _ => false,
        };
        require!(is_true, "keys", "{deed:?} of {id} gets {answer:?}, {age:?} after {last:?}");
        Ok(())
    }

    fn read_balances(&mut self) -> Check<BTreeMap<AccountId, u64>> {
        let read = |payer| match self.insist(
            &Task::read_account(payer),
            WaitFor::Settled,
            self.run.world.now,
        )? {
            Answer::Account(holder) => Ok((payer, holder.account.balance.0)),
            other => broken!("keys", "account {payer} reads as {other:?}"),
        };
        payers().map(read).collect()
    }
}

/// The money goes round in a ring.
fn payee_of(payer: AccountId) -> AccountId {
    payers().find(|&it| it > payer).or(payers().next()).expect("there are payers")
}

fn task(id: ScopedKey, deed: Deed) -> Task {
    let Deed::Pay(amount) = deed else {
        return if deed == Deed::Cancel { Task::cancel(id) } else { Task::read_key(id, false) };
    };
    let (currency, deadline, metadata, reference) = Default::default();
    let legs = [Payout { to: payee_of(id.scope), amount: Amount(amount), reference }];
    let payment = Payment { from: id.scope, key: id.key, currency, legs, deadline, metadata };
    Task::pay(payment).expect("it is valid")
}

fn has_status_of(deed: Deed, status: Status) -> bool {
    match deed {
        Deed::Pay(_) => matches!(status, Status::InFlight | Status::Credited),
        Deed::Cancel => status == Status::Cancelled,
        Deed::Read => false,
    }
}

fn outlast_the_window(seed: u64) -> Check {
    let mut story = Story::begin(seed)?;
    (0..ROUNDS).try_for_each(|round| story.play_round(round))?;
    story.run.run_for(PATIENCE)?;
    assert_eq!(story.read_balances()?, story.balances, "the answers do not add up");

    let Story { mut run, late_replays, lapses, .. } = story;
    assert!(late_replays > 50 && lapses > 50, "{late_replays} late replays, {lapses} lapses");
    for node in run.world.shards().into_iter().flat_map(|it| Committee::Shard(it).members()) {
        let status = run.world.status(node).expect("it is up");
        assert!(status.counters.get(Counter::BlocksPruned) > 0, "{node} has pruned nothing");
    }
    run.audit_the_present()
}

#[test]
fn keys_hold_for_their_window_and_then_lapse_through_pruning_moves_and_wrong_clocks() -> Check {
    outlast_the_window(1)
}
