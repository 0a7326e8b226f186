//! The part of the transition function that runs [travelling entries](crate::TravellingEntry).
//!
//! A shard runs visits until it comes to a bucket that lives elsewhere. Each is run as if it were on a
//! shard of its own, so that no amount depends on where the buckets live. An entry that never leaves its
//! first shard has the records of any other request.

use super::{
    Execution, PriorState,
    requests::{Running, Stop},
    steps::require,
};
use crate::{
    AccountId, Amount, DEFAULT_TRAVEL_US, Decline, Delivery, EntryId, KeyedRequest, Leg,
    MAX_VISITS, Note, Origin, Outcome, Passport, Receipt, Record, Rights, ShardId, Stay, StayEnd,
    Step, StepState, Ticket, Timestamp, Transfer, TravellingEntry, Unused,
};

/// The position of the step that failed, and why.
type Failure = (u8, Stop);

impl<A: PriorState> Execution<'_, A> {
    /// Runs an entry's first visit, and those that follow it on this shard.
    pub(super) fn set_out(
        &mut self,
        running: &mut Running,
        request: &KeyedRequest,
    ) -> Result<Outcome, Unused> {
        let weight = TravellingEntry::weight_of(request.steps.len()) as u64;
        require(request.visits() <= MAX_VISITS && weight <= self.bundle_receipts, Unused::TooLong)?;
        let pays_nothing = |it: &Step| matches!(it, Step::Pay(leg) if leg.amount == Amount::ZERO);
        require(!request.steps.iter().any(pays_nothing), Unused::ZeroAmount)?;
        let first = subject_of(&request.steps[0]);
        require(first.bucket() == running.scope.bucket(), Unused::OtherBucket(first))?;

        let is_binding = request.binds();
        let by_default = Timestamp(running.time.0.saturating_add(DEFAULT_TRAVEL_US));
        let deadline = request.deadline.or(is_binding.then_some(by_default));
        let (known, books) = (self.block.records.len(), &self.block.books);
        let origin = Origin { shard: books.shard, height: books.height, index: known as u32 };
        let mut entry = TravellingEntry {
            id: EntryId { key: request.id, origin },
            passport: Passport { signer: running.signer, deadline, is_binding },
            steps: request.steps.iter().copied().map(StepState::Pending).collect(),
        };
        let balances = books.balances;
        match self.visit(running, &mut entry, true) {
            Ok(None) => entry.steps.iter().for_each(|&state| self.record_in_place(state)),
            Ok(next) => self.record_stay(&entry, (None, 0), next),
            Err((position, stop)) => {
                self.take_back(running, known, balances);
                return running.outcome_of(position, stop);
            }
        }
        Ok(Outcome::Done { records: (self.block.records.len() - known) as u8 })
    }

    /// Takes in an entry that has come as the receipt `ticket`. Its money has to go somewhere, so whatever
    /// would leave a request's key unused declines it.
    pub(super) fn arrive(&mut self, came: &TravellingEntry, ticket: Ticket, time: Timestamp) {
        let mut running =
            Running::new(came.passport.signer, Rights::default(), time, came.id.key.scope);
        let (known, balances) = (self.block.records.len(), self.block.books.balances);
        let (mut entry, first_pending) = (came.clone(), came.steps.len() - came.pending().count());
        let result = match came.passport.deadline.is_some_and(|deadline| time > deadline) {
            true => Err((first_pending as u8, Decline::Expired.into())),
            false => self.visit(&mut running, &mut entry, false),
        };
        let (step, stop) = match result {
            Ok(next) => return self.record_stay(&entry, (Some(ticket), first_pending), next),
            Err(failure) => failure,
        };

        self.take_back(&mut running, known, balances);
        for &state in &came.steps {
            let record = match state.leg() {
                Some(&leg) => Record::Resolved(leg, self.give_back(leg)),
                None => Record::Noted(Note::Step(state)),
            };
            self.block.records.push(record);
        }
        let (end, records) =
            (StayEnd::Declined { step, why: decline(stop) }, came.steps.len() as u8);
        self.block.records.push(Record::Stayed(Stay {
            id: came.id,
            arrival: Some(ticket),
            end,
            records,
        }));
    }

    /// Runs the pending steps that are on this shard, and gives the shard of the next. If there is none,
    /// the payees on this shard have been credited. It writes neither records nor channels.
    fn visit(
        &mut self,
        running: &mut Running,
        entry: &mut TravellingEntry,
        begins_here: bool,
    ) -> Result<Option<ShardId>, Failure> {
        let pending = Vec::from_iter(entry.pending().copied());
        running.results = entry.steps.iter().map(StepState::result).collect();
        let mut position = entry.steps.len() - pending.len();
        let mut is_first = begins_here;
        for visit in pending.chunk_by(Step::shares_bucket_with) {
            running.scope = subject_of(&visit[0]);
            if let Some(next) = self.elsewhere(running.scope) {
                let is_busy = self.is_busy(next, running.scope);
                return require(!is_busy, (position as u8, Unused::Busy.into()))
                    .map(|()| Some(next));
            }
            let is_last = position.saturating_add(visit.len()) == entry.steps.len();
            if is_last {
                (0..position).try_for_each(|carried| self.pay_out(running, entry, carried))?;
            }
            for step in visit {
                let state = self.run_step(running, step, (entry.passport, is_first));
                let state = state.map_err(|stop| match is_first {
                    true => (position as u8, stop),
                    false => (position as u8, decline(stop).into()),
                })?;
                (entry.steps[position], running.results[position]) = (state, state.result());
                if is_last {
                    self.pay_out(running, entry, position)?;
                }
                position = position.saturating_add(1);
            }
            is_first = false;
        }
        Ok(None)
    }

    /// A later visit has no signature to go by, so it debits only accounts that have opted in.
    fn run_step(
        &mut self,
        running: &mut Running,
        step: &Step,
        (passport, is_first): (Passport, bool),
    ) -> Result<StepState, Stop> {
        let account = self.owned(running, subject_of(step))?;
        if let Step::Check { account: id, at_least, at_most } = *step {
            self.check(running, id, at_least, at_most)?;
            return Ok(StepState::Checked {
                balance: account.balance,
                lent: account.terms.role.lent(),
            });
        }
        require(is_first || account.terms.remote_debits, Decline::NoRemoteDebits)?;
        let leg = if let Step::Compute { leg, measure, less } = *step {
            let Some(amount) = self.compute(running, leg, measure, less)? else {
                return Ok(StepState::PaidNothing);
            };
            Leg { amount, ..leg }
        } else if let Step::Pay(leg) = *step {
            leg
        } else {
            unreachable!("an entry that travels only pays and checks");
        };
        self.check_payer(running, &leg)?;
        Ok(StepState::Debited(Transfer { is_binding: passport.is_binding, ..self.withdraw(leg) }))
    }

    /// Credits the leg at `position` if its payee is on this shard, who can still decline the whole entry.
    fn pay_out(
        &mut self,
        running: &mut Running,
        entry: &TravellingEntry,
        position: usize,
    ) -> Result<(), Failure> {
        let Some(leg) = entry.steps[position].leg() else { return Ok(()) };
        let failure = |stop: Stop| (position as u8, stop);
        if let Some(shard) = self.elsewhere(leg.payee) {
            return require(!self.is_busy(shard, leg.payee), failure(Unused::Busy.into()));
        }
        let payee = self.saved(running, leg.payee).ok_or(Decline::NoSuchPayee);
        let accepted = payee.and_then(|payee| payee.can_take(leg.currency, leg.amount));
        accepted.map_err(|why| failure(why.into()))?;
        self.credit(leg.payee, leg.amount);
        Ok(())
    }

    /// Records a step of an entry that was decided where it began.
    fn record_in_place(&mut self, state: StepState) {
        let record = match state {
            StepState::Debited(leg) => match self.send_on(leg) {
                Some(ticket) => Record::Sent(leg, ticket),
                None => Record::Paid(leg.unmarked()),
            },
            StepState::PaidNothing => Record::Noted(Note::PaidNothing),
            StepState::Checked { .. } | StepState::Pending(_) => return,
        };
        self.block.records.push(record);
    }

    /// Sends the entry on to the `next` shard, or else its legs to their payees. The steps from
    /// `first_own` on were pending when it came.
    fn record_stay(
        &mut self,
        entry: &TravellingEntry,
        (arrival, first_own): (Option<Ticket>, usize),
        next: Option<ShardId>,
    ) {
        let (id, known) = (entry.id, self.block.records.len());
        for (position, &state) in entry.steps.iter().enumerate() {
            let state = if next.is_some() { carried(state) } else { state };
            if let Some(&leg) = state.leg().filter(|_| position >= first_own) {
                self.block.records.push(Record::Debited(leg, id));
            }
            let record = match (state.leg(), next) {
                (Some(&leg), None) => Record::Resolved(
                    leg,
                    self.send_on(leg).map_or(Delivery::Credited, Delivery::Forwarded),
                ),
                _ => Record::Noted(Note::Step(state)),
            };
            self.block.records.push(record);
        }
        let end = next.map_or(StayEnd::Done, |destination| {
            self.block.records.push(Record::Noted(Note::Passport(entry.passport)));
            StayEnd::Onward(self.number(destination, total_of(entry)))
        });
        let records = (self.block.records.len() - known) as u8;
        self.block.records.push(Record::Stayed(Stay { id, arrival, end, records }));
    }

    /// Sends a leg of an entry that is done to its payee, unless that is here and has it already.
    fn send_on(&mut self, leg: Transfer) -> Option<Ticket> {
        let shard = self.elsewhere(leg.payee)?;
        Some(self.send(shard, Receipt::Credit(leg)))
    }
}

/// What an entry adds to the total of a channel.
pub(super) fn total_of(entry: &TravellingEntry) -> Amount {
    Amount(entry.total().try_into().expect("it came from a bundle and balances within the supply"))
}

/// A step as it leaves a shard with its entry.
fn carried(state: StepState) -> StepState {
    state.leg().map_or(state, |&leg| StepState::Debited(Transfer { is_carried: true, ..leg }))
}

fn subject_of(step: &Step) -> AccountId {
    step.subject().expect("a payment has a payer, and a check an account")
}

/// The reason for which a later visit declines what a first one would refuse.
fn decline(stop: Stop) -> Decline {
    match stop {
        Stop::Declined(why) => why,
        Stop::Unused(Unused::Busy) => Decline::DestinationBusy,
        Stop::Unused(Unused::NoSuchAccount(_)) => Decline::NoSuchAccount,
        Stop::Unused(_) | Stop::Hold(_) => Decline::NotOwner,
    }
}
