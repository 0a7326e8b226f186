//! The part of the transition function that runs keyed requests. It knows nothing of used keys.

use derive_more::From;

use super::{Execution, PriorState, Void};
use crate::{
    Account, AccountId, Amount, Assumption, Batch, BatchRun, Decline, HoldFault, Home,
    KeyedRequest, Order, OrderId, Outcome, PublicKey, Receipt, Record, Rights, Screened, Step,
    Timestamp, Transfer, Unused,
};

/// Why a step could not be done. Only a decline uses the request's key.
#[derive(From)]
pub(super) enum Stop {
    Unused(Unused),
    Declined(Decline),
    Hold(HoldFault),
}

/// The request that is running: who asks, and how to take its steps back.
pub(super) struct Running {
    pub(super) signer: PublicKey,
    pub(super) rights: Rights,
    pub(super) time: Timestamp,
    pub(super) scope: AccountId,
    /// Whether any of its steps reopens the scope.
    pub(super) reopens: bool,
    pub(super) assumes: Assumption,
    /// The slot that the leader has dealt, until a step takes it.
    pub(super) slot: Option<u32>,
    /// The account in that slot, and its nonce, once a step has taken it.
    pub(super) made: Option<OrderId>,
    /// Each account that a step may have changed, as it was before that step.
    pub(super) saved: Vec<(AccountId, Option<Account>)>,
    /// The result of each step so far, if the request has a step that may need them.
    pub(super) results: Vec<i128>,
}

impl Running {
    pub(super) fn new(
        signer: PublicKey,
        rights: Rights,
        time: Timestamp,
        scope: AccountId,
    ) -> Self {
        Self {
            signer,
            rights,
            time,
            scope,
            reopens: false,
            assumes: Assumption::Nothing,
            slot: None,
            made: None,
            saved: Vec::new(),
            results: Vec::new(),
        }
    }

    /// What comes of the request if the step at `position` fails.
    pub(super) fn outcome_of(&self, position: u8, stop: Stop) -> Result<Outcome, Unused> {
        match stop {
            Stop::Unused(why) => Err(why),
            Stop::Hold(fault) => Err(Unused::Hold(position, fault)),
            Stop::Declined(Decline::WrongCurrency) if self.assumes == Assumption::Currency => {
                Err(Unused::OtherCurrency)
            }
            Stop::Declined(why) => Ok(Outcome::Declined { step: position, why }),
        }
    }

    /// An account that a step has looked at, as it was before the request.
    pub(super) fn at_start(&self, id: AccountId) -> Option<Account> {
        self.saved.iter().find(|saved| saved.0 == id)?.1
    }
}

impl<A: PriorState> Execution<'_, A> {
    /// A batch takes its lane's nonce as a cancellation would, so it cannot run twice.
    pub(super) fn batch(&mut self, batch: &Batch, time: Timestamp) -> Result<(), Void> {
        let (signer, body) = (batch.signed.signer, &batch.signed.body);
        let lane_record = self.block.records.len() as u32;
        self.order(signer, &Order::Cancel(body.lane))?;

        let lane = self.slot(body.lane.payer).after().expect("it has just given an order");
        let is_powerless = self.rules.are_strict() && lane.is_reserved();
        let rights = if is_powerless { Rights::default() } else { lane.terms.role.rights() };
        let mut running = Running::new(signer, rights, time, body.lane.payer);
        let mut slots = batch.slots.iter().peekable();
        let (mut unused, mut made) = (Vec::new(), Vec::new());
        for ((position, request), screened) in (0u16..).zip(&body.requests).zip(&batch.screened) {
            self.look_ahead(&body.requests, position.into());
            running.slot = slots.next_if(|dealt| dealt.0 == position).map(|dealt| dealt.1);
            if *screened == Screened::Passed && self.pay_plainly(signer, request) {
                continue;
            }
            running.scope = request.id.scope;
            running.reopens = request.steps.contains(&Step::Close(request.id.scope, false));
            running.assumes = request.remarks.assumes;
            running.saved.clear();
            let result = match screened {
                Screened::Passed => self.request(&mut running, request),
                Screened::Repeated => Err(Unused::Repeated),
                Screened::Stale => Err(Unused::Stale),
                Screened::NameTaken => Err(Unused::NameTaken),
                Screened::NameElsewhere => Err(Unused::OtherBucket(request.id.scope)),
                Screened::Barred => Err(Unused::NotAllowed(request.id.scope)),
            };
            unused.extend(result.err().map(|why| (position, why)));
            made.extend(running.made.take().map(|id| (position, id)));
        }
        let signature = batch.signed.signature;
        self.block.batches.push(BatchRun { signature, lane_record, unused, made });
        Ok(())
    }

    fn request(&mut self, running: &mut Running, request: &KeyedRequest) -> Result<(), Unused> {
        let KeyedRequest { id, epoch, deadline, .. } = *request;
        let here = Home { shard: self.block.books.shard, epoch };
        if self.block.books.map.home(id.scope.bucket()) != here {
            return Err(Unused::Moved);
        }
        let is_owner = self.slot(id.scope).read(|scope| Some(scope?.obeys(running.signer)));
        let is_owner = is_owner.ok_or(Unused::NoSuchAccount(id.scope))?;
        // A lane that may freeze could reopen a payee anyway.
        let may_bind = running.rights.freeze || !request.binds();
        if !may_bind || (!is_owner && !self.may_use_key(running, request)) {
            return Err(Unused::NotAllowed(id.scope));
        }

        let outcome = if deadline.is_some_and(|deadline| running.time > deadline) {
            Outcome::Declined { step: 0, why: Decline::Expired }
        } else if request.travels() {
            self.set_out(running, request)?
        } else {
            self.all_or_nothing(running, request)?
        };
        self.block.records.push(Record::Requested(request.ended(outcome)));
        Ok(())
    }

    /// An officer uses a key of somebody else's account only to exercise its rights on that account,
    /// or to call off a request of its own.
    fn may_use_key(&self, running: &Running, request: &KeyedRequest) -> bool {
        let Running { signer, rights, .. } = *running;
        if !self.rules.are_strict() {
            return rights != Rights::default();
        }
        if request.steps.is_empty() {
            let are_its_own = request.keys().all(|id| id.key == id.key.twin_for(signer));
            return (rights.freeze || rights.recover) && are_its_own;
        }
        let is_covered = |step: &Step| match *step {
            Step::Freeze(id, _) | Step::Close(id, _) => rights.freeze && id == request.id.scope,
            Step::Rekey(id, _) => rights.recover && id == request.id.scope,
            Step::Pay(_)
            | Step::Sweep { .. }
            | Step::Hold { .. }
            | Step::Release(_)
            | Step::Limit { .. }
            | Step::Open { .. }
            | Step::Compute { .. }
            | Step::Check { .. }
            | Step::OpenChild { .. }
            | Step::Adjust { .. }
            | Step::RemoteDebits(..)
            | Step::Max(..)
            | Step::Min(..)
            | Step::Convert { .. }
            | Step::Capture { .. } => false,
        };
        request.steps.iter().all(is_covered)
    }

    fn all_or_nothing(
        &mut self,
        running: &mut Running,
        request: &KeyedRequest,
    ) -> Result<Outcome, Unused> {
        let (first, balances) = (self.block.records.len(), self.block.books.balances);
        let computes = request.steps.iter().skip(1).any(|it| matches!(it, Step::Compute { .. }));
        running.results.clear();
        for (position, step) in (0..).zip(&request.steps) {
            let known = self.block.records.len();
            let Err(stop) = self.step(running, step) else {
                if computes {
                    running.results.push(self.result_of(step, known));
                }
                continue;
            };
            self.take_back(running, first, balances);
            return running.outcome_of(position, stop);
        }
        self.give_tickets(first, request.binds() || self.is_binding(running, request));
        Ok(Outcome::Done { records: (self.block.records.len() - first) as u8 })
    }

    /// Undoes a request's steps, before which the block had `known` records and these `balances`.
    pub(super) fn take_back(&mut self, running: &mut Running, known: usize, balances: Amount) {
        for &(id, before) in running.saved.iter().rev() {
            self.slot(id).set(before);
        }
        running.made = None;
        self.block.books.undo_loans(&self.block.records[known..]);
        self.block.records.truncate(known);
        self.block.books.balances = balances;
    }

    /// A till pays one side of an exchange, or gives its source's money back. If a closing on another
    /// shard sent either back, one side would be paid alone, or the money would be stranded.
    fn is_binding(&self, running: &Running, request: &KeyedRequest) -> bool {
        let is_paid_by_a_till = |step: &Step| {
            let Step::Pay(leg) = step else { return false };
            running.at_start(leg.payer).is_some_and(|it| it.till().is_some())
        };
        match request.steps[..] {
            [Step::Pay(leg)] => self.gives_back(running, &leg),
            // A lane that may freeze could reopen the payee anyway. A custodian that has been
            // dismissed keeps its tills, and can still make exchanges with them.
            [Step::Pay(sell), Step::Pay(buy)] => {
                self.rules.are_strict()
                    && sell.payer != buy.payer
                    && (running.rights.freeze || sell.currency != buy.currency)
                    && request.steps.iter().any(is_paid_by_a_till)
            }
            _ => false,
        }
    }

    /// Channels are written only once no step can fail, since a gap in one would stop it for good.
    fn give_tickets(&mut self, first: usize, is_binding: bool) {
        for index in first..self.block.records.len() {
            if let Record::Sent(transfer, blank) = self.block.records[index] {
                let transfer =
                    Transfer { is_binding: is_binding || transfer.is_binding, ..transfer };
                let ticket = self.send(blank.destination, Receipt::Credit(transfer));
                self.block.records[index] = Record::Sent(transfer, ticket);
            }
        }
    }
}
