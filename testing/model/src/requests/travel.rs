//! Entries whose steps are in several buckets.
//!
//! Nobody is credited before the entry's last run of steps in one bucket. Its legs then all go to their
//! payees, or else all go back.

use std::collections::{BTreeMap, BTreeSet};

use super::{Run, Scene, Stop, decline, void_unless};
use crate::{
    bucket,
    facts::{Account, Decline, Delivery, End, Fact, Passport, Progress, Ticket, Transfer},
    terms::{Request, Rights, Step},
};

/// The replay checks each ticket against its channel.
const ANY: Ticket = Ticket { source: 0, destination: 0, sequence: 0 };

/// An entry between two shards.
#[derive(Clone, Debug)]
pub(crate) struct Traveller {
    pub(crate) key: (Account, u128),
    pub(crate) passport: Passport,
    pub(crate) steps: Vec<Progress>,
}

impl Traveller {
    /// The entry that the last of `facts` sent on, with its ticket.
    pub(crate) fn leaving(facts: &[Fact]) -> Option<(Ticket, Self)> {
        let &[ref before @ .., Fact::Passport(passport), Fact::Stayed { key, end, .. }] = facts
        else {
            return None;
        };
        let End::Onward(ticket) = end else { return None };
        let step = |it: &Fact| if let Fact::Step(step) = *it { Some(step) } else { None };
        Some((ticket, Self { key, passport, steps: before.iter().filter_map(step).collect() }))
    }

    /// Its money of the first currency.
    pub(crate) fn total(&self) -> u64 {
        self.steps.iter().filter_map(leg).map(|it| it.total()).sum()
    }

    /// Checks that the scene's records, which end with a `Stayed`, are what its arrival must leave.
    pub(crate) fn explain_arrival(&self, scene: &Scene) -> Result<(), String> {
        let request = Request { signer: self.passport.signer, ..Request::default() };
        let mut run = Run::new(&request, scene, Rights::default());
        let (mut steps, ran) =
            (self.steps.clone(), self.steps.iter().filter(|it| !waits(it)).count());
        let is_late = self.passport.deadline.is_some_and(|deadline| deadline < scene.time);
        // Only the leader sees a backlog, and a record's time can be later than its piece's.
        let failure = match scene.records.last() {
            Some(&Fact::Stayed {
                end: End::Declined(at, why @ Decline::DestinationBusy), ..
            }) => Some((at, why)),
            Some(Fact::Stayed { end: End::Declined(_, Decline::Expired), .. }) if is_late => {
                Some((ran as u8, Decline::Expired))
            }
            _ => run.visits(&mut steps, self.passport.is_binding).map_err(str::to_owned)?,
        };
        let due = match failure {
            None => Self { steps, ..self.clone() }.records(scene, Some(ran)),
            Some((at, why)) => self.records_of_return(scene, End::Declined(at, why)),
        };
        let is_alike = scene.records.iter().copied().map(without_tickets).eq(due.iter().copied());
        if is_alike { Ok(()) } else { Err(format!("its records should be {due:?}")) }
    }

    /// What a stay leaves that has run all steps but the first `carried`, or all if the entry began here.
    fn records(&self, scene: &Scene, carried: Option<usize>) -> Vec<Fact> {
        let (goes_on, mut facts) = (self.steps.iter().any(waits), Vec::new());
        for (position, step) in self.steps.iter().enumerate() {
            let step = &match leg(step) {
                Some(it) if goes_on => Progress::Debited(Transfer { is_carried: true, ..it }),
                _ => *step,
            };
            let own = leg(step).filter(|_| position >= carried.unwrap_or(0));
            facts.extend(own.map(|it| Fact::Debited(it, self.key)));
            facts.push(match leg(step) {
                Some(it) if !goes_on && (scene.is_local)(it.payee) => {
                    Fact::Resolved(it, Delivery::Credited)
                }
                Some(it) if !goes_on => Fact::Resolved(it, Delivery::Forwarded(ANY)),
                _ => Fact::Step(*step),
            });
        }
        facts.extend(goes_on.then_some(Fact::Passport(self.passport)));
        let end = if goes_on { End::Onward(ANY) } else { End::Done };
        let (arrival, records) = (carried.map(|_| ANY), facts.len() as u8);
        facts.push(Fact::Stayed { key: self.key, arrival, end, records });
        facts
    }

    fn records_of_return(&self, scene: &Scene, end: End) -> Vec<Fact> {
        let back = |step: &Progress| match leg(step) {
            Some(it) if (scene.is_local)(it.id.payer) => Fact::Resolved(it, Delivery::Refunded),
            Some(it) => Fact::Resolved(it, Delivery::Returned(ANY)),
            None => Fact::Step(*step),
        };
        let records = self.steps.len() as u8;
        let stay = Fact::Stayed { key: self.key, arrival: Some(ANY), end, records };
        self.steps.iter().map(back).chain([stay]).collect()
    }
}

impl Request {
    /// Whether it only pays and checks, and does so in more than one bucket.
    pub(super) fn travels(&self) -> bool {
        let buckets = Option::<BTreeSet<_>>::from_iter(self.steps.iter().map(bucket_of));
        self.may_travel && buckets.is_some_and(|it| it.len() > 1)
    }

    /// Whether its payees take their legs whatever their terms are by then.
    pub(super) fn binds(&self) -> bool {
        let pays = |it: &&Step| !matches!(it, Step::Check { .. });
        let payers = BTreeSet::from_iter(self.steps.iter().filter(pays).map(subject));
        self.assumes_payees || (self.travels() && payers.len() > 1)
    }
}

impl Run<'_> {
    /// Runs an entry that travels as far as its first shard can, and gives its decline if it has one.
    pub(super) fn set_out(&mut self) -> Result<Option<(u8, Decline)>, &'static str> {
        let request = self.request;
        let visits = request.steps.chunk_by(|one, other| bucket_of(one) == bucket_of(other));
        if visits.count() > 8 || bucket_of(&request.steps[0]) != Some(bucket(request.scope)) {
            return Err("it has too many visits, or begins far off");
        }
        let (mut steps, is_binding) =
            (Vec::from_iter(request.steps.iter().copied().map(Progress::Pending)), request.binds());
        if let Some(failure) = self.visits(&mut steps, is_binding)? {
            return Ok(Some(failure));
        }
        let facts = if steps.iter().any(waits) {
            let deadline = request.deadline.or(is_binding.then(|| self.time() + 60_000_000));
            let passport = Passport { signer: request.signer, deadline, is_binding };
            Traveller { key: (request.scope, request.key), passport, steps }
                .records(self.scene, None)
        } else {
            let fact = |step| match step {
                Progress::Debited(it) => Some(Fact::Paid(Transfer { is_binding: false, ..it })),
                Progress::PaidNothing => Some(Fact::PaidNothing),
                Progress::Found(_) | Progress::Pending(_) => None,
            };
            steps.into_iter().filter_map(fact).collect()
        };
        self.records = facts.into_iter().map(|fact| (fact, None)).collect();
        Ok(None)
    }

    fn visits(
        &mut self,
        steps: &mut [Progress],
        is_binding: bool,
    ) -> Result<Option<(u8, Decline)>, &'static str> {
        let pending = |(at, it): (usize, &Progress)| match *it {
            Progress::Pending(step) => Some((at, step)),
            _ => None,
        };
        let todo = BTreeMap::from_iter(steps.iter().enumerate().filter_map(pending));
        let mut is_first = todo.contains_key(&0);
        let mut credited = 0;
        for (&at, &step) in &todo {
            let account = subject(&step).ok_or("a step cannot travel")?;
            if !(self.scene.is_local)(account) {
                break;
            }
            is_first &= bucket(account) == bucket(self.request.scope);
            self.bucket = bucket(account);
            let is_last = todo.range(at..).all(|(_, it)| bucket_of(it) == Some(self.bucket));
            if is_last && let Some(failure) = self.credit_legs(&steps[..at], &mut credited) {
                return Ok(Some(failure));
            }
            self.results = steps[..=at].iter().map(result).collect();
            match self.debit_only(step, is_first, is_binding) {
                Ok(progress) => steps[at] = progress,
                Err(Stop::Declined(why)) => return Ok(Some((at as u8, why))),
                Err(Stop::Void(why)) if is_first => return Err(why),
                Err(Stop::Void(_)) if self.find(account).is_none() => {
                    return Ok(Some((at as u8, Decline::NoSuchAccount)));
                }
                Err(Stop::Void(_)) => return Ok(Some((at as u8, Decline::NotOwner))),
            }
        }
        Ok(if steps.iter().any(waits) { None } else { self.credit_legs(steps, &mut credited) })
    }

    fn debit_only(
        &mut self,
        step: Step,
        is_first: bool,
        is_binding: bool,
    ) -> Result<Progress, Stop> {
        let (leg, amount) = match step {
            Step::Check { account, at_least, at_most } => {
                self.check(account, at_least, at_most)?;
                return Ok(Progress::Found(self.owned(account)?.own_funds()));
            }
            Step::Pay(leg) => (leg, Ok(Some(leg.amount))),
            Step::Compute { leg, amount, is_up_to, less } => {
                (leg, self.amount_due(leg, amount, is_up_to, less))
            }
            _ => return Err(Stop::Void("a step cannot travel")),
        };
        let has_opted_in = self.owned(leg.payer)?.terms.remote_debits;
        decline((!is_first && !has_opted_in).then_some(Decline::NoRemoteDebits))?;
        let Some(amount) = amount? else { return Ok(Progress::PaidNothing) };
        void_unless(amount > 0, "it pays nothing")?;
        let leg = crate::terms::Leg { amount, ..leg };
        self.check_payer(leg)?;
        Ok(Progress::Debited(Transfer { is_binding, ..self.debit(leg) }))
    }

    /// Credits this shard's payees of the `steps` from `credited` on, unless one does not take its leg.
    fn credit_legs(&mut self, steps: &[Progress], credited: &mut usize) -> Option<(u8, Decline)> {
        for (at, step) in steps.iter().enumerate().skip(*credited) {
            let Some(it) = leg(step).filter(|it| (self.scene.is_local)(it.payee)) else { continue };
            let payee = self.find(it.payee);
            let refusal =
                payee.map_or(Some(Decline::NoSuchPayee), |to| to.refusal(it.currency, it.amount));
            if let Some(why) = refusal {
                return Some((at as u8, why));
            }
            self.credit(it.payee, it.amount);
        }
        *credited = steps.len();
        None
    }
}

pub(super) fn without_tickets(fact: Fact) -> Fact {
    match fact {
        Fact::Resolved(it, Delivery::Forwarded(_)) => Fact::Resolved(it, Delivery::Forwarded(ANY)),
        Fact::Resolved(it, Delivery::Returned(_)) => Fact::Resolved(it, Delivery::Returned(ANY)),
        Fact::Stayed { key, arrival, end, records } => {
            let end = if let End::Onward(_) = end { End::Onward(ANY) } else { end };
            Fact::Stayed { key, arrival: arrival.map(|_| ANY), end, records }
        }
        other => other,
    }
}

/// The account of a step that an entry can travel with.
fn subject(step: &Step) -> Option<Account> {
    match *step {
        Step::Pay(leg) | Step::Compute { leg, .. } => Some(leg.payer),
        Step::Check { account, .. } => Some(account),
        _ => None,
    }
}

fn bucket_of(step: &Step) -> Option<u64> {
    subject(step).map(bucket)
}

fn waits(step: &Progress) -> bool {
    matches!(step, Progress::Pending(_))
}

fn leg(step: &Progress) -> Option<Transfer> {
    if let Progress::Debited(it) = *step { Some(it) } else { None }
}

fn result(step: &Progress) -> i128 {
    match *step {
        Progress::Debited(it) => it.amount.into(),
        Progress::Found(funds) => funds,
        Progress::PaidNothing | Progress::Pending(_) => 0,
    }
}
