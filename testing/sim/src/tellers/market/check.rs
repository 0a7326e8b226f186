//! Holds what the market was told against the shards' feeds. Money is traced by its references, and
//! not by the records of keys, so that a deal which ran twice shows.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    AccountId, AccountName, Amount, Decline, Order, OrderId, Outcome, Record, ScopedKey, Stay,
    StayEnd, Step,
};
use kedge_service::Hold;
use kedge_teller::{Ending, Failure, HoldReport, Kind, LegStatus, Status, Till, TransferId};

use super::{Deal, Market, Subject};
use crate::{
    coverage::Path,
    oracle::{Check, UsedKeys, require},
    tellers::check::legs_of,
    world::World,
};

/// A deal's debits, and where the money of each ended up.
type Legs = Vec<(kedge_ledger::Transfer, LegStatus)>;

/// The accounts that were opened with each name.
type Named = BTreeMap<AccountName, BTreeSet<AccountId>>;

impl Market {
    pub(in crate::tellers) fn judge(
        &self,
        world: &mut World,
        records: &[Record],
        used: &UsedKeys,
    ) -> Check {
        let named = named_accounts(records, used);
        let mut done = Vec::new();
        for (&id, deal) in &self.deals {
            let mut legs = debits_of(id, deal.subject, records, &named);
            let mut outcome = used.get(&id).and_then(|(request, it)| {
                Some((request.steps.is_empty(), it.record.requested()?.outcome))
            });
            let has_travelled =
                records.iter().any(|it| matches!(it, Record::Stayed(it) if it.id.key == id));
            if has_travelled {
                let decision = decision_of((id, &used[&id].0.steps), records, &mut legs)?;
                let is_declined = matches!(decision, Outcome::Declined { .. });
                world.paths.add(Path::Deal("late decline"), is_declined.into());
                outcome = Some((false, decision));
            }
            deal.judge(id, outcome, (&legs, has_travelled))?;
            if let Some((_, Outcome::Declined { why: Decline::NoSuchHold, .. })) = outcome {
                world.paths.count(Path::HoldsNotEndedTwice);
            }
            if let Some((false, Outcome::Done { .. })) = outcome {
                world.paths.count(Path::Deal(deal.subject.word()));
                let is_limit = |step: &Step| matches!(step, Step::Limit { .. });
                world.paths.add(Path::Deal("limit"), used[&id].0.steps.iter().any(is_limit).into());
                done.push((deal.subject, legs));
            }
        }
        let is_capped = |it: &&Failure| matches!(it, Failure::ExceedsRefundable(_));
        world.paths.add(Path::RefundsCapped, self.refusals.iter().filter(is_capped).count() as u64);
        self.judge_holds(world, &done, records)?;
        judge_refunds(&done, records)?;
        self.judge_openings(records, &named)
    }

    /// Invariant 7: a hold ends once, and pays no more than it held.
    fn judge_holds(
        &self,
        world: &mut World,
        done: &[(Subject, Legs)],
        records: &[Record],
    ) -> Check {
        let release_of = |id: OrderId| {
            records.iter().find_map(|it| {
                if let Record::Paid(it) = it { Some(it).filter(|it| it.id() == id) } else { None }
            })
        };
        let mut endings = BTreeMap::new();
        for (subject, legs) in done {
            let Subject::Ending(hold @ Hold { id, payer, amount, .. }) = *subject else { continue };
            require!(endings.insert(id, legs).is_none(), "holds", "{hold:?} has ended twice");
            let is_back = release_of(id).is_some_and(|it| (it.payee, it.amount) == (payer, amount));
            require!(is_back, "holds", "{hold:?} is said to end, and went as {:?}", release_of(id));
            require!(sum(legs.iter()) <= amount, "holds", "{hold:?} has paid {legs:?}");
        }
        for (number, (id, report)) in self.holds.iter().enumerate() {
            let HoldReport::Ended { amount, ending, .. } = *report else { continue };
            let truth = match endings.get(&id.hold).map(|legs| (legs.first(), sum(legs.iter()))) {
                Some((Some((first, _)), amount)) => {
                    Ending::Captured { transfer: first.id(), amount }
                }
                Some((None, _)) => Ending::Released,
                None => Ending::Expired,
            };
            let legs = endings.get(&id.hold).map_or(&[][..], |legs| legs);
            let amounts = captured_amounts(legs, number < self.early_hold_reads);
            let is_so = match (ending, truth) {
                (
                    Ending::Captured { transfer, amount },
                    Ending::Captured { transfer: first, .. },
                ) => transfer == first && amounts.contains(&amount.0),
                (Ending::Released, Ending::Captured { .. }) => amounts.contains(&0),
                _ => ending == truth,
            };
            let is_true = is_so && release_of(id.hold).is_some_and(|it| it.amount == amount);
            require!(is_true, "holds", "{id} has ended as {truth:?}, and reads as {report:?}");
            world.paths.add(Path::HoldsExpired, (truth == Ending::Expired).into());
        }
        Ok(())
    }

    /// Each name is one account, and each till has given back all that it was not to pay or lend.
    fn judge_openings(&self, records: &[Record], named: &Named) -> Check {
        for (name, id) in &self.opened {
            let truth = named.get(name);
            require!(truth == Some(&[*id].into()), "names", "{name:?} is {truth:?}, and not {id}");
        }
        let tills = named.iter().filter(|(name, _)| Till::named(**name).is_some());
        for &till in tills.flat_map(|(_, ids)| ids) {
            let left: i128 = records.iter().map(|record| record.change_to(till)).sum();
            require!(left == 0, "tills", "till {till} is left with {left}");
        }
        Ok(())
    }
}

impl Deal {
    /// Invariant 2: the key has one outcome at most, and every answer agrees with it.
    fn judge(
        &self,
        id: ScopedKey,
        outcome: Option<(bool, Outcome)>,
        (legs, has_travelled): (&Legs, bool),
    ) -> Check {
        let Some((is_cancelled, outcome)) = outcome else {
            let is_untold =
                self.told.is_empty() && self.changed.is_empty() && self.reused.is_empty();
            require!(is_untold && legs.is_empty(), "keys", "{id} is unused: {self:?}, {legs:?}");
            return Ok(());
        };
        let is_done = !is_cancelled && matches!(outcome, Outcome::Done { .. });
        require!(is_done || self.changed.is_empty(), "keys", "{id} changed nothing: {self:?}");
        let firsts = self.told.iter().filter(|(sent, it)| sent.is_some() && !it.replayed);
        require!(firsts.count() <= 1, "keys", "a replay of {id} is not told so: {self:?}");

        // Any content is told of a cancellation. Otherwise all but the winner must be refused.
        let welcome = self.told.iter().filter_map(|it| it.0).chain(self.changed.iter().copied());
        let welcome = BTreeSet::from_iter(welcome);
        let is_fair = match is_cancelled {
            true => self.reused.is_empty(),
            false => welcome.len() == 1 && self.reused.iter().all(|it| !welcome.contains(it)),
        };
        require!(is_fair, "keys", "{id} has two contents, or none: {self:?}");

        let name = legs.first().map_or(TransferId::Key(id), |it| TransferId::Nonce(it.0.id()));
        for (_, told) in &self.told {
            let kind = told.content.as_ref().and_then(|it| it.kind());
            let is_undecided = has_travelled && told.status == Status::InFlight && !told.is_final;
            let count = if is_undecided { told.legs.len().min(legs.len()) } else { legs.len() };
            let has_status = match (outcome, told.status) {
                _ if is_undecided => true,
                (_, Status::Cancelled) => is_cancelled,
                (Outcome::Declined { why, .. }, Status::Declined { reason, .. }) => why == reason,
                (_, Status::Declined { .. }) => false,
                (_, Status::Done) => is_done && legs.is_empty(),
                _ => is_done && (!legs.is_empty() || self.subject == Subject::Sweep),
            };
            let is_true = |(&told, &(_, end))| told == end || told == LegStatus::InFlight;
            let amounts = told.content.iter().flat_map(|it| it.legs()).map(|it| it.amount);
            let is_borne_out = has_status
                && (is_cancelled || self.subject.is(kind))
                && (told.id, told.legs.len()) == (name, count)
                && told.legs.iter().zip(legs).all(is_true)
                && amounts.zip(legs).all(|(amount, leg)| amount == leg.0.amount);
            require!(is_borne_out, "keys", "{told:?} is told of {outcome:?} and {legs:?}");
        }
        Ok(())
    }
}

impl Subject {
    fn is(self, kind: Option<Kind>) -> bool {
        match self {
            Self::Payment => kind.is_none(),
            Self::Ending(_) => matches!(kind, Some(Kind::Capture | Kind::Release)),
            _ => kind.map(<&str>::from) == Some(self.word()),
        }
    }

    fn word(self) -> &'static str {
        match self {
            Self::Payment => "payment",
            Self::Sweep => "sweep",
            Self::Exchange => "exchange",
            Self::Entry => "entry",
            Self::Hold => "hold",
            Self::Ending(_) => "ending",
            Self::Refund(_) => "refund",
            Self::Update => "update",
        }
    }
}

/// The one decision of an entry that has travelled, which has paid all of its legs or none. It puts the
/// `legs` in the order of their steps.
fn decision_of(
    (id, steps): (ScopedKey, &[Step]),
    records: &[Record],
    legs: &mut Legs,
) -> Check<Outcome> {
    let decisions = Vec::from_iter(records.iter().filter_map(|record| match *record {
        Record::Stayed(Stay { id: of, end, .. }) if of.key == id => match end {
            StayEnd::Onward(_) => None,
            StayEnd::Done => Some(Outcome::Done { records: 0 }),
            StayEnd::Declined { step, why } => Some(Outcome::Declined { step, why }),
        },
        _ => None,
    }));
    let mut unplaced = std::mem::take(legs);
    unplaced.sort_by_key(|it| it.0.nonce);
    for step in steps {
        let position = unplaced.iter().position(|it| *step == Step::Pay(it.0.leg()));
        legs.extend(position.map(|it| unplaced.remove(it)));
    }
    let are_all = |status| legs.iter().all(|it| it.1 == status);
    let is_whole = match decisions[..] {
        [Outcome::Done { .. }] => legs.len() == steps.len() && are_all(LegStatus::Credited),
        [Outcome::Declined { .. }] => are_all(LegStatus::Returned),
        _ => false,
    };
    require!(
        is_whole && unplaced.is_empty(),
        "entries",
        "{id}: {decisions:?}, {legs:?}, {unplaced:?}"
    );
    Ok(decisions[0])
}

/// Invariant 10: a leg's refunds never add up to more than its payee got.
fn judge_refunds(done: &[(Subject, Legs)], records: &[Record]) -> Check {
    let mut refunds = BTreeMap::<OrderId, (kedge_ledger::Transfer, Legs)>::new();
    for (subject, legs) in done {
        let Subject::Refund(payment) = *subject else { continue };
        refunds.entry(payment.id()).or_insert((payment, Vec::new())).1.extend(legs);
    }
    for (payment, legs) in refunds.into_values() {
        let credits = |it: &&Record| {
            let is_own = match it {
                Record::Received(receipt, ..) => receipt.transfer().id() == payment.id(),
                Record::Resolved(leg, _) => leg.id() == payment.id(),
                _ => it.order() == Some(Order::Pay(payment)),
            };
            is_own && it.change_to(payment.payee) > 0
        };
        let got = records.iter().find(credits).map_or(Amount::ZERO, |_| payment.amount);
        let goes_back =
            |it: &kedge_ledger::Transfer| (it.payer, it.payee) == (payment.payee, payment.payer);
        let refunded = sum(legs.iter().filter(|leg| leg.1 != LegStatus::Returned));
        let is_within = refunded <= got && legs.iter().all(|leg| goes_back(&leg.0));
        require!(is_within, "refunds", "{payment:?} brought {got}, and is refunded by {legs:?}");
    }
    Ok(())
}

/// The payment into a hold has its reference too, and is no leg. Nor are those between a dealer and
/// its till. Any other debit is one, whoever is paid: the refund of an exchange's second leg goes to a till.
fn debits_of(id: ScopedKey, subject: Subject, records: &[Record], named: &Named) -> Legs {
    let is_known = |payee| super::accounts().any(|(account, _)| account == payee);
    let is_till_of = |till, source| {
        let mut names = named.iter().filter(|(_, ids)| ids.contains(&till));
        names.any(|(&name, _)| Till::named(name).is_some_and(|it| it.source == source))
    };
    let is_leg = |payer, payee| match subject {
        Subject::Hold => is_known(payee),
        Subject::Exchange => !is_till_of(payee, payer) && !is_till_of(payer, payee),
        _ => true,
    };
    let debit = |(record, status): (Record, _)| match record.order()? {
        Order::Pay(debit) if is_leg(debit.payer, debit.payee) => Some((debit, status)),
        _ => None,
    };
    legs_of(id, records).into_iter().filter_map(debit).collect()
}

fn named_accounts(records: &[Record], used: &UsedKeys) -> Named {
    let mut named = Named::new();
    for pair in records.windows(2) {
        let [Record::Opened(opening) | Record::OpenedIn(opening, _), Record::Requested(end)] = pair
        else {
            continue;
        };
        if let [Step::Open { name: Some(name), .. }] = used[&end.id].0.steps[..] {
            named.entry(name).or_default().insert(opening.account);
        }
    }
    named
}

/// What a capture can read as. A leg that comes back counts whole, and only for a read that `is_early`.
fn captured_amounts(legs: &[(kedge_ledger::Transfer, LegStatus)], is_early: bool) -> Vec<u64> {
    legs.iter().fold(vec![0], |without, &(leg, status)| {
        let with = Vec::from_iter(without.iter().map(|sum| sum + leg.amount.0));
        match status {
            LegStatus::Returned if is_early => [without, with].concat(),
            LegStatus::Returned => without,
            _ => with,
        }
    })
}

fn sum<'a>(legs: impl Iterator<Item = &'a (kedge_ledger::Transfer, LegStatus)>) -> Amount {
    Amount(legs.map(|leg| leg.0.amount.0).sum())
}
