//! Finding each shard's leader, and leaving one that has gone silent.
//!
//! If followers stand by a leader that this teller cannot reach, one of them becomes its **relay**.
//! That passes batches on, and is polled in place of the leader's watches.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{Height, SEATS, Seat, Ticket};
use kedge_service::{Bulk, Failure, Refusal, Request};

use crate::{Question, Response, Teller, Time, teller::Purpose};

/// After this long with no word from a leader that owes one, its colleagues are asked who leads. It is
/// longer than a leader holds a watch.
const SILENCE: Duration = Duration::from_millis(350);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The rest before trying the next member, when one fails. An election takes a few of these.
const FAILURE_PAUSE: Duration = Duration::from_millis(10);
/// The rest before following a redirection, in case two members name each other.
const REDIRECT_PAUSE: Duration = Duration::from_millis(1);
/// Had a leader that has been silent for this long stopped, its followers would name another.
const OUT_OF_REACH: Duration = Duration::from_secs(2);
/// The least time between two watches of a leader, which holds each, and of a relay, which does not.
const WATCH_GAPS: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(50));
/// When any question is given up.
pub(crate) const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The member that is believed to lead one shard, or else its relay.
pub(crate) struct Leader {
    pub(crate) seat: Seat,
    /// It is asked nothing before this.
    pub(crate) paused_until: Time,
    heard_at: Time,
    next_probe: Time,
    probes: usize,
    /// Since when each member has failed to answer a leader's questions, and until when.
    silences: [Option<(Time, Time)>; SEATS],
    /// The leader, if `seat` is its relay.
    beyond_relay: Option<Seat>,
}

impl Default for Leader {
    fn default() -> Self {
        let (paused_until, heard_at, next_probe, silences, beyond_relay) = Default::default();
        Self {
            seat: Seat::ALL[0],
            paused_until,
            heard_at,
            next_probe,
            probes: 0,
            silences,
            beyond_relay,
        }
    }
}

impl Leader {
    pub(crate) fn is_relay(&self) -> bool {
        self.beyond_relay.is_some()
    }

    /// Asks whether a block is final, and whether receipts have arrived.
    pub(crate) fn watch(&self, height: Option<Height>, tickets: Vec<Ticket>) -> Request {
        Request::Bulk(if self.is_relay() {
            Bulk::Arrivals(tickets)
        } else {
            Bulk::Watch { height, tickets }
        })
    }

    pub(crate) fn watch_gap(&self) -> Duration {
        if self.is_relay() { WATCH_GAPS.1 } else { WATCH_GAPS.0 }
    }

    /// Takes the response to a question that only a leader answers, which a seat was asked at a time.
    pub(crate) fn handle_response(
        &mut self,
        now: Time,
        (seat, at): (Seat, Time),
        response: &Response,
    ) {
        match response {
            None | Some(Err(Failure::Unknown)) => self.note_silence(seat, at, now),
            Some(_) => self.silences[seat.index()] = None,
        }
        if seat != self.seat {
            return;
        }
        self.heard_at = now;
        let (next, pause) = match *response {
            Some(Err(Failure::Refused(Refusal::NotLeader(leader)))) => {
                if !self.is_relay() && self.is_out_of_reach(now, leader) {
                    self.beyond_relay = Some(leader);
                    return;
                }
                (leader, REDIRECT_PAUSE)
            }
            None
            | Some(Err(
                Failure::Unknown
                | Failure::Refused(
                    Refusal::NoMajority | Refusal::CatchingUp | Refusal::NeedsOperator,
                ),
            )) => (seat.next(), FAILURE_PAUSE),
            Some(_) => return,
        };
        (self.seat, self.paused_until, self.beyond_relay) = (next, now + pause, None);
    }

    pub(crate) fn handle_probe(&mut self, now: Time, seat: Seat, response: &Response) {
        let leader = match response {
            Some(Ok(_)) => seat,
            Some(Err(Failure::Refused(Refusal::NotLeader(leader)))) => *leader,
            _ => return,
        };
        match self.beyond_relay {
            Some(unreached) if leader == unreached && seat != leader => {
                // A relay that has answered no probe either gives its place to this member.
                if seat == self.seat || now >= self.heard_at + 2 * SILENCE {
                    (self.seat, self.heard_at) = (seat, now);
                }
                return;
            }
            Some(_) => (self.beyond_relay, self.silences[leader.index()]) = (None, None),
            None if now < self.heard_at + SILENCE => return,
            None if seat != leader && self.is_out_of_reach(now, leader) => {
                (self.seat, self.heard_at, self.beyond_relay) = (seat, now, Some(leader));
                return;
            }
            None if leader == self.seat => return,
            None => {}
        }
        (self.seat, self.heard_at) = (leader, now);
    }

    fn note_silence(&mut self, seat: Seat, since: Time, now: Time) {
        let silence = &mut self.silences[seat.index()];
        let earlier = silence.filter(|&(_, until)| since <= until + OUT_OF_REACH);
        *silence = Some((earlier.map_or(since, |it| it.0.min(since)), now));
    }

    fn is_out_of_reach(&self, now: Time, seat: Seat) -> bool {
        let is_long = |(since, until)| until >= since + OUT_OF_REACH && now <= until + OUT_OF_REACH;
        self.silences[seat.index()].is_some_and(is_long)
    }

    /// The member to ask who leads, if the leader has said nothing since `owes_since`, or has a relay.
    fn next_to_probe(&mut self, now: Time, owes_since: Time) -> Option<Seat> {
        let silent_since = self.heard_at.max(owes_since);
        let is_silent = now >= silent_since + SILENCE;
        if !(is_silent || self.is_relay()) || now < self.next_probe {
            return None;
        }
        self.probes += 1;
        if let Some(leader) = self.beyond_relay.filter(|_| !is_silent) {
            self.next_probe = now + SILENCE;
            return Some([leader, self.seat][self.probes % 2]);
        }
        self.note_silence(self.seat, silent_since, now);
        self.next_probe = now + PROBE_INTERVAL;
        self.beyond_relay.unwrap_or(self.seat).others().nth(self.probes % (SEATS - 1))
    }
}

impl Teller {
    /// Gives up the questions that former leaders hold, and checks on leaders that are silent.
    pub(crate) fn review_leaders(&mut self) {
        let (now, shards) = (self.now, &self.shards);
        let lost = self.asked.extract_if(|_, asked| {
            let is_deposed = asked.purpose.is_for_leader()
                && shards.get(asked.shard).is_some_and(|it| it.leader.seat != asked.seat);
            now >= asked.at + if is_deposed { SILENCE } else { QUESTION_TIMEOUT }
        });
        for asked in BTreeMap::from_iter(lost).into_values() {
            self.conclude(asked, None);
        }

        let mut oldest = BTreeMap::new();
        for asked in self.asked.values().filter(|asked| asked.purpose.is_for_leader()) {
            let at = oldest.entry(asked.shard).or_insert(asked.at);
            *at = asked.at.min(*at);
        }
        for shard in self.shards.select(|view| view.leader.is_relay()) {
            oldest.entry(shard).or_insert(now);
        }
        let (has_calls, held) = (self.calls.weight() > 0, 2 * self.own_gap());
        for (shard, owes_since) in oldest.into_iter().filter(|_| has_calls) {
            if let Some(seat) = self.shard(shard).leader.next_to_probe(now, owes_since + held) {
                let watch = Bulk::Watch { height: Some(Height(0)), tickets: Vec::new() };
                self.ask(shard, seat, Question::Read(Request::Bulk(watch)), Purpose::Probe);
            }
        }
    }
}
