//! Stateless backends. Several send the same key at once, or much later, to any teller, and each goes
//! on until it has a definite answer. Some cancel the key, misuse it, or only ask about it.

use std::collections::BTreeMap;

use kedge_ledger::{
    AccountId, Amount, Currency, Height, Key, Reference, ScopedKey, Timestamp, testing::account,
};
use kedge_teller::{Answer, Call, Failure, LegStatus, Payment, Payout, Task, Transfer, WaitFor};

use super::payers;
use crate::{
    agenda::Time,
    dice::Dice,
    oracle::{Check, broken, require},
    world::World,
};

/// Callers bring no new key while this many attempts have yet to end.
const MAX_UNFINISHED: usize = 60;

/// One caller's wish about one key.
#[derive(Clone, Debug)]
pub(super) struct Attempt {
    id: ScopedKey,
    wish: Wish,
    /// Whether some caller had been told the key's outcome when this one last called.
    was_told: bool,
    /// The legs that some caller had by then been told were no longer in flight.
    ended_legs: Vec<usize>,
    /// What it last waited for.
    wait_for: WaitFor,
}

impl Attempt {
    fn new(id: ScopedKey, wish: Wish) -> Self {
        Self { id, wish, was_told: false, ended_legs: Vec::new(), wait_for: WaitFor::Acknowledged }
    }

    /// Whether `transfer` has a leg in flight that had ended before this attempt began.
    fn goes_back_in(&self, transfer: &Transfer) -> bool {
        self.ended_legs.iter().any(|&leg| transfer.legs.get(leg) == Some(&LegStatus::InFlight))
    }

    /// Whether `transfer` has come as far as this attempt asked. Reads do not wait.
    fn is_satisfied_by(&self, transfer: &Transfer) -> bool {
        let is_credited = !transfer.legs.contains(&LegStatus::InFlight);
        match (self.wish, self.wait_for) {
            (Wish::Read, _) | (_, WaitFor::Acknowledged) => true,
            (_, WaitFor::Final) => transfer.is_final,
            (_, WaitFor::Credited) => is_credited,
            (_, WaitFor::Settled) => transfer.is_final && is_credited,
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Wish {
    /// With the content at this position.
    Pay(usize),
    Cancel,
    /// A cancellation that waits for whatever outcome the key has to be settled.
    Settle,
    Read,
    /// A payment that can leave no record, and must be refused in this way.
    Void(Failure),
}

/// All that callers have done with one key, and been told of it.
#[derive(Debug, Default)]
pub(super) struct Story {
    pub(super) contents: Vec<Payment<Vec<Payout>>>,
    pub(super) outcomes: Vec<Told>,
    /// The contents for which the key was called reused.
    pub(super) reused: Vec<usize>,
    /// Whether any write ended without word that it had no effect.
    pub(super) may_be_used: bool,
}

/// An outcome, as one caller was told it.
#[derive(Debug)]
pub(super) struct Told {
    pub(super) transfer: Transfer,
    /// The content that the caller sent, if it sent one.
    pub(super) sent: Option<usize>,
    /// How far each shard was anchored at that moment.
    pub(super) anchored: Vec<Height>,
}

pub(super) struct Callers {
    pub(super) payees: Vec<AccountId>,
    pub(super) stories: BTreeMap<ScopedKey, Story>,
    /// Whether a shard is being rebuilt, so that only what is called final must be true.
    pub(super) may_lose: bool,
    unfinished: usize,
    dice: Dice,
}

impl Callers {
    pub(super) fn new(dice: Dice) -> Self {
        Self { payees: Vec::new(), stories: BTreeMap::new(), may_lose: false, unfinished: 0, dice }
    }

    /// Thinks of a new key, and gives what will be tried with it, and when.
    pub(super) fn begin(&mut self, world: &World) -> Vec<(Time, Attempt)> {
        if self.unfinished >= MAX_UNFINISHED {
            return Vec::new();
        }
        // Each payer counts from 0, so the same key is in use in every scope.
        let scope = self.dice.pick(&Vec::from_iter(payers()));
        let count = self.stories.keys().filter(|id| id.scope == scope).count();
        let id = ScopedKey { scope, key: Key::of(&count.to_le_bytes()) };
        let first = self.content(world, id);
        // Most misuses differ in a single field, so that the digest must cover each.
        let unlike = Payment { metadata: b"other".into(), ..self.content(world, id) };
        let dearer = |leg: &Payout| Payout { amount: Amount(leg.amount.0 + 1), ..*leg };
        let other = match self.stories.len() % 4 {
            0 => Payment { legs: first.legs.iter().map(dearer).collect(), ..first.clone() },
            1 => Payment { deadline: Some(Timestamp(u64::MAX)), ..first.clone() },
            2 => Payment { metadata: unlike.metadata, ..first.clone() },
            _ => unlike,
        };
        self.stories.insert(id, Story { contents: vec![first, other], ..Story::default() });

        let more =
            [Wish::Pay(0), Wish::Pay(0), Wish::Pay(0), Wish::Pay(1), Wish::Cancel, Wish::Read];
        let mut attempts = vec![(world.now, Attempt::new(id, Wish::Pay(0)))];
        for _ in 0..self.dice.within(0..4) {
            let (wish, most_ms) = (self.dice.pick(&more), self.dice.pick(&[1, 20, 500, 6000]));
            attempts.push((world.now + self.dice.millis(0..most_ms), Attempt::new(id, wish)));
        }
        self.unfinished += attempts.len();
        attempts
    }

    pub(super) fn last_attempts(&mut self) -> Vec<Attempt> {
        self.unfinished += self.stories.len();
        self.stories.keys().map(|&id| Attempt::new(id, Wish::Settle)).collect()
    }

    /// Payments from an account that is somebody else's, and from one that does not exist.
    pub(super) fn void_attempts(&mut self, world: &World) -> [Attempt; 2] {
        let (foreign, missing) = (account(0), account(1 << 38));
        [(foreign, Failure::NotOwner(foreign)), (missing, Failure::NoSuchAccount(missing))].map(
            |(scope, failure)| {
                let id = ScopedKey { scope, key: Key::of(b"void") };
                let to = payers().next().expect("there are payers");
                let legs = vec![Payout { to, amount: Amount(1), reference: reference_of(id) }];
                let contents = vec![Payment { legs, deadline: None, ..self.content(world, id) }];
                self.stories.insert(id, Story { contents, ..Story::default() });
                self.unfinished += 1;
                Attempt::new(id, Wish::Void(failure))
            },
        )
    }

    pub(super) fn call(&mut self, attempt: &mut Attempt) -> Call {
        let story = &self.stories[&attempt.id];
        attempt.was_told = !story.outcomes.is_empty();
        let legs = story.outcomes.iter().flat_map(|told| told.transfer.legs.iter().enumerate());
        attempt.ended_legs =
            legs.filter(|it| *it.1 != LegStatus::InFlight).map(|it| it.0).collect();
        let task = match attempt.wish {
            Wish::Pay(content) => Task::pay(story.contents[content].clone()).expect("it is valid"),
            Wish::Void(_) => Task::pay(story.contents[0].clone()).expect("it is valid"),
            Wish::Cancel | Wish::Settle => Task::cancel(attempt.id),
            Wish::Read => Task::read_key(attempt.id, self.dice.percent(50)),
        };
        let waits = [WaitFor::Acknowledged, WaitFor::Final, WaitFor::Credited, WaitFor::Settled];
        let most_ms = self.dice.pick(&[30, 2000, 10_000, 10_000]);
        let wait_for =
            if let Wish::Settle = attempt.wish { WaitFor::Settled } else { self.dice.pick(&waits) };
        attempt.wait_for = wait_for;
        Call { tasks: vec![task], wait_for, timeout: self.dice.millis(1..most_ms) }
    }

    /// Notes an answer, and gives whether it is a definite one.
    pub(super) fn hear(&mut self, world: &World, attempt: &Attempt, answer: Answer) -> Check<bool> {
        let story = self.stories.get_mut(&attempt.id).expect("each key has its story");
        let sent = if let Wish::Pay(content) = attempt.wish { Some(content) } else { None };
        let is_definite = match &answer {
            Answer::Failed(failure) => !failure.is_transient(),
            answer => matches!(answer, Answer::Transfer(_)),
        };
        match (answer, attempt.wish) {
            (Answer::Transfer(it), _) if !attempt.is_satisfied_by(&it) => {
                broken!("keys", "{attempt:?} is answered too soon, with {it:?}")
            }
            (Answer::Transfer(it), Wish::Read) if !self.may_lose && attempt.goes_back_in(&it) => {
                broken!("P7", "{attempt:?} reads {it:?}, after {story:?}")
            }
            (Answer::Transfer(it) | Answer::Unfinished(it), wish) => {
                story.may_be_used |= !matches!(wish, Wish::Read);
                let anchored =
                    world.shards().into_iter().map(|shard| world.oracle.anchored_height(shard));
                if it.is_final || !self.may_lose {
                    story.outcomes.push(Told { transfer: it, sent, anchored: anchored.collect() });
                }
            }
            (Answer::Failed(Failure::Unknown), _) => story.may_be_used = true,
            (Answer::Failed(Failure::KeyReused), Wish::Pay(_)) if self.may_lose => {}
            (Answer::Failed(Failure::NotFound), Wish::Read) if self.may_lose => {}
            (Answer::Failed(Failure::KeyReused), Wish::Pay(content)) => story.reused.push(content),
            (Answer::Failed(Failure::NotFound), Wish::Read) => {
                require!(!attempt.was_told, "P7", "{attempt:?} is not found, after {story:?}");
            }
            (Answer::Failed(Failure::NoSuchPayee(_)), Wish::Pay(_)) => {}
            (Answer::Failed(failure), Wish::Void(due)) if failure == due => {}
            (answer, _) if is_definite => broken!("keys", "{attempt:?} gets {answer:?}"),
            _ => {}
        }
        self.unfinished -= usize::from(is_definite);
        Ok(is_definite)
    }

    /// The attempt's teller has crashed.
    pub(super) fn note_doubt(&mut self, attempt: &Attempt) {
        self.stories.entry(attempt.id).or_default().may_be_used |=
            !matches!(attempt.wish, Wish::Read);
    }

    fn content(&mut self, world: &World, id: ScopedKey) -> Payment<Vec<Payout>> {
        let payees = self.payees.iter().copied().chain(payers());
        let payees = Vec::from_iter(payees.filter(|&payee| payee != id.scope));
        let (count, dice) = (self.dice.pick(&[1, 1, 1, 2, 3]), &mut self.dice);
        let mut payout = |_| Payout {
            to: dice.pick(&payees),
            amount: Amount(dice.pick(&[1, 1, 1, 1, 1, 2, 2, 3, 3, 1 << 60])),
            reference: reference_of(id),
        };
        let legs = (0..count).map(&mut payout).collect();
        let clock = &world.machines.values().next().expect("there are nodes").clock;
        let soon = Timestamp(clock.read(world.now).wall.0 + dice.within(0..500_000));
        let deadline = dice.percent(15).then_some(soon);
        let (currency, metadata) = (Currency::FIRST, vec![7; dice.index(3)]);
        Payment { from: id.scope, key: id.key, currency, legs, deadline, metadata }
    }
}

/// Marks a key's legs, so that they can be counted without the records of keys.
pub(super) fn reference_of(id: ScopedKey) -> Reference {
    Reference((u128::from_le_bytes(id.key.0) ^ u128::from(id.scope.get())).to_le_bytes())
}
