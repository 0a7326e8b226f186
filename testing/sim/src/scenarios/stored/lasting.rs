//! A shard is rebuilt just after an answer, or while a call is open, beside moves, closings and refunds.
//!
//! Callers then send everything again, as the manual says. Each answer that was called final is held against
//! the end, and so are the balances and each sale's list of refunds.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{AccountId, Amount, Currency, Key, Reference, testing::shard};
use kedge_service::Request;
use kedge_teller::{
    Answer, Change, FoundLeg, LegId, Payment, Payout, Refund, Status, Task, Transfer, TransferId,
    WaitFor, limits::MAX_TIMEOUT,
};
use rayon::prelude::*;

use self::{Act::*, Party::*};
use super::{Check, Plan, Run, committee};
use crate::{
    agenda::{Time, millis, seconds},
    dice::Dice,
    oracle::{broken, require},
    tellers::market,
};

const PRICE: u64 = 5;
/// Time enough for a move, or for a payment that is forwarded.
const PAUSE: Duration = seconds(2);

/// Ann and the shop begin on shard 0, the cafe on shard 1, and Bob on shard 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Shop,
    Cafe,
    Bob,
    Ann,
}

#[derive(Clone, Copy, Debug)]
enum Act {
    Pay(Party, Party),
    /// Refunds all that is left of the latest sale.
    PayBack,
    Close(Party),
    Reopen(Party),
    Move(Party, u64),
    /// Nothing more of shard 0 becomes final, until it is rebuilt.
    Stall,
    Part(u64, u64),
    Heal,
}

/// One key, and the calls that have been made with it.
struct Deal {
    act: Act,
    /// The position of the sale that it refunds.
    sale: Option<usize>,
    calls: Vec<usize>,
}

struct Story {
    run: Run,
    deals: Vec<Deal>,
}

impl Party {
    const ALL: [Self; 4] = [Shop, Cafe, Bob, Ann];

    fn account(self) -> AccountId {
        market::accounts().nth(self as usize).expect("the market has four customers").0
    }
}

/// Plays `acts`, and rebuilds shard 0 at the first answer after the last of them, or `at_most` so much later.
fn tell(seed: u64, acts: &[Act], at_most: Duration) {
    let whole = || {
        let mut plan = Plan { market: true, ..Plan::quiet(3) }.with_store(1000);
        plan.setup.seed = seed;
        let mut story = Story { run: Run::rebuildable(plan)?, deals: Vec::new() };
        story.run.market_storm(12, Duration::ZERO)?;
        let before = story.balances()?;
        let (&last, earlier) = acts.split_last().expect("something happens");
        for &act in earlier {
            story.begin(act)?;
            story.run.run_for(if matches!(act, Stall | Part(..)) { millis(10) } else { PAUSE })?;
        }
        story.begin(last)?;
        story.await_answer(at_most)?;
        story.lose_shard_0()?;
        story.judge(before)
    };
    whole().unwrap_or_else(|why| panic!("seed {seed}, {acts:?}, {at_most:?}: {why}"));
}

impl Story {
    fn begin(&mut self, act: Act) -> Check {
        let network = &mut self.run.world.network;
        match act {
            Heal => network.heal(),
            Part(one, other) => {
                network.separate(&committee(one).members(), &committee(other).members(), Time::MAX);
            }
            Move(party, to) => {
                self.run.clients.move_buckets(
                    &self.run.world,
                    &[party.account().bucket()],
                    shard(to),
                );
            }
            Stall => {
                let cost = Request::SetProofCost { cpu_ms: 600_000, cpu_us_per_transfer: 0 };
                self.run.call_all(&committee(0).members().map(|node| (node, cost.clone())))?;
            }
            Pay(..) | PayBack | Close(_) | Reopen(_) => {
                let is_sale = |it: &Deal| matches!((act, it.act), (PayBack, Pay(..)));
                let sale = self.deals.iter().rposition(is_sale);
                self.deals.push(Deal { act, sale, calls: Vec::new() });
                self.send(self.deals.len() - 1)?;
            }
        }
        Ok(())
    }

    /// Makes two calls: one learns the id, and the other waits for the end.
    fn send(&mut self, deal: usize) -> Check {
        let Some(task) = self.task_of(deal)? else { return Ok(()) };
        for wait_for in [WaitFor::Acknowledged, WaitFor::Settled] {
            let call = self.run.begin_call(task.clone(), wait_for, seconds(20));
            self.deals[deal].calls.push(call);
        }
        Ok(())
    }

    /// There is none for the refund of a sale that cannot be found.
    fn task_of(&mut self, deal: usize) -> Check<Option<Task>> {
        let (key, reference) = (Key([deal as u8; 16]), Reference::default());
        let closing = |party: Party, is_closed| {
            let change = Change { is_closed: Some(is_closed), ..Change::default() };
            Task::update(party.account(), change, key.into())
        };
        let task = match self.deals[deal].act {
            Pay(from, to) => Task::pay(Payment {
                from: from.account(),
                key,
                currency: Currency::FIRST,
                legs: [Payout { to: to.account(), amount: Amount(PRICE), reference }],
                deadline: None,
                metadata: Vec::new(),
            }),
            Close(party) => closing(party, true),
            Reopen(party) => closing(party, false),
            _ => match self.deals[deal].sale.map(|it| self.leg_of(it)).transpose()?.flatten() {
                Some(leg) => Task::refund(Refund { leg, amount: None, reference }, key.into()),
                None => return Ok(None),
            },
        };
        Ok(Some(task.expect("it is valid")))
    }

    fn leg_of(&mut self, sale: usize) -> Check<Option<FoundLeg>> {
        let Some(TransferId::Nonce(transfer)) = self.told(sale).last().map(|it| it.id) else {
            return Ok(None);
        };
        let found = self
            .run
            .chore(Task::find_leg(LegId { transfer: transfer.into(), position: None }), PAUSE)?;
        Ok(if let Answer::Leg(leg) = found { Some(*leg) } else { None })
    }

    /// Each outcome that a deal's calls were given.
    fn told(&self, deal: usize) -> impl Iterator<Item = &Transfer> {
        self.deals[deal].calls.iter().filter_map(|&call| match self.run.answer_to(call)? {
            Answer::Transfer(it) | Answer::Unfinished(it) => Some(it),
            _ => None,
        })
    }

    fn await_answer(&mut self, at_most: Duration) -> Check {
        let answers = |story: &Self| {
            let calls = story.deals.iter().flat_map(|it| &it.calls);
            calls.filter_map(|&call| story.run.answer_to(call)).count()
        };
        let (known, end) = (answers(self), self.run.world.now + at_most);
        while answers(self) == known && self.run.world.now < end {
            self.run.run_for(millis(1))?;
        }
        Ok(())
    }

    /// Lost closings are sent again at once, and race with the receipts that come again.
    fn lose_shard_0(&mut self) -> Check {
        self.run.rebuild()?;
        for deal in 0..self.deals.len() {
            if matches!(self.deals[deal].act, Close(_)) {
                self.send(deal)?;
            }
        }
        self.run.run_for(PAUSE)?;
        self.run.world.network.heal();
        self.run.finalise_all()
    }

    fn balances(&mut self) -> Check<BTreeMap<Party, i128>> {
        let balance = |it: Party| Ok((it, self.run.holder_of(it.account())?.own_balance()));
        Party::ALL.into_iter().map(balance).collect()
    }

    /// Sends a deal once more, and holds all that it was told against that outcome.
    fn conclude(&mut self, deal: usize) -> Check<Option<Transfer>> {
        let Some(task) = self.task_of(deal)? else { return Ok(None) };
        let call = self.run.begin_call(task, WaitFor::Settled, MAX_TIMEOUT);
        self.deals[deal].calls.push(call);
        self.run.calm()?;
        let end = match self.run.answer_to(call) {
            Some(Answer::Transfer(end)) => Some(end.clone()),
            Some(Answer::Changed { .. }) => return Ok(None),
            Some(Answer::Failed(why)) if !why.is_transient() => None,
            other => broken!("liveness", "deal {deal} ends as {other:?}"),
        };
        for told in self.told(deal).filter(|it| it.is_final) {
            let lasts = |end: &Transfer| {
                told.id == end.id && [Status::InFlight, end.status].contains(&told.status)
            };
            require!(end.as_ref().is_some_and(lasts), "final", "{told:?} ends as {end:?}");
        }
        Ok(end)
    }

    fn judge(mut self, mut balances: BTreeMap<Party, i128>) -> Check {
        // What each sale that was credited has had back.
        let mut refunded = BTreeMap::new();
        for deal in 0..self.deals.len() {
            let Some(end) = self.conclude(deal)?.filter(|it| it.status == Status::Credited) else {
                continue;
            };
            let sale = self.deals[deal].sale.unwrap_or(deal);
            let Pay(payer, payee) = self.deals[sale].act else { continue };
            let paid =
                end.content.iter().flat_map(|it| it.legs()).map(|it| it.amount.0).sum::<u64>();
            let change = if sale == deal { i128::from(PRICE) } else { -i128::from(paid) };
            balances.entry(payer).and_modify(|it| *it -= change);
            balances.entry(payee).and_modify(|it| *it += change);
            if sale == deal {
                refunded.insert(sale, 0);
            } else if let Some(sum) = refunded.get_mut(&sale) {
                *sum += paid;
            } else {
                broken!("refunds", "deal {deal} refunds a sale that was not paid");
            }
        }
        for (sale, sum) in refunded {
            let leg = self.leg_of(sale)?.expect("it was credited");
            let list = self.run.chore(Task::read_refunds(leg), MAX_TIMEOUT)?;
            let is_listed = matches!(&list, Answer::Refunds(it) if it.refunded.0 == sum);
            require!(sum <= PRICE && is_listed, "refunds", "{sum} was paid back, of {list:?}");
        }
        let found = self.balances()?;
        require!(found == balances, "final", "the answers give {balances:?}, and not {found:?}");
        self.run.finalise_all()?;
        self.run.audit()
    }
}

/// Tells it with a rebuild after each act that follows the stall.
fn tell_every_prefix(acts: &[Act]) {
    let stall = acts.iter().position(|it| matches!(it, Stall)).expect("something is at stake");
    (stall + 2..=acts.len()).into_par_iter().for_each(|length| tell(0, &acts[..length], PAUSE));
}

/// Payer and payee meet on one shard while the payment is late, so it comes back in one record.
#[test]
fn a_return_that_rests_on_a_lost_closing_is_not_called_final() {
    let meeting = [Part(1, 2), Pay(Bob, Cafe), Move(Bob, 0), Move(Cafe, 0)];
    tell_every_prefix(&[&meeting[..], &[Stall, Close(Cafe), Heal]].concat());
}

/// The new committee takes the receipt before the bucket, and the closing overtakes it on its way round.
#[test]
fn a_credit_that_rests_on_a_lost_adoption_is_not_called_final() {
    let away = [Part(0, 2), Pay(Bob, Shop), Move(Shop, 1)];
    tell_every_prefix(
        &[&away[..], &[Stall, Move(Shop, 0), Heal, Part(0, 1), Close(Shop)]].concat(),
    );
}

/// The rebuild comes at each step of the refund, and the credit comes again only after it.
#[test]
fn a_refund_that_is_open_while_its_sales_credit_is_lost_is_counted() {
    let acts = [Stall, Pay(Bob, Shop), Part(0, 2), PayBack];
    (1..7).into_par_iter().for_each(|step| tell(0, &acts, millis(12 * step)));
}

#[test]
fn a_refund_that_came_back_in_a_lost_block_makes_no_room_for_another() {
    let refund = [Pay(Bob, Shop), Part(0, 2), PayBack, Move(Bob, 1), Move(Bob, 0)];
    tell_every_prefix(&[&refund[..], &[Stall, Close(Bob), Heal, Reopen(Bob), PayBack]].concat());
}

#[test]
fn every_final_answer_lasts_through_a_rebuild_after_any_acts() {
    let story = |seed| {
        let mut dice = Dice::new(seed);
        let mut draw = || {
            let ([one, other, ..], at) = (&dice.shuffled(Party::ALL)[..], dice.within(0..3)) else {
                unreachable!("there are four")
            };
            let (pay, part) = (Pay(*one, *other), Part(at, (at + 1) % 3));
            let moves = [Move(*one, 0), Move(*one, at)];
            dice.pick(&[
                pay,
                pay,
                PayBack,
                Close(*one),
                Reopen(*one),
                moves[0],
                moves[1],
                part,
                Heal,
            ])
        };
        let mut acts = Vec::from_iter((0..9).map(|_| draw()));
        acts.insert(dice.index(8), Stall);
        let at_most = if dice.percent(50) { PAUSE } else { dice.millis(0..80) };
        tell(seed, &acts, at_most);
    };
    let seeds = std::env::var("KEDGE_STORE_SEEDS").map_or(6, |it| it.parse().unwrap());
    (0..seeds).into_par_iter().for_each(story);
}
