//! Storms that outlast a key window of an hour, while members prune, buckets move and clocks are wrong.
//!
//! No feed is whole by the end. So each answer is judged as it comes, by what its caller was told
//! before, and the balances must then be those that the answers add up to. So must the events.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{
    AccountId, Amount, Key, MAJORITY, OrderId, Place, SEATS, ScopedKey, ShardId, Timestamp,
    testing::{Setup, shard},
};
use kedge_service::{Counter, Fact, Query, Refusal, Reply, Request, Sections};
use kedge_teller::{
    Answer, Call, Capture, Failure, HoldId, Payment, Payout, Status, Task, TransferId, WaitFor,
};

use super::{Due, PAYERS, TELLERS, Wish, payers};
use crate::{
    agenda::{Time, millis, seconds},
    nemesis::Fault,
    oracle::{Check, broken, require},
    plan::Plan,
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
    /// This amount, for longer than the story.
    Hold(u64),
    /// One of the two that this hold has.
    Capture(OrderId),
    Cancel,
    Read,
}

/// A key's newest use.
#[derive(Clone, Copy, Debug)]
struct Use {
    deed: Deed,
    id: TransferId,
    /// The hold that it made.
    made: Option<OrderId>,
    /// Whether it was to capture a hold that had ended.
    is_declined: bool,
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
    /// Whether callers also place holds, and the events are read.
    is_rich: bool,
    /// The payer of each live hold.
    holds: BTreeMap<OrderId, AccountId>,
    /// How often each key has moved money by the answers, less how often by the events.
    unseen: BTreeMap<ScopedKey, i32>,
    cursors: BTreeMap<ShardId, Place>,
}

impl Story {
    fn begin(seed: u64, is_rich: bool) -> Check<Self> {
        use Fault::{Crash, EmptyDisk, Isolation, LostIndex, OldDisk, Pause, PowerLoss, Split};
        let faults = vec![Crash, PowerLoss, Pause, Isolation, Split, OldDisk, EmptyDisk, LostIndex];
        let mut plan = Plan { keepers: 0, faults, fault_gap: millis(1500), ..Plan::quiet(2) };
        plan.setup = Setup { seed, ..Setup::new(2, [1 << 20; 8]) };
        plan.load.read_gap = millis(200);
        (plan.settings.block.key_window_hours, plan.settings.block.interval_ms) = (1, 1000);
        (plan.settings.disk.retention_blocks, plan.settings.disk.checkpoint_log_bytes) =
            (3, 20_000);
        let mut run = Run::new(plan, false);
        run.calm()?;
        run.open_tellers_accounts(8)?;
        (0..TELLERS).for_each(|_| run.tellers.start(&run.world));
        let (keys, uses, balances, holds, unseen, cursors) = Default::default();
        let mut story = Self {
            run,
            keys,
            uses,
            balances,
            late_replays: 0,
            lapses: 0,
            is_rich,
            holds,
            unseen,
            cursors,
        };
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
        self.call_until(began + ROUND)?;
        self.read_events()
    }

    /// Reads on in each shard's events, at any member that has them.
    fn read_events(&mut self) -> Check {
        for shard in self.run.world.shards().into_iter().filter(|_| self.is_rich) {
            let members = Committee::Shard(shard).members();
            let first = Place { height: kedge_ledger::Height(1), index: 0 };
            let (cursor, mut refusals) = (self.cursors.entry(shard).or_insert(first), 0);
            while refusals < 2 * SEATS {
                let member = self.run.dice.pick(&members);
                let sections =
                    match self.run.call(member, Request::Query(Query::Events(*cursor)))? {
                        Some(Ok(Reply::Events(Sections(sections)))) => sections,
                        // Blocks from before the first key are pruned at once.
                        Some(Err(kedge_service::Failure::Refused(Refusal::Pruned(kept))))
                            if *cursor == first =>
                        {
                            *cursor = kept.place;
                            continue;
                        }
                        _ => Vec::new(),
                    };
                refusals = if sections.is_empty() { refusals + 1 } else { 0 };
                for section in sections {
                    require!(section.start == *cursor, "events", "shard {shard} skips {cursor}");
                    *cursor = section.next;
                    for entry in section.entries {
                        if let (Fact::Paid(_) | Fact::Sent(_) | Fact::Held(_), Some(cause)) =
                            (entry.fact, entry.cause)
                            && self.uses.contains_key(&cause.key)
                        {
                            *self.unseen.entry(cause.key).or_default() -= 1;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Makes some new keys into holds and captures, and has callers send those again.
    fn enrich(&mut self, id: ScopedKey, deed: Deed) -> Deed {
        let live = self.holds.iter().find(|(_, payer)| **payer == id.scope);
        match (self.uses.get(&id).map(|it| it.deed), deed) {
            _ if !self.is_rich => deed,
            (None, _) if self.run.dice.percent(15) => Deed::Hold(2),
            (None, _) if self.run.dice.percent(15) => live.map_or(deed, |it| Deed::Capture(*it.0)),
            (Some(last @ (Deed::Hold(_) | Deed::Capture(_))), Deed::Pay(1)) => last,
            _ => deed,
        }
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
            let deed = self.enrich(id, deed);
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
        let clashes = |it: Use| {
            it.deed != deed && it.deed != Deed::Cancel && !matches!(deed, Deed::Cancel | Deed::Read)
        };
        let has_ended = matches!(deed, Deed::Capture(hold) if !self.holds.contains_key(&hold));
        let made_by = |told: &kedge_teller::Transfer| Some(told.content.as_ref()?.held()?.id);
        let is_true = match answer {
            Answer::Failed(Failure::KeyReused) => last.is_some_and(clashes),
            // One shard can prune a lapsed key's credit while another still has the key.
            Answer::Failed(Failure::NotFound | Failure::Refused(Refusal::NotKept)) => {
                deed == Deed::Read && !is_binding
            }
            // A key's cancellations, holds and declines all have one id, so that does not tell a new one.
            Answer::Transfer(told)
                if let Some(last) = last.filter(|it| {
                    (it.id, it.made, it.is_declined)
                        == (told.id, made_by(told), is_declined(told.status))
                }) && (told.replayed || deed == Deed::Read) =>
            {
                self.late_replays += u32::from(is_binding && age > Some(WINDOW * 5 / 6));
                !clashes(last) && (last.is_declined || has_status_of(last.deed, told.status))
            }
            Answer::Transfer(told) => {
                self.lapses += u32::from(last.is_some());
                let made = made_by(told);
                self.uses
                    .insert(id, Use { deed, id: told.id, made, is_declined: has_ended, sent_at });
                if has_ended {
                    !is_binding && is_declined(told.status)
                } else {
                    self.book(id, deed, made);
                    !is_binding && has_status_of(deed, told.status)
                }
            }
            _ => false,
        };
        require!(is_true, "keys", "{deed:?} of {id} gets {answer:?}, {age:?} after {last:?}");
        Ok(())
    }

    fn book(&mut self, id: ScopedKey, deed: Deed, made: Option<OrderId>) {
        let (taken, released, paid) = match deed {
            Deed::Pay(amount) => (amount, 0, amount),
            Deed::Hold(amount) => (amount, 0, 0),
            Deed::Capture(hold) => {
                self.holds.remove(&hold);
                (1, 2, 1)
            }
            Deed::Cancel | Deed::Read => return,
        };
        self.holds.extend(made.map(|hold| (hold, id.scope)));
        self.balances.entry(id.scope).and_modify(|it| *it = *it + released - taken);
        self.balances.entry(payee_of(id.scope)).and_modify(|it| *it += paid);
        *self.unseen.entry(id).or_default() += 1;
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
    let (ScopedKey { scope: from, key }, (currency, deadline, metadata, reference)) =
        (id, Default::default());
    let payout = |amount| Payout { to: payee_of(from), amount: Amount(amount), reference };
    let task = match deed {
        Deed::Cancel => Ok(Task::cancel(id)),
        Deed::Read => Ok(Task::read_key(id, false)),
        Deed::Pay(amount) => {
            Task::pay(Payment { from, key, currency, legs: [payout(amount)], deadline, metadata })
        }
        Deed::Hold(amount) => Task::hold(
            payout(amount).paid_by(from, currency),
            (Timestamp(1 << 62), WINDOW),
            key.into(),
        ),
        Deed::Capture(hold) => {
            let capture = Capture::Payee { amount: Some(Amount(1)), reference };
            Task::capture(HoldId { payer: from, hold }, capture, key.into())
        }
    };
    task.expect("it is valid")
}

fn is_declined(status: Status) -> bool {
    matches!(status, Status::Declined { .. })
}

fn has_status_of(deed: Deed, status: Status) -> bool {
    match deed {
        Deed::Hold(_) => status == Status::Done,
        Deed::Pay(_) | Deed::Capture(_) => matches!(status, Status::InFlight | Status::Credited),
        Deed::Cancel => status == Status::Cancelled,
        Deed::Read => false,
    }
}

pub(crate) fn outlast_the_window(seed: u64, is_rich: bool) -> Check {
    let mut story = Story::begin(seed, is_rich)?;
    (0..ROUNDS).try_for_each(|round| story.play_round(round))?;
    story.run.run_for(PATIENCE)?;
    assert_eq!(story.read_balances()?, story.balances, "the answers do not add up");
    if is_rich {
        story.read_events()?;
        let odd = Vec::from_iter(story.unseen.iter().filter(|it| *it.1 != 0));
        assert!(odd.is_empty(), "the events differ from the answers: {odd:?}");
    }

    let Story { mut run, late_replays, lapses, .. } = story;
    assert!(late_replays > 50 && lapses > 50, "{late_replays} late replays, {lapses} lapses");
    for node in run.world.shards().into_iter().flat_map(|it| Committee::Shard(it).members()) {
        let status = run.world.status(node).expect("it is up");
        assert!(status.counters.get(Counter::BlocksPruned) > 0, "{node} has pruned nothing");
    }
    run.audit_the_present()
}
