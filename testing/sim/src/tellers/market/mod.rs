//! A marketplace's backends, which hold, capture, refund, sweep, exchange, open and change accounts.
//!
//! Each **deal** is one key. Several backends send it, some with other content or to cancel it, and
//! each goes on until it has a definite answer. A hold or a payment that is made leads to further
//! deals, which race to end it or to refund it.

mod check;
mod deals;

use std::collections::BTreeMap;

use kedge_ledger::{AccountId, AccountName, ScopedKey, ShardId, Timestamp, TravellingEntry};
use kedge_service::Refusal;
use kedge_teller::{
    Answer, Call, Failure, HoldId, HoldReport, LegId, Status, Task, Transfer, TransferId, WaitFor,
};

pub(super) use self::deals::LANES;
use self::deals::Subject;
pub(crate) use self::deals::accounts;
use crate::{
    agenda::Time,
    dice::Dice,
    oracle::{Check, broken},
    world::World,
};

/// No new deal begins while this many errands have yet to end.
const MAX_UNFINISHED: usize = 40;

/// What one backend wants.
#[derive(Clone, Copy, Debug)]
pub(super) enum Errand {
    /// The deal with this key, with the content at this position.
    Write(ScopedKey, usize),
    /// The same, followed to its end.
    Settle(ScopedKey, usize),
    Cancel(ScopedKey),
    Read(ScopedKey),
    Open(AccountName),
    FindLeg(LegId),
    ReadHold(HoldId),
    ReleaseDue(ShardId),
}

/// All that backends have done with one key, and been told of it.
#[derive(Debug)]
struct Deal {
    subject: Subject,
    /// The second differs from the first.
    contents: [Task; 2],
    /// Each outcome, with the content that its caller sent, if any.
    told: Vec<(Option<usize>, Transfer)>,
    /// The contents that were told that the account is changed, and those whose key was called reused.
    changed: Vec<usize>,
    reused: Vec<usize>,
    has_sequel: bool,
    is_settled: bool,
    /// Whether a backend had been told its outcome before it was settled. Nothing may refuse it then.
    was_told: bool,
}

pub(super) struct Market {
    deals: BTreeMap<ScopedKey, Deal>,
    opened: Vec<(AccountName, AccountId)>,
    holds: Vec<(HoldId, HoldReport)>,
    /// How many of those were read while money could still be on its way.
    early_hold_reads: usize,
    refusals: Vec<Failure>,
    unfinished: usize,
    /// Errands that have yet to be put on the agenda.
    due: Vec<(Time, Errand)>,
    /// Whether its deals also have the ledger lend.
    has_debts: bool,
    dice: Dice,
}

impl Market {
    pub(super) fn new(dice: Dice, has_debts: bool) -> Self {
        let (deals, opened, holds, refusals, due) = Default::default();
        Self {
            deals,
            opened,
            holds,
            early_hold_reads: usize::MAX,
            refusals,
            unfinished: 0,
            due,
            has_debts,
            dice,
        }
    }

    pub(super) fn take_due(&mut self) -> Vec<(Time, Errand)> {
        self.unfinished += self.due.len();
        std::mem::take(&mut self.due)
    }

    /// Sends each content again, which also has every till evened up. Gives whether any deal was left.
    pub(super) fn settle_every_deal(&mut self, now: Time) -> bool {
        for (&id, deal) in &mut self.deals {
            if !std::mem::replace(&mut deal.is_settled, true) {
                deal.was_told = !deal.told.is_empty() || !deal.changed.is_empty();
                self.due.extend([0, 1].map(|content| (now, Errand::Settle(id, content))));
            }
        }
        !self.due.is_empty()
    }

    /// Reads each hold once more. Every receipt must have arrived.
    pub(super) fn read_every_hold(&mut self, now: Time) {
        self.early_hold_reads = self.holds.len();
        self.due.extend(self.holds.iter().map(|&(id, _)| (now, Errand::ReadHold(id))));
    }

    pub(super) fn call(&mut self, world: &World, errand: Errand) -> Call {
        let task = match errand {
            Errand::Write(id, content) | Errand::Settle(id, content) => {
                self.deals[&id].contents[content].clone()
            }
            Errand::Cancel(id) => Task::cancel(id),
            Errand::Read(id) => Task::read_key(id, self.dice.percent(50)),
            Errand::Open(name) => deals::open(name),
            Errand::FindLeg(leg) => Task::find_leg(leg),
            Errand::ReadHold(hold) => Task::read_hold(hold),
            Errand::ReleaseDue(shard) => Task::release_due(shard, wall_clock(world)),
        };
        let waits = [WaitFor::Acknowledged, WaitFor::Final, WaitFor::Credited, WaitFor::Settled];
        let wait_for =
            if let Errand::Settle(..) = errand { WaitFor::Settled } else { self.dice.pick(&waits) };
        let most_ms = self.dice.pick(&[30, 2000, 10_000, 10_000]);
        Call { tasks: vec![task], wait_for, timeout: self.dice.millis(1..most_ms) }
    }

    /// Notes an answer, and gives whether it is a definite one.
    pub(super) fn hear(&mut self, world: &World, errand: Errand, answer: Answer) -> Check<bool> {
        let is_definite = match answer {
            Answer::Failed(failure) => !failure.is_transient() && failure != Failure::NotCredited,
            Answer::Unfinished(_) => false,
            _ => true,
        };
        let (id, sent) = match errand {
            Errand::Write(id, content) | Errand::Settle(id, content) => (Some(id), Some(content)),
            Errand::Cancel(id) | Errand::Read(id) => (Some(id), None),
            _ => (None, None),
        };
        let deal = id.and_then(|id| self.deals.get_mut(&id));
        match (answer, errand, deal) {
            (Answer::Transfer(it) | Answer::Unfinished(it), _, Some(deal)) => {
                let is_made =
                    matches!(it.status, Status::Done | Status::Credited | Status::InFlight);
                let is_first = is_made && it.content.is_some() && !deal.has_sequel;
                deal.has_sequel |= is_first;
                deal.told.push((sent, it.clone()));
                if is_first {
                    self.follow_up(world, &it);
                }
            }
            (Answer::Changed { .. }, _, Some(deal)) => deal.changed.extend(sent),
            (Answer::Failed(Failure::KeyReused), _, Some(deal)) => deal.reused.extend(sent),
            (Answer::Changed { holder, .. }, Errand::Open(name), _) => {
                self.opened.push((name, holder.id));
            }
            (Answer::Leg(leg), ..) => self.race_to_refund(world, *leg),
            (Answer::Hold(report), Errand::ReadHold(id), _) => self.holds.push((id, *report)),
            (Answer::Holds(_), Errand::ReleaseDue(_), _) => {}
            (Answer::Failed(Failure::NotFound), Errand::Read(_), _) => {}
            (Answer::Failed(failure), _, Some(deal)) if is_definite && deal.was_told => {
                broken!("keys", "{errand:?} is refused with {failure:?}, after {deal:?}")
            }
            (Answer::Failed(Failure::Refused(Refusal::TooLarge)), _, Some(deal))
                if deal.subject == Subject::Entry && has_small_bundles(world) => {}
            // No account has both a debt and a line that another account funds.
            (Answer::Failed(Failure::FundedLine(_)), ..) if self.has_debts => {}
            (Answer::Failed(Failure::NotAllowed(_)), _, Some(deal))
                if self.has_debts && deal.subject == Subject::Update => {}
            (Answer::Failed(failure), ..) if is_fair(failure) => self.refusals.push(failure),
            (answer, ..) if is_definite => broken!("keys", "{errand:?} gets {answer:?}"),
            _ => {}
        }
        self.unfinished -= usize::from(is_definite);
        Ok(is_definite)
    }

    fn follow_up(&mut self, world: &World, made: &Transfer) {
        if let Some(hold) = made.content.as_ref().and_then(|content| content.held()) {
            return self.race_to_end(world, hold);
        }
        if let (TransferId::Nonce(transfer), true) = (made.id, self.dice.percent(70)) {
            let position = Some(self.dice.index(made.legs.len()) as u8);
            self.due
                .push((world.now, Errand::FindLeg(LegId { transfer: transfer.into(), position })));
        }
    }
}

/// Whether the deals give cause for this refusal.
fn is_fair(failure: Failure) -> bool {
    use Failure::{CannotFund, ExceedsHold, ExceedsRefundable, NoSuchPayee, NotRefundable};
    match failure {
        Failure::NoSuchAccount(id) | Failure::NotOwner(id) => id == crate::bank::issuer(),
        Failure::Refused(refusal) => matches!(refusal, Refusal::NotKept | Refusal::NeedsUpgrade),
        _ => matches!(
            failure,
            CannotFund(_)
                | ExceedsHold(_)
                | ExceedsRefundable(_)
                | NoSuchPayee(_)
                | Failure::NoPayeeInStep(..)
                | NotRefundable(_)
        ),
    }
}

/// Whether the market's longest entry cannot travel.
fn has_small_bundles(world: &World) -> bool {
    world.fixture.genesis.limits.bundle_receipts < TravellingEntry::weight_of(3) as u64
}

pub(crate) fn wall_clock(world: &World) -> Timestamp {
    world.machines.values().next().expect("there are nodes").clock.read(world.now).wall
}
