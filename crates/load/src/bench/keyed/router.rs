//! Which teller gets a call, and whether a second one gets it too.

use std::{
    pin::{Pin, pin},
    time::{Duration, Instant},
};

use futures_util::future::{Either, select};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    connections::{Lost, Request, Response, Teller, Tellers},
    health::Health,
    hedging::Hedging,
    outages::Outages,
};
use crate::{Counts, bench::clock::Clock};

/// A call that has taken the usual wait is looked at so many more times before it has taken twice that.
const LOOKS: u32 = 4;

type Answer = Result<Response, Lost>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Payment,
    Read,
}

pub(super) struct Router {
    tellers: Tellers,
    clock: Clock,
    /// If slow tellers are avoided: which those are, and the kind of call that they are timed by.
    health: Option<(Mutex<Health>, Kind)>,
    outages: Outages,
    /// By kind.
    hedging: [Mutex<Hedging>; 2],
}

impl Router {
    /// It avoids slow tellers if it is given a kind of call to time them by.
    pub(super) fn new(tellers: Tellers, clock: Clock, timed: Option<Kind>) -> Self {
        let health = timed.map(|kind| (Mutex::new(Health::new(tellers.regular.len())), kind));
        let outages = Outages::new(tellers.regular.len());
        Self { tellers, clock, health, outages, hedging: Default::default() }
    }

    /// While this runs, tellers that are down get no calls.
    pub(super) async fn watch_tellers(&self) {
        self.outages.watch(&self.tellers.regular).await;
    }

    /// Only those that it keeps.
    pub(super) fn counts(&self) -> Counts {
        Counts {
            resent: self.hedging.iter().map(|it| it.lock().resent).sum(),
            diverted: self.health.as_ref().map_or(0, |(it, _)| it.lock().diverted),
            ..Counts::default()
        }
    }

    /// Makes a call at its `turn`, and tells whether it went to two tellers.
    pub(super) async fn call(
        &self,
        kind: Kind,
        turn: usize,
        request: Request<'_>,
        end: Instant,
    ) -> (Answer, bool) {
        let in_turn = turn % self.tellers.regular.len();
        if self.health.is_none() && self.tellers.spares.is_empty() {
            return (self.tellers.regular[in_turn].call(request, end).await, false);
        }
        let teller = self.choose(in_turn);
        let (answer, was_resent) = self.hedged_call(kind, (teller, turn), request, end).await;
        let was_cut_short =
            matches!(answer, Err(Lost::Unsent | Lost::Unanswered)) && Instant::now() < end;
        if answer.is_ok() || !(was_cut_short || self.outages.is_down(teller)) {
            return (answer, was_resent);
        }
        // The first attempt has ended, so this is no extra load, and needs no budget.
        let other = self.choose((teller + 1) % self.tellers.regular.len());
        let again = self.hedged_call(kind, (other, turn), request, end);
        (Box::pin(again).await.0, true)
    }

    fn choose(&self, in_turn: usize) -> usize {
        let Some((health, _)) = &self.health else { return in_turn };
        health.lock().choose(self.clock.now_us(), in_turn, |it| self.outages.is_down(it))
    }

    async fn hedged_call(
        &self,
        kind: Kind,
        (teller, turn): (usize, usize),
        request: Request<'_>,
        end: Instant,
    ) -> (Answer, bool) {
        let (began_us, hedging) = (self.clock.now_us(), &self.hedging[kind as usize]);
        let mut first = Box::pin(self.timed_call(kind, teller, request, end));
        let usual = hedging.lock().begin(began_us);
        let (answer, was_resent) =
            if let Some(answer) = self.until_late(first.as_mut(), teller, usual).await {
                (answer, false)
            } else if let Some(second) = self.second(turn, teller)
                && hedging.lock().may_resend(self.clock.now_us())
            {
                (race(first, Box::pin(second.call(request, end))).await, true)
            } else {
                (first.await, false)
            };
        if is_served(&answer) {
            let now_us = self.clock.now_us();
            hedging.lock().note_answer(now_us, now_us - began_us);
        }
        (answer, was_resent)
    }

    async fn timed_call(
        &self,
        kind: Kind,
        teller: usize,
        request: Request<'_>,
        end: Instant,
    ) -> Answer {
        let health = self.health.as_ref().filter(|it| it.1 == kind).map(|it| &it.0);
        let began_us = self.clock.now_us();
        health.inspect(|it| it.lock().note_call(began_us, teller));
        let answer = self.tellers.regular[teller].call(request, end).await;
        let wait_us = is_served(&answer).then(|| self.clock.now_us() - began_us);
        health.inspect(|it| it.lock().note_end(teller, wait_us));
        answer
    }

    /// A call is late at twice the `usual` wait, or at once that if its teller is slow.
    async fn until_late(
        &self,
        mut call: Pin<&mut impl Future<Output = Answer>>,
        teller: usize,
        usual: Option<Duration>,
    ) -> Option<Answer> {
        let Some(usual) = usual else { return Some(call.await) };
        for look in 0..=LOOKS {
            if let Ok(answer) =
                timeout(if look == 0 { usual } else { usual / LOOKS }, &mut call).await
            {
                return Some(answer);
            }
            if self
                .health
                .as_ref()
                .is_some_and(|(it, _)| it.lock().is_slow(self.clock.now_us(), teller))
            {
                break;
            }
        }
        None
    }

    /// Where else to send a call that is late at the `first` teller.
    fn second(&self, turn: usize, first: usize) -> Option<&Teller> {
        let Tellers { regular, spares } = &self.tellers;
        let Some(next) = (turn / regular.len()).checked_rem(spares.len()) else {
            let mut health = self.health.as_ref()?.0.lock();
            return Some(&regular[health.other_than(first, |it| self.outages.is_down(it))?]);
        };
        spares[next..].iter().chain(&spares[..next]).find(|it| it.url() != regular[first].url())
    }
}

/// The first answer that serves the call, or else the last.
async fn race(one: impl Future<Output = Answer>, other: impl Future<Output = Answer>) -> Answer {
    match select(pin!(one), pin!(other)).await {
        Either::Left((answer, _)) | Either::Right((answer, _)) if is_served(&answer) => answer,
        Either::Left((_, other)) => other.await,
        Either::Right((_, one)) => one.await,
    }
}

fn is_served(answer: &Answer) -> bool {
    answer.as_ref().is_ok_and(|it| !matches!(it.status, 429 | 500..))
}
