//! Thinking of deals.

use std::{ops::Range, time::Duration};

use kedge_ledger::{
    AccountId, AccountName, Amount, Currency, Key, Leg, Measure, ScopedKey, Timestamp,
    testing::account,
};
use kedge_service::Hold;
use kedge_teller::{
    Capture, Change, CreditLine, FoundLeg, HoldId, Instruction, InvalidPayment, Keyed, NewAccount,
    Payment, Payout, Refund, Task,
};

use super::{Deal, Errand, MAX_UNFINISHED, Market, wall_clock};
use crate::{bank, tellers::callers::reference_of, world::World};

/// The market's accounts share buckets with the first accounts, and so move with them.
const BUCKETS: u64 = 4;
const ROW: u64 = kedge_ledger::BUCKETS as u64;
/// One officer in each of those buckets.
pub(in crate::tellers) const LANES: Range<u64> = 200 * ROW..200 * ROW + BUCKETS;
const CUSTOMERS: Range<u64> = 201 * ROW..201 * ROW + BUCKETS;
const LENDER: u64 = 202 * ROW + 1;
const IN_EUROS: u64 = 203 * ROW + 3;
const EUROS: Currency = Currency(1);
/// So few that openings race for them.
const NAMES: u64 = 8;

/// What a deal is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Subject {
    Payment,
    Sweep,
    Exchange,
    /// Its steps are in several buckets.
    Entry,
    Hold,
    /// A capture or a release of this hold.
    Ending(Hold),
    /// A refund of this payment.
    Refund(kedge_ledger::Transfer),
    Update,
}

/// The accounts that the market starts with, other than its lanes.
pub(crate) fn accounts() -> impl Iterator<Item = (AccountId, Currency)> {
    let funded = CUSTOMERS.chain([LENDER]).map(|number| (account(number), Currency::FIRST));
    funded.chain([(account(IN_EUROS), EUROS)])
}

pub(super) fn open(name: AccountName) -> Task {
    Task::open(NewAccount::new(name, Currency::FIRST)).expect("it is valid")
}

impl Market {
    pub(in crate::tellers) fn begin(&mut self, world: &World) {
        if self.unfinished >= MAX_UNFINISHED {
            return;
        }
        if self.has_debts && self.dice.percent(35) {
            return self.begin_owing(world);
        }
        if self.dice.percent(25) {
            return self.begin_travelling(world);
        }
        let payer = account(self.dice.within(CUSTOMERS));
        let (payee, other) = (self.other_than(payer), self.other_than(payer));
        let (amount, currency) = (self.dice.within(4..9), Currency::FIRST);
        let payout = move |to, id, more| Payout {
            to,
            amount: Amount(amount + more),
            reference: reference_of(id),
        };
        let leg = move |id, more| payout(payee, id, more).paid_by(payer, currency);
        match self.dice.within(0..100) {
            0..25 => {
                let payees = &[payee, other][..self.dice.pick(&[1, 1, 2])];
                self.add(world, (Subject::Payment, payer), |id, more| {
                    let legs = payees.iter().map(|&to| payout(to, id, more));
                    let (key, deadline, metadata) = (id.key, None, Vec::new());
                    Task::pay(Payment { from: payer, key, currency, legs, deadline, metadata })
                });
            }
            25..50 => {
                let term = (
                    wall_clock(world),
                    Duration::from_millis(self.dice.pick(&[300, 2000, 60_000])),
                );
                self.add(world, (Subject::Hold, payer), |id, more| {
                    Task::hold(leg(id, more), term, id.key.into())
                });
            }
            50..52 => self.add(world, (Subject::Sweep, payer), |id, more| {
                let keyed = Keyed { metadata: vec![7; more as usize], ..id.key.into() };
                Task::sweep((payer, payee), currency, reference_of(id), keyed)
            }),
            52..62 => self.add(world, (Subject::Exchange, payer), |id, more| {
                let (payer, payee) = (bank::issuer(), account(IN_EUROS));
                let buy = Leg { payer, payee, currency: EUROS, ..leg(id, 0) };
                Task::exchange(leg(id, more), buy, id.key.into())
            }),
            62..78 => {
                let change = self.any_change();
                self.add_update(world, payer, change);
            }
            78..85 => {
                let number = self.dice.within(0..NAMES);
                let bucket = account(number % BUCKETS).bucket();
                let name = AccountName::of(format!("market {number}").as_bytes()).in_bucket(bucket);
                self.due.extend([(world.now, Errand::Open(name)); 2]);
            }
            _ => self.due.push((world.now, Errand::ReleaseDue(self.dice.pick(&world.shards())))),
        }
    }

    /// Begins an entry across buckets, or changes what one will meet.
    fn begin_travelling(&mut self, world: &World) {
        let payer = account(self.dice.within(CUSTOMERS));
        let (second, amount) = (self.other_than(payer), self.dice.within(2..9));
        let payers = [payer, second, self.other_than(second)];
        let legs = payers.map(|it| (it, self.other_than(it)));
        let leg = move |(payer, to), id, more| {
            let payout = Payout { to, amount: Amount(amount + more), reference: reference_of(id) };
            payout.paid_by(payer, Currency::FIRST)
        };
        match self.dice.within(0..10) {
            0..5 => {
                let legs = &legs[..self.dice.pick(&[2, 3])];
                self.add(world, (Subject::Entry, payer), |id, more| {
                    let pay = |&it| Instruction::Pay {
                        leg: leg(it, id, more),
                        measure: Measure::Exactly,
                        less: Vec::new(),
                    };
                    let entry =
                        Task::entry(legs.iter().map(pay).collect(), Timestamp(0), id.key.into());
                    Ok(entry.expect("it is valid"))
                });
            }
            // This dealer is the custodian's, so it needs no till.
            5..7 => self.add(world, (Subject::Exchange, payer), |id, more| {
                let buy =
                    Leg { currency: EUROS, ..leg((account(IN_EUROS), bank::issuer()), id, 0) };
                Task::exchange(
                    leg(legs[0], id, more),
                    Leg { amount: Amount(2), ..buy },
                    id.key.into(),
                )
            }),
            _ => {
                let change =
                    Change { remote_debits: Some(self.dice.percent(90)), ..Change::default() };
                self.add_update(world, payer, change);
            }
        }
    }

    /// Sets how far a customer may overdraw, forces a payment, or begins an entry whose later payer may
    /// have to overdraw. Customers begin with 1,000 at most.
    fn begin_owing(&mut self, world: &World) {
        let payer = account(self.dice.within(CUSTOMERS));
        let (other, amount) = (self.other_than(payer), self.dice.pick(&[30, 400, 1200]));
        let pay = move |(payer, to), measure, (id, more): (ScopedKey, u64)| {
            let payout = Payout { to, amount: Amount(amount + more), reference: reference_of(id) };
            Instruction::Pay {
                leg: payout.paid_by(payer, Currency::FIRST),
                measure,
                less: Vec::new(),
            }
        };
        let steps = match self.dice.within(0..3) {
            0 => vec![((payer, other), Measure::Forced)],
            1 => vec![
                ((payer, other), Measure::Exactly),
                ((other, self.other_than(other)), Measure::Exactly),
            ],
            _ => {
                let debt_limit = Some(Amount(self.dice.pick(&[0, 50, 3000])));
                let change = Change { debt_limit, remote_debits: Some(true), ..Change::default() };
                return self.add_update(world, payer, change);
            }
        };
        self.add(world, (Subject::Entry, payer), |id, more| {
            let steps = steps.iter().map(|&(parties, measure)| pay(parties, measure, (id, more)));
            Ok(Task::entry(steps.collect(), Timestamp(0), id.key.into()).expect("it is valid"))
        });
    }

    fn add_update(&mut self, world: &World, account: AccountId, change: Change) {
        self.add(world, (Subject::Update, account), |id, more| {
            let keyed = Keyed { metadata: vec![7; more as usize], ..id.key.into() };
            Task::update(account, change, keyed)
        });
    }

    pub(super) fn race_to_end(&mut self, world: &World, hold: Hold) {
        let (id, other) =
            (HoldId { payer: hold.payer, hold: hold.id }, self.other_than(hold.payer));
        for _ in 0..self.dice.within(0..4) {
            let (way, part) = (self.dice.index(4), Amount(self.dice.within(1..hold.amount.0 + 2)));
            self.add(world, (Subject::Ending(hold), hold.payer), |key, more| {
                let reference = reference_of(key);
                let keyed = Keyed { metadata: vec![7; more as usize], ..key.key.into() };
                let payout = |to, amount| Payout { to, amount, reference };
                let capture = match way {
                    0 => return Task::release(id, keyed),
                    1 => Capture::Payee { amount: None, reference },
                    2 => Capture::Payee { amount: Some(part), reference },
                    _ => Capture::Split(vec![payout(hold.payee, part), payout(other, Amount(1))]),
                };
                Task::capture(id, capture, keyed)
            });
        }
        self.due.push((world.now + self.dice.millis(0..4000), Errand::ReadHold(id)));
    }

    pub(super) fn race_to_refund(&mut self, world: &World, leg: FoundLeg) {
        for _ in 0..self.dice.within(2..5) {
            let most = leg.payment.amount.0;
            let amount = self.dice.percent(80).then(|| Amount(self.dice.within(1..most + 1)));
            let is_forced = self.has_debts && self.dice.percent(50);
            self.add(world, (Subject::Refund(leg.payment), leg.payment.payee), |id, more| {
                let keyed = Keyed { metadata: vec![7; more as usize], ..id.key.into() };
                Task::refund(Refund { leg, amount, reference: reference_of(id) }, keyed)
                    .map(|it| it.forced(is_forced))
            });
        }
    }

    /// Adds a deal, whose two contents `make` gives for 0 and 1, and the errands about it.
    fn add(
        &mut self,
        world: &World,
        (subject, scope): (Subject, AccountId),
        make: impl Fn(ScopedKey, u64) -> Result<Task, InvalidPayment>,
    ) {
        let id = ScopedKey { scope, key: Key::of(format!("deal {}", self.deals.len()).as_bytes()) };
        let contents = [0, 1].map(|more| make(id, more).expect("it is valid"));
        let (told, changed, reused, has_sequel, is_settled, was_told) = Default::default();
        self.deals.insert(
            id,
            Deal { subject, contents, told, changed, reused, has_sequel, is_settled, was_told },
        );

        let (first, misuse) = (Errand::Write(id, 0), Errand::Write(id, 1));
        self.due.push((world.now, first));
        for _ in 0..self.dice.within(0..3) {
            let more = [first, first, first, misuse, Errand::Cancel(id), Errand::Read(id)];
            let (errand, most_ms) = (self.dice.pick(&more), self.dice.pick(&[1, 20, 500, 6000]));
            self.due.push((world.now + self.dice.millis(0..most_ms), errand));
        }
    }

    fn other_than(&mut self, payer: AccountId) -> AccountId {
        self.dice.pick(&Vec::from_iter(CUSTOMERS.map(account).filter(|&it| it != payer)))
    }

    /// Most leave the account in use.
    fn any_change(&mut self) -> Change {
        let (amount, lender) = (Amount(self.dice.pick(&[0, 5, 20])), Some(account(LENDER)));
        let limit = self.dice.percent(50).then_some(CreditLine {
            amount,
            lender,
            named: None,
            share: None,
        });
        let [is_frozen, is_closed] = [(); 2].map(|()| Some(self.dice.percent(10)));
        Change { is_frozen, is_closed, limit, ..Change::default() }
    }
}
