//! Which submissions go into the log, and when their clients are answered.
//!
//! A submission is refused only here, before it is proposed. From then on its answer is what the
//! log made of its nonces or, if the term ends first, "unknown".
//!
//! Admission foresees what execution will do. It passes over *strangers*, the payers of a batch who
//! live elsewhere. So no bucket may be adopted between the judging of such a batch and its execution.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{
    AccountId, Appointment, Batch, Busy, Checked, EncodedRequests, Input, Invalid, Nonce, Opening,
    Order, OrderId, Orders, Signed, Size,
};
use kedge_service::{Counter, Failure, Overload, Refusal, Reply, RequestId};
use rustc_hash::FxHashMap;

use super::{
    Log, PIECE_BYTES,
    answers::{answer_opened, answer_openings, answer_orders},
    appointments, arrears,
    batches::{self, PendingBatches},
    custody,
    dealer::Dealer,
    early::{Early, Gap, Submission},
    room::Room,
};
use crate::{Action, Chain, context::Context, settings::millis};

/// When to try again if too many orders are pending. They are usually gone in milliseconds.
const QUEUE_RETRY: Duration = millis(50);
/// With so many orders pending, and the oldest in the log for this long, more would only lengthen the
/// queue. They are better left in the gateway, where tokens take turns.
const CONGESTED: (u64, Duration) = (8192, millis(250));

/// A client that waits for an entry to be applied.
struct Waiter {
    id: RequestId,
    asked: Asked,
    /// What this submission put in `next_nonces`, which is all that it may take out again.
    reserved: NextNonces,
    /// The slots that its requests were dealt.
    dealt: Vec<AccountId>,
}

type NextNonces = FxHashMap<AccountId, Nonce>;

enum Asked {
    Orders(Vec<Order>, Foreseen),
    Openings(Vec<Opening>),
    Appointments(Vec<Appointment>),
    Requests(Arc<EncodedRequests>),
}

#[derive(Default)]
struct Foreseen {
    /// The ascending positions of the orders that will not take their nonces by this submission.
    repeats: Vec<usize>,
    has_strangers: bool,
}

/// A piece in the making.
#[derive(Default)]
struct Draft {
    inputs: Vec<Checked>,
    size: Size,
    waiters: Vec<Waiter>,
    has_strangers: bool,
}

/// What a submission would add to the log.
enum Novelty {
    /// Nothing: all of it is applied, or never will be.
    Applied,
    /// Nothing: the rest is on its way.
    Pending,
    /// Something. These payers' next nonces would move on to here.
    New(NextNonces),
    /// It cannot be told yet.
    Early(Gap),
}

#[derive(Default)]
pub(crate) struct Admission {
    early: Early,
    drafts: VecDeque<Draft>,
    proposed: VecDeque<(LogIndex, Moment, Vec<Waiter>)>,
    /// Orders and openings that waiters have asked about.
    pending: usize,
    /// The next nonce of each payer who has orders that are drafted or proposed.
    next_nonces: NextNonces,
    batches: PendingBatches,
    dealer: Dealer,
    /// The last entry that adopts a bucket.
    last_adoption: LogIndex,
    /// What waits for that entry because it has strangers, for a keyed request of its payer, or for the
    /// shard to take up the strict rules.
    held: Vec<Submission>,
    /// Whether closings must wait for [lost credits](arrears).
    pub(super) is_in_arrears: bool,
}

impl Admission {
    pub(crate) fn submit(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        room: &Room,
        id: RequestId,
        input: Checked,
    ) {
        self.admit(context, chain, room, Submission { id, input, arrived: context.now });
    }

    /// Whether a draft would have to be judged again, if a bucket were adopted ahead of it.
    pub(crate) fn has_drafted_strangers(&self) -> bool {
        self.drafts.iter().any(|draft| draft.has_strangers)
    }

    pub(crate) fn note_adoption(&mut self, index: LogIndex) {
        self.last_adoption = index;
    }

    /// The size of all that is admitted and not yet proposed.
    pub(crate) fn drafted(&self) -> Size {
        self.drafts.iter().map(|draft| draft.size).sum()
    }

    /// How many orders are admitted and not yet acknowledged.
    pub(crate) fn pending(&self) -> u64 {
        self.pending as u64
    }

    /// How many more it should be given for now.
    pub(crate) fn orders_left(&self, context: &Context) -> u64 {
        let is_slow = self.proposed.front().is_some_and(|it| context.now.since(it.1) > CONGESTED.1);
        let most = context.settings.limits.pending_orders.max(1);
        if is_slow { most.min(CONGESTED.0) } else { most }.saturating_sub(self.pending())
    }

    /// Whether any of those are in the log.
    pub(crate) fn has_proposed(&self) -> bool {
        !self.proposed.is_empty()
    }

    /// Whether any submission waits until more has been applied.
    pub(crate) fn has_held(&self) -> bool {
        !self.held.is_empty()
    }

    /// How many wait for an earlier nonce.
    pub(crate) fn early(&self) -> u64 {
        self.early.operations()
    }

    /// Orders wait for a round, unless they have filled a piece.
    pub(crate) fn is_due(&self, is_round: bool) -> bool {
        self.drafts.len() > 1 || (is_round && !self.drafts.is_empty())
    }

    pub(crate) fn deadline(&self, context: &Context) -> Option<Moment> {
        self.early.deadline(context)
    }

    pub(crate) fn propose(
        &mut self,
        now: Moment,
        room: &mut Room,
        busy: impl Fn(&[Checked]) -> Vec<Busy>,
        log: &mut Log,
    ) {
        while let Some(draft) = self.drafts.pop_front() {
            match log.propose_piece(busy(&draft.inputs), draft.inputs) {
                Ok(index) => {
                    room.add_orders(draft.size);
                    self.proposed.push_back((index, now, draft.waiters));
                }
                Err(inputs) => return self.drafts.push_front(Draft { inputs, ..draft }),
            }
        }
    }

    pub(crate) fn expire(&mut self, context: &mut Context) {
        self.early.expire(context);
    }

    pub(crate) fn acknowledge(&mut self, context: &mut Context, chain: &Chain, room: &Room) {
        let applied = chain.applied().index;
        while let Some((.., waiters)) = self.proposed.pop_front_if(|(index, ..)| *index <= applied)
        {
            for waiter in waiters {
                self.pending -= waiter.asked.len();
                self.release(&waiter.reserved);
                waiter.dealt.iter().for_each(|&it| self.dealer.take_back(chain, it));
                if let Asked::Requests(signed) = &waiter.asked
                    && !waiter.reserved.is_empty()
                {
                    self.batches.remove(signed.signer);
                }
                waiter.answer(context, chain);
            }
        }
        if self.last_adoption <= applied && !self.held.is_empty() {
            self.batches.forget_held();
            for submission in std::mem::take(&mut self.held) {
                self.pending -= submission.operations();
                self.admit(context, chain, room, submission);
            }
        }
    }

    pub(crate) fn resign(self, context: &mut Context, refusal: Refusal) {
        for waiter in self.proposed.into_iter().flat_map(|(.., waiters)| waiters) {
            context.counters.count(Counter::SubmissionsUnknown);
            context.fail(waiter.id, Failure::Unknown);
        }
        let drafted = self.drafts.into_iter().flat_map(|draft| draft.waiters).map(|it| it.id);
        let waiting = self.held.iter().map(|it| it.id).chain(self.early.into_requests());
        drafted.chain(waiting).for_each(|id| context.fail(id, refusal));
    }

    /// Deals with a submission, and with the early ones that were waiting for it.
    fn admit(&mut self, context: &mut Context, chain: &Chain, room: &Room, first: Submission) {
        let mut moved = self.consider(context, chain, room, first);
        while let Some(&next) = moved.last() {
            match self.early.wake(next) {
                Some(woken) => moved.extend(self.consider(context, chain, room, woken)),
                None => drop(moved.pop()),
            }
        }
    }

    /// Deals with one submission, and gives the orders that early ones may have been waiting to be.
    fn consider(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        room: &Room,
        submission: Submission,
    ) -> Vec<OrderId> {
        let (id, mut awaited) = (submission.id, Vec::new());
        match self.judge(context, chain, room, &submission.input) {
            Err(Refusal::NoSuchAccount(account)) => context.act(Action::ConfirmAbsent(id, account)),
            Err(Refusal::NotOwner(_))
            | Ok((Novelty::Applied, Asked::Openings(_) | Asked::Appointments(_))) => {
                context.act(Action::Confirm(id, submission.input));
            }
            Err(refusal) => context.fail(id, refusal),
            Ok((Novelty::Applied, asked)) => Waiter::new(id, asked).answer(context, chain),
            Ok(_) if !context.rules(chain).are_strict() => self.hold(submission),
            Ok((Novelty::Early(gap), _)) => self.early.hold(context, submission, gap),
            Ok((_, asked))
                if asked.has_strangers() && self.last_adoption > chain.applied().index =>
            {
                self.hold(submission);
            }
            Ok((Novelty::New(_), _)) if self.batches.holds_back(submission.input.as_ref()) => {
                self.hold(submission);
            }
            Ok((Novelty::Pending, asked)) => self.wait(Waiter::new(id, asked)),
            Ok((Novelty::New(reserved), asked)) => {
                self.next_nonces.extend(&reserved);
                if !self.early.is_empty() {
                    awaited
                        .extend(reserved.iter().map(|(&payer, &nonce)| OrderId { payer, nonce }));
                }
                if let Asked::Requests(signed) = &asked {
                    self.batches.add(chain, signed);
                }
                let mut input = submission.input;
                input.bar(|batch, verdicts| {
                    custody::bar(chain, batch, verdicts);
                    if self.is_in_arrears {
                        arrears::put_off_closings(&batch.body, verdicts);
                    }
                });
                input.deal(|batch| self.dealer.deal(context, chain, batch));
                let dealt = input.as_ref().batch().into_iter().flat_map(Batch::dealt).collect();
                self.draft(input);
                self.wait(Waiter { id, asked, reserved, dealt });
            }
        }
        awaited
    }

    fn hold(&mut self, submission: Submission) {
        self.pending += submission.operations();
        self.held.push(submission);
    }

    fn judge(
        &self,
        context: &mut Context,
        chain: &Chain,
        room: &Room,
        input: &Checked,
    ) -> Result<(Novelty, Asked), Refusal> {
        let (novelty, asked) = match input.sound()? {
            Input::Orders(signed) => {
                let mut foreseen = Foreseen::default();
                let novelty = self.judge_orders(chain, signed, &mut foreseen)?;
                (novelty, Asked::Orders(signed.body.0.clone(), foreseen))
            }
            Input::Openings(signed) => {
                (judge_openings(chain, &signed.body.0)?, Asked::Openings(signed.body.0.clone()))
            }
            Input::Requests(batch) => {
                (self.judge_batch(chain, batch)?, Asked::Requests(batch.signed.clone()))
            }
            Input::Appointments(signed) => {
                let is_news = appointments::is_news(chain, &signed.body.0)?;
                let novelty =
                    if is_news { Novelty::New(NextNonces::default()) } else { Novelty::Applied };
                (novelty, Asked::Appointments(signed.body.0.clone()))
            }
            Input::Bundle(_)
            | Input::Move(_)
            | Input::Homes(_)
            | Input::Expiries(_)
            | Input::Amended(_) => {
                return Err(Refusal::WrongRole);
            }
        };
        let queue_is_full = self.pending() >= context.settings.limits.pending_orders.max(1);
        let verdict = match novelty {
            Novelty::Applied => Ok(()),
            _ if queue_is_full => {
                Err(Refusal::Overloaded { cause: Overload::Queue, retry_after: QUEUE_RETRY })
            }
            Novelty::Pending => Ok(()),
            _ => room.admits(context, self.drafted(), batches::size_when_dealt(input.as_ref())),
        };
        if let Err(Refusal::Overloaded { cause, .. }) = verdict {
            context.counters.count(refusal_counter(cause));
        }
        verdict.map(|()| (novelty, asked))
    }

    /// Admits only orders that will take their nonces, or whose nonces are taken by then. Payers who
    /// live elsewhere are passed over: a move may have parted them since they were signed for.
    /// Nothing about those has been checked, not even their owner, so nothing here may depend on them.
    fn judge_orders(
        &self,
        chain: &Chain,
        signed: &Signed<Orders>,
        Foreseen { repeats, has_strangers }: &mut Foreseen,
    ) -> Result<Novelty, Refusal> {
        let (mut moved, mut all_applied) = (FxHashMap::default(), true);
        moved.reserve(signed.body.0.len());
        let mut homes = signed.body.0.iter().map(|it| chain.map().home(it.id().payer.bucket()));
        if let Some(home) = homes.next().filter(|home| home.shard != chain.books().shard)
            && homes.all(|other| other == home)
        {
            return Err(Refusal::Elsewhere(home));
        }
        for (index, order) in signed.body.0.iter().enumerate() {
            chain.look_ahead(&signed.body.0, index);
            let id = order.id();
            let find = |payer| chain.account(payer).map_err(|_| Invalid::Elsewhere);
            let payer = match order.authorize(signed.signer, find) {
                Ok(payer) => payer,
                Err(Invalid::ZeroAmount) => return Err(Refusal::ZeroAmount),
                Err(Invalid::NoSuchPayer) => return Err(Refusal::NoSuchAccount(id.payer)),
                // An order that was paid is not refused because its payer has a new owner since.
                Err(Invalid::NotOwner) if is_taken(chain, id) => {
                    repeats.push(index);
                    continue;
                }
                Err(Invalid::NotOwner) => return Err(Refusal::NotOwner(id.payer)),
                Err(Invalid::Elsewhere) => {
                    repeats.push(index);
                    *has_strangers = true;
                    continue;
                }
            };
            let next = moved.get(&id.payer).or(self.next_nonces.get(&id.payer));
            let next = next.map_or(payer.nonce, |&next| next.max(payer.nonce));
            if id.nonce > next {
                return Ok(Novelty::Early(Gap { early: id, next }));
            }
            if id.nonce == next {
                moved.insert(id.payer, next.next());
            } else {
                repeats.push(index);
            }
            all_applied &= id.nonce < payer.nonce;
        }
        Ok(match (all_applied, moved.is_empty()) {
            (true, _) => Novelty::Applied,
            (false, true) => Novelty::Pending,
            (false, false) => Novelty::New(moved),
        })
    }

    /// A batch counts as a cancellation of its lane's nonce. Its signer keeps one at a time on a
    /// lane, so a nonce that is too high is a mistake, and has nothing to wait for.
    fn judge_batch(&self, chain: &Chain, batch: &Batch) -> Result<Novelty, Refusal> {
        // Slots are for a leader to deal, and never for a client.
        if !batch.slots.is_empty() {
            return Err(Refusal::Unsupported);
        }
        let OrderId { payer, nonce } = batch.signed.lane();
        let lane = chain.account(payer)?.ok_or(Refusal::NoSuchAccount(payer))?;
        if nonce >= lane.nonce && !lane.obeys(batch.signed.signer) {
            return Err(Refusal::NotOwner(payer));
        }
        let next = self.next_nonces.get(&payer).map_or(lane.nonce, |&next| next.max(lane.nonce));
        Ok(if nonce == next {
            Novelty::New(NextNonces::from_iter([(payer, next.next())]))
        } else if (lane.nonce..next).contains(&nonce) {
            Novelty::Pending
        } else {
            Novelty::Applied
        })
    }

    fn draft(&mut self, input: Checked) {
        let size = input.as_ref().size();
        match self.drafts.back_mut().filter(|draft| draft.size.bytes < PIECE_BYTES) {
            Some(draft) => {
                draft.inputs.push(input);
                draft.size = draft.size + size;
            }
            None => self.drafts.push_back(Draft { inputs: vec![input], size, ..Draft::default() }),
        }
    }

    /// Has `waiter` answered once everything admitted so far is applied.
    fn wait(&mut self, waiter: Waiter) {
        self.pending += waiter.asked.len();
        if let Some(draft) = self.drafts.back_mut() {
            draft.has_strangers |= waiter.asked.has_strangers();
            return draft.waiters.push(waiter);
        }
        let last = self.proposed.back_mut().map(|(.., waiters)| waiters);
        last.expect("what is pending is in a draft or a proposal").push(waiter);
    }

    /// Forgets the payers for whom no later submission has reserved a nonce.
    fn release(&mut self, reserved: &NextNonces) {
        for (payer, next) in reserved {
            if self.next_nonces.get(payer) == Some(next) {
                self.next_nonces.remove(payer);
            }
        }
    }
}

fn is_taken(chain: &Chain, id: OrderId) -> bool {
    matches!(chain.account(id.payer), Ok(Some(payer)) if id.nonce < payer.nonce)
}

fn judge_openings(chain: &Chain, openings: &[Opening]) -> Result<Novelty, Refusal> {
    let mut all_open = true;
    for opening in openings {
        all_open &= chain.account(opening.account)?.is_some();
    }
    Ok(if all_open { Novelty::Applied } else { Novelty::New(FxHashMap::default()) })
}

fn refusal_counter(cause: Overload) -> Counter {
    match cause {
        Overload::Queue => Counter::RefusedQueue,
        Overload::BlockFull => Counter::RefusedBlockFull,
        Overload::Unanchored => Counter::RefusedUnanchored,
        Overload::Disk => Counter::RefusedDisk,
    }
}

impl Asked {
    fn has_strangers(&self) -> bool {
        matches!(self, Self::Orders(_, foreseen) if foreseen.has_strangers)
    }

    fn len(&self) -> usize {
        match self {
            Self::Orders(orders, _) => orders.len(),
            Self::Openings(openings) => openings.len(),
            Self::Appointments(appointments) => appointments.len(),
            Self::Requests(signed) => signed.weight(),
        }
    }
}

impl Waiter {
    /// One that adds nothing to the log.
    fn new(id: RequestId, asked: Asked) -> Self {
        Self { id, asked, reserved: NextNonces::default(), dealt: Vec::new() }
    }

    /// Answers from the state alone, so the first answer and every later one show the same record.
    fn answer(self, context: &mut Context, chain: &Chain) {
        let action = match self.asked {
            Asked::Orders(orders, it) => answer_orders(chain, self.id, orders, &it.repeats),
            Asked::Openings(openings) => answer_openings(chain, self.id, &openings),
            Asked::Appointments(asked) => {
                appointments::results(chain, &asked).map(|it| answer_opened(chain, self.id, it))
            }
            Asked::Requests(signed) => {
                let answer =
                    batches::answer(chain, &signed, !self.reserved.is_empty()).map(Reply::Batch);
                Some(Action::Answer(self.id, answer.map_err(Failure::from)))
            }
        };
        // Admission foresees what execution will do. Were it ever wrong, no definite answer is safe.
        context.act(action.unwrap_or(Action::Answer(self.id, Err(Failure::Unknown))));
    }
}

#[cfg(test)]
#[path = "admission_tests.rs"]
mod tests;
