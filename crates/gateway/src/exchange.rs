//! One stream of the hot path: submissions and waits for receipts in, answers and finality out.
//!
//! One task both reads and writes, so a client that stops reading is no longer read. Nor is one whose
//! refusals are yet to be paid for, so sending again at once gains it nothing and costs the node little.

use std::{cell::LazyCell, collections::BTreeMap, mem, pin::pin, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Fuse, FusedFuture},
};
use kedge_api::{
    Error, HEARTBEAT, MAX_ASKS, Malformed,
    proto::{
        self,
        answers::{Item, item::Kind},
    },
    required,
};
use kedge_ledger::{Height, Input, Orders, Signed};
use kedge_service::{Failure, Refusal, Reply, Request};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{
    Answered, Call, Gateway, Responder,
    backend::Abandoned,
    inlet::Inlet,
    limits::{CROWDED, FULL},
    outlet::{Breakoff, Outlet},
    tokens::Caller,
};

/// The processor time that it takes to read a request and refuse it.
const REFUSAL_COST: Duration = Duration::from_micros(5);
/// What each order costs that was refused after its signature was checked, through its own fault.
/// It also bounds how much of the shard's room for early nonces one token can keep filled.
const FAULT_COST: Duration = Duration::from_micros(25);
/// How many gaps in its nonces a stream is excused for each order that it has had acknowledged, and
/// how many in all. A client that gives up on a payment cannot help the gaps behind it, and were it
/// kept waiting for those, it would give up on more.
const EXCUSES: (usize, usize) = (3, 65_536);
/// The most answers in one message.
const MESSAGE_ANSWERS: usize = 2048;
/// What the answer about one order or receipt takes while it waits to be encoded.
const ANSWER_BYTES: usize = 256;

pub(crate) struct Exchange<'a> {
    gateway: &'a Gateway,
    caller: &'a Caller,
    way_back: mpsc::UnboundedSender<Answered>,
    /// The requests that are with the checker or the backend, by tag.
    open: BTreeMap<u64, Open>,
    abandoned: Abandoned,
    next_tag: u64,
    orders: usize,
    deliveries: usize,
    /// The cost of its refusals that it has not begun to pay.
    debt: Duration,
    excuses: usize,
    await_height: Height,
    items: Vec<Item>,
}

#[derive(Clone, Copy)]
struct Open {
    id: u64,
    orders: usize,
    deliveries: usize,
    /// Whether its sender reads the ledger's own encoding.
    is_encoded: bool,
}

impl<'a> Exchange<'a> {
    /// Serves until the client has stopped sending and is owed nothing.
    pub(crate) async fn run(
        gateway: &'a Gateway,
        caller: &'a Caller,
        asks: Inlet,
        outlet: &Outlet<proto::Answers>,
    ) -> Result<(), Breakoff> {
        let (way_back, mut answers) = mpsc::unbounded_channel();
        let mut this = Self::new(gateway, caller, way_back);
        let mut finality = gateway.backend.finality();
        let mut paying: Fuse<BoxFuture<'a, ()>> = Fuse::terminated();
        let mut heartbeat = pin!(sleep_until(Instant::now()));
        let (mut told, mut is_due, mut is_reading) = (Height(0), true, true);
        let mut answered = Vec::new();
        loop {
            let current = *finality.borrow_and_update();
            let is_awaited = told < this.await_height && told < current.height;
            if mem::take(&mut is_due) || is_awaited || !this.items.is_empty() {
                told = current.height;
                let (items, anchored_height) = (mem::take(&mut this.items), current.main_height.0);
                // Answers pile up while this waits, and their requests' room is free by then.
                let owed = if outlet.is_full() { this.orders + this.deliveries } else { 0 };
                let _pages = outlet.charge(owed * ANSWER_BYTES)?;
                outlet
                    .send(proto::Answers {
                        items,
                        final_height: told.0,
                        anchored_height,
                        rebuilds: current.rebuilds,
                    })
                    .await?;
                heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
            }
            if paying.is_terminated() && !this.debt.is_zero() {
                let debt = mem::take(&mut this.debt);
                paying = caller.limits.pay_for_refusals(&caller.usage, debt).boxed().fuse();
            }
            let awaits_finality = told < this.await_height;
            let owes = this.orders + this.deliveries > 0 || awaits_finality;
            if !is_reading && !owes {
                return Ok(());
            }
            tokio::select! {
                message = asks.message(), if is_reading && paying.is_terminated() => {
                    if !owes {
                        heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
                    }
                    match message? {
                        Some(message) => this.admit(message)?,
                        None => is_reading = false,
                    }
                }
                _ = answers.recv_many(&mut answered, MESSAGE_ANSWERS) => {
                    mem::take(&mut answered).into_iter().for_each(|answer| this.answer(answer));
                }
                () = &mut paying => {}
                Ok(()) = finality.changed(), if awaits_finality => {}
                () = &mut heartbeat, if owes || !paying.is_terminated() => is_due = true,
            }
        }
    }

    fn new(
        gateway: &'a Gateway,
        caller: &'a Caller,
        way_back: mpsc::UnboundedSender<Answered>,
    ) -> Self {
        Self {
            gateway,
            caller,
            way_back,
            open: BTreeMap::new(),
            abandoned: Abandoned::default(),
            next_tag: 0,
            orders: 0,
            deliveries: 0,
            debt: Duration::ZERO,
            excuses: 0,
            await_height: Height(0),
            items: Vec::new(),
        }
    }

    fn admit(&mut self, mut asks: proto::Asks) -> Result<(), Malformed> {
        let count = asks.submissions.len() + asks.encoded_submissions.len() + asks.deliveries.len();
        if count.max(asks.abandoned.len()) > MAX_ASKS {
            return Err(Malformed(format!("a message can ask at most {MAX_ASKS} things")));
        }
        self.await_height = self.await_height.max(Height(asks.await_height));
        self.abandon(&asks.abandoned);
        self.turn_away_excess(&mut asks);
        let mut submissions = Vec::new();
        let plain = asks.submissions.into_iter();
        let plain = plain.map(|it| (it.id, required(it.orders, "orders"), false));
        let encoded = asks.encoded_submissions.iter().map(|it| (it.id, it.orders(), true));
        for (id, orders, is_encoded) in plain.chain(encoded) {
            match self.admit_orders(id, orders, is_encoded) {
                Ok(submission) => submissions.push(submission),
                Err(error) => self.refuse(id, error.into()),
            }
        }
        if !submissions.is_empty() {
            self.gateway.checker.check(self.caller, submissions);
        }
        let mut calls = Vec::new();
        for proto::asks::Await { id, ticket } in asks.deliveries {
            match self.admit_delivery(id, ticket) {
                Ok(call) => calls.push(call),
                Err(error) => self.refuse(id, error.into()),
            }
        }
        if !calls.is_empty() {
            self.gateway.backend.ask(calls);
        }
        Ok(())
    }

    /// An id may have crossed its answer. Ids rise, so the lowest are forgotten when there are too many.
    fn abandon(&self, ids: &[u64]) {
        let mut abandoned = self.abandoned.lock();
        abandoned.extend(ids);
        while abandoned.len() > self.open.len() {
            abandoned.pop_first();
        }
    }

    /// Refuses the submissions that the token may not queue, without looking at their orders.
    fn turn_away_excess(&mut self, asks: &mut proto::Asks) {
        let (plain, encoded) = (&mut asks.submissions, &mut asks.encoded_submissions);
        let now = Instant::now().into_std();
        let allowed = self.caller.usage.conduct.allow(now, plain.len() + encoded.len());
        let kept = allowed.min(plain.len());
        let excess = plain.drain(kept..).map(|it| it.id);
        let failure = LazyCell::new(|| proto::Failure::from(FULL));
        for id in excess.chain(encoded.drain(allowed - kept..).map(|it| it.id)) {
            self.refuse(id, failure.clone());
        }
    }

    fn admit_orders(
        &mut self,
        id: u64,
        signed: Result<Signed<Orders>, Malformed>,
        is_encoded: bool,
    ) -> Result<(Input, Responder), Error> {
        let signed = signed?;
        let (limits, orders) = (&self.caller.limits, signed.body.0.len().max(1));
        if self.orders + orders > limits.settings.orders_per_stream as usize {
            self.caller.usage.conduct.note_refusal(Instant::now().into_std());
            return Err(FULL);
        }
        let room = limits.take_orders(&self.caller.usage, orders)?;
        Ok((
            Input::Orders(signed),
            self.responder(Open { id, orders, deliveries: 0, is_encoded })
                .holding(room)
                .on_stream(id, self.abandoned.clone()),
        ))
    }

    fn admit_delivery(&mut self, id: u64, ticket: Option<proto::Ticket>) -> Result<Call, Error> {
        let request = Request::AwaitDelivery(required(ticket, "ticket")?);
        let limits = &self.caller.limits;
        if self.deliveries >= limits.settings.deliveries_per_stream as usize {
            return Err(FULL);
        }
        let room = limits.deliveries.take(&self.caller.usage.holdings, 1)?;
        let open = Open { id, orders: 0, deliveries: 1, is_encoded: false };
        let responder = self.responder(open).holding(room);
        Ok(Call { request, responder })
    }

    fn responder(&mut self, open: Open) -> Responder {
        self.orders += open.orders;
        self.deliveries += open.deliveries;
        self.next_tag = self.next_tag.wrapping_add(1);
        self.open.insert(self.next_tag, open);
        Responder::new(self.next_tag, self.way_back.clone())
    }

    fn answer(&mut self, (tag, answer): Answered) {
        let open = self.open.remove(&tag).expect("a responder answers once");
        self.abandoned.lock().remove(&open.id);
        self.orders -= open.orders;
        self.deliveries -= open.deliveries;
        self.debt += fault_cost(&mut self.excuses, &answer, open.orders);
        let kind = match answer {
            Ok(Reply::Orders(answers)) => {
                let run = open.is_encoded.then(|| proto::RecordRun::of(&answers)).flatten();
                run.map_or_else(|| Kind::Orders(answers.into()), Kind::Run)
            }
            Ok(Reply::Record(it)) => {
                Kind::Delivery(proto::MaybeRecord { record: it.map(Into::into) })
            }
            Ok(_) => return self.refuse(open.id, Error::Unknown.into()),
            // It has waited a second already. Were a whole gateway's worth of these paid for, no
            // stream would be read for another, and the shard would stand idle.
            Err(Failure::Refused(CROWDED)) => Kind::Failure(FULL.into()),
            Err(failure) => return self.refuse(open.id, Error::from(failure).into()),
        };
        self.items.push(Item { id: open.id, kind: Some(kind) });
    }

    fn refuse(&mut self, id: u64, failure: proto::Failure) {
        self.debt += REFUSAL_COST;
        self.items.push(Item { id, kind: Some(Kind::Failure(failure)) });
    }
}

/// What an answer about so many `orders` costs their sender, beyond that of any refusal.
fn fault_cost(excuses: &mut usize, answer: &Result<Reply, Failure>, orders: usize) -> Duration {
    let faults = match answer {
        Ok(_) => {
            *excuses = (*excuses + EXCUSES.0 * orders).min(EXCUSES.1);
            0
        }
        Err(Failure::Refused(Refusal::NonceGap(_))) => {
            let excused = orders.min(*excuses);
            *excuses -= excused;
            orders - excused
        }
        Err(Failure::Refused(refusal)) if refusal.retry_after().is_none() => orders,
        Err(_) => 0,
    };
    FAULT_COST * faults as u32
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Nonce, OrderId, testing::account};

    use super::*;

    #[test]
    fn gaps_are_free_only_to_a_stream_that_also_pays() {
        let next = OrderId { payer: account(0), nonce: Nonce(0) };
        let [gap, flaw] = [Refusal::NonceGap(next), Refusal::ZeroAmount].map(|it| Err(it.into()));
        let mut excuses = 0;
        assert_eq!(fault_cost(&mut excuses, &gap, 10), 10 * FAULT_COST);
        assert_eq!(fault_cost(&mut excuses, &Ok(Reply::Orders(Vec::new())), 2), Duration::ZERO);
        assert_eq!(fault_cost(&mut excuses, &flaw, 1), FAULT_COST);
        assert_eq!(fault_cost(&mut excuses, &gap, 10), 4 * FAULT_COST);
    }
}
