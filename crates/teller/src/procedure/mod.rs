//! Tasks of several steps, such as a refund, which must read before it can write.
//!
//! Each is an `async fn` that the loop itself polls. All that it can wait for is a call to the same
//! teller, made through its [`Desk`], so it does no I/O and runs alike in the simulator.
//!
//! A procedure can be cut off at any point, and any number can run for one key at once. So only one
//! of its writes has the caller's key, and every other has a key that all tellers derive alike.
//! The loop also begins one again if a shard loses blocks that it has [gone by](basis).

mod accounts;
mod basis;
mod cancelling;
mod desk;
mod entries;
mod exchanges;
mod hold_history;
mod holds;
mod leftovers;
mod payee_keys;
mod refunds;
mod tills;
mod traces;
mod travel;

use std::{
    fmt,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use kedge_ledger::{Key, Seen, Timestamp};

pub use self::{
    accounts::{Change, CreditLine, NewAccount, account_name, naming},
    entries::{Adjustment, BadEntry, Instruction, StepFlaw},
    hold_history::{Captured, Ending, HoldReport},
    holds::{Capture, HoldId, Manner},
    leftovers::Leftovers,
    payee_keys::key_of_payee,
    refunds::{FoundLeg, LegId, MAX_REFUNDS, Refund, Refunds, Unrefundable},
};
use self::{
    basis::Basis,
    desk::{Desk, Halt, Order},
    payee_keys::PayeesCall,
};
use crate::{
    Answer, Answers, CallId, Failure, InvalidPayment, Task, Teller, Time, WaitFor,
    calls::{End, ItemId},
    catalog::Payee,
    likeness::Likeness,
    task::Work,
};

type Body = Pin<Box<dyn Future<Output = Result<Answer, Halt>> + Send>>;

/// What every write has besides its steps.
#[derive(Clone, Debug)]
pub struct Keyed {
    /// The idempotency key.
    pub key: Key,
    /// After this time by the shard's clock, the request is declined.
    pub deadline: Option<Timestamp>,
    /// Kept with the request for good.
    pub metadata: Vec<u8>,
}

#[derive(Clone)]
pub(crate) struct Procedure {
    pub(crate) is_write: bool,
    pub(crate) likeness: Option<Likeness>,
    start: Arc<dyn Fn(Desk) -> Body + Send + Sync>,
}

/// A procedure that waits for a call.
pub(crate) struct Running {
    body: Body,
    desk: Desk,
    is_write: bool,
    expires: Time,
    call: Option<CallId>,
    /// The block that the writes of that call [rest on](Desk::after).
    premise: Option<Seen>,
    /// Whom the captures among the steps of that call's write pay.
    captures: Vec<Payee>,
    basis: Basis,
    /// Its answer, while that call confirms its basis.
    answer: Option<Box<Answer>>,
    /// Whether any of its writes has been executed, or may yet be.
    has_written: bool,
}

impl Keyed {
    pub(crate) fn check(&self) -> Result<(), InvalidPayment> {
        InvalidPayment::check_metadata(&self.metadata)
    }
}

impl From<Key> for Keyed {
    fn from(key: Key) -> Self {
        Self { key, deadline: None, metadata: Vec::new() }
    }
}

impl fmt::Debug for Procedure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Procedure")
    }
}

impl Task {
    fn procedure<T, F>(input: T, body: impl Fn(Desk, T) -> F + Send + Sync + 'static) -> Self
    where
        T: Clone + Send + Sync + 'static,
        F: Future<Output = Result<Answer, Halt>> + Send + 'static,
    {
        let start = Arc::new(move |desk| Box::pin(body(desk, input.clone())) as Body);
        Self(Work::Run(Procedure { is_write: true, likeness: None, start }))
    }

    /// The same procedure, which takes only such a request for its own.
    fn with_likeness(self, likeness: Likeness) -> Self {
        let Work::Run(procedure) = self.0 else { return self };
        Self(Work::Run(Procedure { likeness: Some(likeness), ..procedure }))
    }

    /// The same change of holds, by a caller whom history has shown to be the payee of each. The ledger
    /// shows that only of a hold that has not ended.
    #[must_use]
    pub fn by_proven_payee(self) -> Self {
        self.at_desk(|desk| desk.has_proven_payee = true)
    }

    /// The same refund. If it `is_forced`, it passes its payer's limit and a freeze. That is how it is made,
    /// and no part of its content.
    #[must_use]
    pub fn forced(self, is_forced: bool) -> Self {
        if is_forced { self.at_desk(|desk| desk.forces = true) } else { self }
    }

    /// The same write, which may be a payee's `call`.
    fn made_by(self, call: Option<PayeesCall>) -> Self {
        if call.is_some() { self.at_desk(move |desk| desk.payees_call = call) } else { self }
    }

    fn at_desk(self, prepare: impl Fn(&mut Desk) + Send + Sync + 'static) -> Self {
        let Work::Run(procedure) = self.0 else { return self };
        let inner = procedure.start.clone();
        let start = Arc::new(move |mut desk| {
            prepare(&mut desk);
            inner(desk)
        });
        Self(Work::Run(Procedure { start, ..procedure }))
    }

    /// The same procedure, for one that changes nothing.
    fn reading(self) -> Self {
        let Work::Run(procedure) = self.0 else { return self };
        Self(Work::Run(Procedure { is_write: false, ..procedure }))
    }
}

impl Teller {
    pub(crate) fn start(&mut self, id: ItemId, wait_for: WaitFor, expires: Time) {
        self.run(id, (wait_for, expires), Basis::default(), false);
    }

    fn run(
        &mut self,
        id: ItemId,
        (wait_for, expires): (WaitFor, Time),
        basis: Basis,
        has_written: bool,
    ) {
        let Some(Work::Run(procedure)) = self.calls.get(id).map(|item| &item.work) else { return };
        let desk = Desk::new(
            wait_for,
            self.lanes.custodian(),
            self.shard_count,
            (self.wall_clock, self.level),
        );
        let (body, is_write) = ((procedure.start)(desk.clone()), procedure.is_write);
        let (call, premise, captures, answer) = Default::default();
        self.proceed(
            id,
            Running {
                body,
                desk,
                is_write,
                expires,
                call,
                premise,
                captures,
                basis,
                answer,
                has_written,
            },
        );
    }

    /// Whether a write that is signed as of `seen` would [outlast what it rests on](Desk::after).
    pub(crate) fn lacks_its_premise(&mut self, id: ItemId, seen: Seen) -> bool {
        if self.voids_its_basis(id, seen) {
            return true;
        }
        let premise = self.calls.parent_of(id).and_then(|it| self.procedures.get(&it)?.premise);
        premise.is_some_and(|block| !are_of_one_committee(block, seen))
    }

    /// Goes on with each procedure whose call has been answered.
    pub(crate) fn resume_procedures(&mut self) {
        while let Some((id, answers)) = self.calls.next_resumable() {
            self.resume(id, answers);
        }
    }

    /// Its time is up, so its call and every later one fail at once, and it gives what it knows.
    pub(crate) fn hurry(&mut self, id: ItemId) {
        while let Some(call) = self.procedures.get(&id).and_then(|running| running.call) {
            self.calls.tasks_of(call).for_each(|part| self.expire(part));
            self.resume_procedures();
        }
    }

    fn resume(&mut self, id: ItemId, answers: Answers) {
        let mut running = self.procedures.remove(&id).expect("it waits for its call");
        running.has_written |= answers.may_have_written();
        let afresh = match running.answer.take() {
            Some(answer) => match running.basis.review(answers) {
                Ok(Some(basis)) => basis,
                Ok(None) => return self.calls.end(id, End::Answer(answer)),
                Err(why) => return self.calls.end(id, End::Answer(running.failure(why).into())),
            },
            None if running.basis.is_void => Basis::default(),
            None => {
                running.desk.deliver(answers, self.now >= running.expires);
                return self.proceed(id, running);
            }
        };
        self.run(id, (running.desk.wait_for, running.expires), afresh, running.has_written);
    }

    fn proceed(&mut self, id: ItemId, mut running: Running) {
        let answer = match running.body.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Pending if running.desk.name_signer(|payer| self.lanes.signer_for(payer)) => {
                return self.proceed(id, running);
            }
            Poll::Pending => {
                let order = running.desk.take_order();
                running.basis.go_on();
                let is_urgent = running.is_write;
                return self.place(id, running, order, is_urgent);
            }
            Poll::Ready(Ok(answer)) => answer,
            Poll::Ready(Err(Halt::Unfinished(transfer))) => Answer::Unfinished(*transfer),
            Poll::Ready(Err(Halt::Failed(why))) => running.failure(why),
        };
        let works =
            if running.needs_basis(&answer) { running.basis.questions() } else { Vec::new() };
        if works.is_empty() {
            return self.calls.end(id, End::Answer(Box::new(answer)));
        }
        let (wait_for, patience) = (WaitFor::Acknowledged, Duration::MAX);
        let order = Order { works, wait_for, patience, premise: None, captures: Vec::new() };
        self.place(id, Running { answer: Some(Box::new(answer)), ..running }, order, true);
    }

    fn place(&mut self, id: ItemId, running: Running, order: Order, is_urgent: bool) {
        let Order { works, wait_for, patience, premise, captures } = order;
        let expires = running.expires.min(self.now.saturating_add(patience));
        let call = self.calls.begin(works.len(), expires, Some(id));
        for work in works {
            self.admit(call, work, (wait_for, expires), is_urgent);
        }
        self.procedures.insert(id, Running { call: Some(call), premise, captures, ..running });
    }
}

impl Running {
    pub(crate) fn captures(&self) -> &[Payee] {
        &self.captures
    }

    /// A caller who is told of a refusal may take it that this call has had no effect.
    fn failure(&self, why: Failure) -> Answer {
        Answer::Failed(if self.has_written && why.is_transient() { Failure::Unknown } else { why })
    }

    /// Whether `answer` is true only if all that was read fits together. The outcome of a write is not: it
    /// was signed on that basis, and says itself whether it is final.
    fn needs_basis(&self, answer: &Answer) -> bool {
        match answer {
            Answer::Failed(why) => !why.is_transient(),
            Answer::Transfer(_) | Answer::Unfinished(_) => !self.is_write,
            _ => !self.has_written,
        }
    }
}

fn are_of_one_committee(one: Seen, other: Seen) -> bool {
    (one.shard, one.rebuilds) == (other.shard, other.rebuilds)
}
