//! Tasks of several steps, such as a refund, which must read before it can write.
//!
//! Each is an `async fn` that the loop itself polls. All that it can wait for is a call to the same
//! teller, made through its [`Desk`], so it does no I/O and runs alike in the simulator.
//!
//! A procedure can be cut off at any point, and any number can run for one key at once. So only one
//! of its writes has the caller's key, and every other has a key that all tellers derive alike.

mod accounts;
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
    /// Whether any of its writes has been executed, or may yet be.
    has_written: bool,
}

impl Running {
    pub(crate) fn captures(&self) -> &[Payee] {
        &self.captures
    }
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
        let Some(Work::Run(procedure)) = self.calls.get(id).map(|item| &item.work) else { return };
        let desk = Desk::new(
            wait_for,
            self.lanes.custodian(),
            self.shard_count,
            (self.wall_clock, self.level),
        );
        let (body, is_write) = ((procedure.start)(desk.clone()), procedure.is_write);
        let (call, premise, captures) = (None, None, Vec::new());
        self.proceed(
            id,
            Running { body, desk, is_write, expires, call, premise, captures, has_written: false },
        );
    }

    /// Whether a write that is signed as of `seen` would [outlast what it rests on](Desk::after).
    pub(crate) fn lacks_its_premise(&self, id: ItemId, seen: Seen) -> bool {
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
        running.desk.deliver(answers, self.now >= running.expires);
        self.proceed(id, running);
    }

    fn proceed(&mut self, id: ItemId, mut running: Running) {
        let answer = match running.body.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Pending if running.desk.name_signer(|payer| self.lanes.signer_for(payer)) => {
                return self.proceed(id, running);
            }
            Poll::Pending => {
                let Order { works, wait_for, patience, premise, captures } =
                    running.desk.take_order();
                let expires = running.expires.min(self.now.saturating_add(patience));
                let call = self.calls.begin(works.len(), expires, Some(id));
                for work in works {
                    self.admit(call, work, (wait_for, expires), running.is_write);
                }
                self.procedures
                    .insert(id, Running { call: Some(call), premise, captures, ..running });
                return;
            }
            Poll::Ready(Ok(answer)) => answer,
            Poll::Ready(Err(Halt::Unfinished(transfer))) => Answer::Unfinished(*transfer),
            // A caller who is told of a refusal may take it that this call has had no effect.
            Poll::Ready(Err(Halt::Failed(why))) if running.has_written && why.is_transient() => {
                Answer::Failed(Failure::Unknown)
            }
            Poll::Ready(Err(Halt::Failed(why))) => Answer::Failed(why),
        };
        self.calls.end(id, End::Answer(Box::new(answer)));
    }
}

fn are_of_one_committee(one: Seen, other: Seen) -> bool {
    (one.shard, one.rebuilds) == (other.shard, other.rebuilds)
}
