//! Finding each shard's leader, and leaving one that has gone silent.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{Height, SEATS, Seat};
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
/// When any question is given up.
pub(crate) const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The member that is believed to lead one shard.
pub(crate) struct Leader {
    pub(crate) seat: Seat,
    /// It is asked nothing before this.
    pub(crate) paused_until: Time,
    heard_at: Time,
    next_probe: Time,
    probes: usize,
}

impl Default for Leader {
    fn default() -> Self {
        let (paused_until, heard_at, next_probe) = Default::default();
        Self { seat: Seat::ALL[0], paused_until, heard_at, next_probe, probes: 0 }
    }
}

impl Leader {
    /// Takes the response to a question that only a leader answers.
    pub(crate) fn handle_response(&mut self, now: Time, seat: Seat, response: &Response) {
        if seat != self.seat {
            return;
        }
        self.heard_at = now;
        let (next, pause) = match response {
            Some(Err(Failure::Refused(Refusal::NotLeader(leader)))) => (*leader, REDIRECT_PAUSE),
            None
            | Some(Err(
                Failure::Unknown
                | Failure::Refused(
                    Refusal::NoMajority | Refusal::CatchingUp | Refusal::NeedsOperator,
                ),
            )) => (seat.next(), FAILURE_PAUSE),
            Some(_) => return,
        };
        (self.seat, self.paused_until) = (next, now + pause);
    }

    pub(crate) fn handle_probe(&mut self, now: Time, seat: Seat, response: &Response) {
        let leader = match response {
            Some(Ok(_)) => seat,
            Some(Err(Failure::Refused(Refusal::NotLeader(leader)))) => *leader,
            _ => return,
        };
        if leader != self.seat && now >= self.heard_at + SILENCE {
            (self.seat, self.heard_at) = (leader, now);
        }
    }

    /// The colleague to ask who leads, if the leader has said nothing since `owes_since`.
    fn next_to_probe(&mut self, now: Time, owes_since: Time) -> Option<Seat> {
        if now < self.heard_at.max(owes_since) + SILENCE || now < self.next_probe {
            return None;
        }
        self.next_probe = now + PROBE_INTERVAL;
        self.probes += 1;
        self.seat.others().nth(self.probes % (SEATS - 1))
    }
}

impl Teller {
    /// Gives up the questions that former leaders hold, and checks on leaders that are silent.
    pub(crate) fn review_leaders(&mut self) {
        let (now, shards) = (self.now, &self.shards);
        let lost = self.asked.extract_if(.., |_, asked| {
            let is_deposed =
                asked.purpose.is_for_leader() && shards[&asked.shard].leader.seat != asked.seat;
            now >= asked.at + if is_deposed { SILENCE } else { QUESTION_TIMEOUT }
        });
        for (_, asked) in Vec::from_iter(lost) {
            self.conclude(asked, None);
        }

        let mut oldest = BTreeMap::new();
        for asked in self.asked.values().filter(|asked| asked.purpose.is_for_leader()) {
            oldest.entry(asked.shard).or_insert(asked.at);
        }
        for (shard, owes_since) in oldest {
            if let Some(seat) = self.shard(shard).leader.next_to_probe(now, owes_since) {
                let watch = Bulk::Watch { height: Some(Height(0)), tickets: Vec::new() };
                self.ask(shard, seat, Question::Read(Request::Bulk(watch)), Purpose::Probe);
            }
        }
    }
}
