//! The promises, as checks. None of them uses the transition function.
//!
//! Some are made as things happen, from what is synced on the disks and sent over the network:
//!
//! - `logs`: whatever a client is shown is in an entry that three disks have synced (P1, P10), and
//!   no two entries ever share a position (P3).
//! - `anchors`: a header is anchored only once three members have endorsed it, two verifiers have
//!   accepted it and three main members have synced it (P9). Nothing is called final before that
//!   (P2), and no height ever gets a second header or main block (P3).
//! - `burns`: nothing is proved before three members have endorsed it, or sent before its CPU time
//!   is spent. No block costs less than is set, and no verifier accepts a forged proof (P9).
//! - `rosters`: every node goes by one history of amendments, all of them the operator's.
//!
//! The rest are made at the end, when every shard's whole feed is known:
//!
//! - `model`: the feeds obey the rules, as `kedge-model` restates them (P4, P5, P6).
//! - `wishes`: they hold only what was signed and not refused. Each key is used once, by a request
//!   that is done whole and in time, or is declined for the right reason.
//! - `answers`: every answer that any client ever got is true of those feeds, at an instant between
//!   its question and itself (P3, P7, P8). `moves` has those about buckets that move.

mod anchors;
mod answers;
mod bulk;
mod burns;
mod catalog;
mod events;
mod logs;
mod model;
mod moves;
mod preloads;
mod probes;
mod requests;
mod rosters;
mod streaming;
mod wishes;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_committee::Entry;
use kedge_ledger::{
    Account, AccountId, Amendment, Clause, Edition, Height, Input, MainHeight, NodeId, OrderId,
    Roster, ShardId, testing::Fixture,
};
use kedge_proof::Cost;
use kedge_service::{
    Answer, Counters, Failure, Finality, Recorded, Refusal, Reply, Request, RequestId,
};
use kedge_wire::Message;

#[cfg(test)]
pub(super) use self::burns::Burn;
pub(super) use self::catalog::LONG_AGO;
pub(super) use self::wishes::UsedKeys;
use self::{
    anchors::Anchors, burns::Burns, logs::Logs, model::Model, rosters::Rosters, wishes::Wishes,
};
use super::{
    agenda::{Time, seconds},
    coverage::Path,
    world::Response,
};

/// No fault lasts nearly this long, so no request has an excuse for taking longer.
const ANSWER_TIME: Duration = seconds(15);

/// A broken promise.
#[derive(Debug, derive_more::Display)]
#[display("{promise}: {what}")]
pub(super) struct Violation {
    pub(super) promise: &'static str,
    pub(super) what: String,
}

pub(super) type Check<T = ()> = Result<T, Violation>;

/// Ends the run unless a condition holds: `require!(condition, "P1", "what went wrong")`.
macro_rules! require {
    ($condition:expr, $promise:literal, $($what:tt)+) => {
        if !$condition {
            $crate::oracle::broken!($promise, $($what)+);
        }
    };
}

/// Ends the run.
macro_rules! broken {
    ($promise:literal, $($what:tt)+) => {
        return Err($crate::oracle::Violation { promise: $promise, what: format!($($what)+) })
    };
}
pub(super) use {broken, require};

/// A request, and all that had been reported by the time that it was made.
#[derive(Debug)]
struct Question {
    id: RequestId,
    node: NodeId,
    request: Request,
    at: Time,
    /// How many exchanges were over.
    after: usize,
    final_height: Height,
    main_height: MainHeight,
    edition: Edition,
}

pub(super) struct Oracle {
    origins: Vec<BTreeMap<AccountId, Account>>,
    pub(super) burns: Burns,
    /// Whether moves are sent to shards that never had the bucket, as only hostile scripts do.
    pub(super) has_stray_moves: bool,
    /// Whether a move may wait as long as the main shard is down, for a block to begin.
    pub(super) may_hold_moves: bool,
    logs: Logs,
    anchors: Anchors,
    rosters: Rosters,
    waiting: BTreeMap<RequestId, Question>,
    asked: u64,
    /// In order of answer.
    exchanges: Vec<(Question, Result<Reply, Failure>)>,
    wishes: Wishes,
}

impl Oracle {
    pub(super) fn new(fixture: &Fixture, cost: Cost) -> Self {
        let origin = |shard| fixture.origin(shard).sealed().accounts().collect();
        Self {
            origins: fixture.genesis.registry.shards().map(origin).collect(),
            burns: Burns::new(cost),
            has_stray_moves: false,
            may_hold_moves: false,
            logs: Logs::default(),
            anchors: Anchors::new(fixture.genesis.clone()),
            rosters: Rosters::new(&fixture.genesis),
            waiting: BTreeMap::new(),
            asked: 0,
            exchanges: Vec::new(),
            wishes: Wishes::default(),
        }
    }

    /// The highest block of `shard` that any of its members has reported as final.
    pub(super) fn final_height(&self, shard: ShardId) -> Height {
        self.anchors.reported[shard.index()]
    }

    /// The last block of `shard` for which an anchor exists, whether or not anybody has been told.
    pub(super) fn anchored_height(&self, shard: ShardId) -> Height {
        self.anchors.height(shard)
    }

    /// The block that took a nonce, once it is proved.
    pub(super) fn block_of(&self, id: OrderId) -> Option<Height> {
        self.anchors.first_blocks.get(&id).copied()
    }

    /// The highest anchored height that any node has reported.
    pub(super) fn main_height(&self) -> MainHeight {
        self.anchors.reported_main
    }

    /// The operator has signed `amendment`, so it may be made.
    pub(super) fn signed(&mut self, amendment: Amendment) {
        if let Clause::Committee(shard, _) = amendment.clause
            && shard.index() == self.origins.len()
        {
            self.origins.push(BTreeMap::new());
            self.anchors.expect(shard);
        }
        if let Clause::Currency(issue) = amendment.clause {
            self.wishes.issued(issue);
        }
        self.rosters.signed(amendment);
    }

    #[cfg(test)]
    pub(super) fn key_edition(&self, node: NodeId) -> kedge_ledger::Edition {
        self.rosters.key_edition(node)
    }

    pub(super) fn goes_by(&mut self, node: NodeId, roster: &Arc<Roster>) -> Check {
        self.rosters.shown(node, roster)
    }

    pub(super) fn asked(&mut self, at: Time, node: NodeId, request: &Request) -> RequestId {
        if let Request::SetProofCost { cpu_ms, .. } = *request {
            self.burns.note_cost(cpu_ms);
        }
        self.asked += 1;
        let id = RequestId(self.asked);
        let question = Question {
            id,
            node,
            request: request.clone(),
            at,
            after: self.exchanges.len(),
            final_height: shard_of(node).map_or(Height(0), |shard| self.final_height(shard)),
            main_height: self.main_height(),
            edition: self.rosters.reported,
        };
        self.waiting.insert(id, question);
        id
    }

    pub(super) fn undelivered(&mut self, id: RequestId) {
        self.waiting.remove(&id);
    }

    pub(super) fn waiting_at(&self, node: NodeId) -> Vec<RequestId> {
        self.waiting.values().filter(|it| it.node == node).map(|it| it.id).collect()
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub(super) fn check_patience(&self, now: Time) -> Check {
        let is_move = |it: &Question| matches!(&it.request, Request::Submit(it) if matches!(it.as_ref(), Input::Move(_)));
        match self.waiting.values().find(|it| !(self.may_hold_moves && is_move(it))) {
            Some(oldest) if now > oldest.at + ANSWER_TIME => {
                broken!("liveness", "no answer to {oldest:?}")
            }
            _ => Ok(()),
        }
    }

    pub(super) fn responded(
        &mut self,
        node: NodeId,
        id: RequestId,
        response: &Response,
        paths: &mut Counters<Path>,
    ) -> Check {
        let Some(question) = self.waiting.remove(&id).filter(|it| it.node == node) else {
            broken!("contract", "{node} answers {id:?} twice, or unasked");
        };
        if let Request::Submit(input) = &question.request
            && let Ok(input) = input.sound()
        {
            self.wishes.submitted(input, response);
        }
        let Some(answer) = response else { return Ok(()) };
        count(answer, paths);
        self.rosters.answered(&self.anchors.genesis, &question, answer)?;
        if let Ok(reply) = answer {
            self.check_reply(&question, reply)?;
        }
        if let (Request::Cut(Some(height)), Err(Failure::Refused(Refusal::NotYet))) =
            (&question.request, answer)
        {
            require!(
                *height > question.main_height,
                "P3",
                "{node} denies anchored height {height}"
            );
        }
        self.exchanges.push((question, answer.clone()));
        Ok(())
    }

    /// A story has put a majority's disks back, so they may hold an election again. Its terms must still be new.
    #[cfg(test)]
    pub(super) fn forget_elections(&mut self) {
        self.logs.forget_elections();
    }

    /// A story has put back old main disks, and lets them sign heights again.
    #[cfg(test)]
    pub(super) fn forget_main_blocks(&mut self) {
        self.anchors.main_blocks.clear();
    }

    /// `shard` has been rebuilt up to block `last`. Of its answers so far, only those that showed final
    /// blocks must still be true. Nothing that it has called final is forgotten.
    #[cfg(test)]
    pub(super) fn forget_after(&mut self, shard: ShardId, last: Height) -> Check {
        let reported = self.final_height(shard).max(self.anchored_height(shard));
        require!(reported <= last, "P2", "block {reported} of {shard} was final, and is lost");
        for (_, answer) in self.exchanges.iter_mut().filter(|it| shard_of(it.0.node) == Some(shard))
        {
            let shown = answer.as_ref().map(records_in).unwrap_or_default();
            let is_final = |it: &Recorded| it.place.height <= last;
            let is_page = matches!(answer, Ok(Reply::Feed(_) | Reply::Statement(_)));
            if shown.is_empty() || is_page || !shown.iter().all(is_final) {
                *answer = Err(Refusal::CatchingUp.into());
            }
        }
        Ok(())
    }

    /// A burn needs three endorsements of its block, or only committed pieces if blocks are streamed.
    pub(super) fn burn_began(
        &mut self,
        now: Time,
        (prover, span): (NodeId, kedge_proof::Span),
        segment: (Height, &[u8]),
        cpu: std::time::Duration,
    ) -> Check {
        let Err(early) = self.burns.began(now, prover, segment, cpu) else { return Ok(()) };
        if self.burns.began_early(now, (prover, span), segment, (cpu, &self.logs)) {
            Ok(())
        } else {
            Err(early)
        }
    }

    pub(super) fn synced(&mut self, node: NodeId, entry: &Entry) -> Check {
        for anchor in self.logs.synced(node, entry, &self.anchors)? {
            self.anchors.shown(&anchor, &self.logs)?;
        }
        Ok(())
    }

    /// Takes a message as its sender's honest code made it.
    pub(super) fn sent(&mut self, from: NodeId, to: NodeId, message: &Message) -> Check {
        self.rosters.check_level(from, message)?;
        if let Some(proof) = self.burns.sent(from, to, message)? {
            self.anchors.proved(&proof);
        }
        self.anchors.sent(from, message, &self.logs)
    }

    /// Takes a message as it goes out, which may be as a lie.
    pub(super) fn sent_in_fact(&mut self, from: NodeId, to: NodeId, message: &Message) {
        self.burns.sent_in_fact(from, to, message);
        self.anchors.sent_in_fact(from, message);
    }

    pub(super) fn finalised(&mut self, node: NodeId, finality: Finality) -> Check {
        let Some(shard) = shard_of(node) else { broken!("contract", "{node} reports finality") };
        self.anchors.finalised(shard, finality)
    }

    /// Judges the whole history, given every shard's feed once all payments are complete.
    pub(super) fn judge(
        &self,
        feeds: Vec<Vec<Recorded>>,
        paths: &mut Counters<Path>,
    ) -> Check<UsedKeys> {
        let (origin, signatures) = (
            (&self.anchors.genesis, &self.origins[..]),
            self.wishes.signatures(&feeds, &self.logs)?,
        );
        let model = Model::replay(origin, feeds, &signatures, paths)?;
        let used_keys = self.wishes.judge(&model)?;
        model.check_channels(&self.logs)?;
        self.rosters.judge(&self.anchors.genesis)?;
        self.anchors.check_against(&model)?;
        answers::check(&self.exchanges, &model, &self.anchors, self.has_stray_moves)?;
        Ok(used_keys)
    }

    fn check_reply(&mut self, question: &Question, reply: &Reply) -> Check {
        match (reply, shard_of(question.node)) {
            (Reply::Cut(all), _) if matches!(question.request, Request::Anchors(_)) => {
                all.iter().try_for_each(|anchor| self.anchors.shown(anchor, &self.logs))
            }
            (Reply::Cut(cut), _) => self.anchors.shown_cut(question, cut, &self.logs),
            (Reply::Openings { .. }, Some(shard)) => {
                self.logs.check_opened(shard, question, &self.origins)
            }
            (Reply::Batch(_) | Reply::Keys(_) | Reply::Requests(_), Some(shard)) => {
                self.check_keyed_reply(shard, &question.request, reply)
            }
            (reply, Some(shard)) => records_in(reply).iter().try_for_each(|recorded| {
                self.logs.check_durable(shard, recorded)?;
                let finality = |main_height| Finality {
                    height: recorded.place.height,
                    main_height,
                    rebuilds: 0,
                };
                recorded.anchored.map_or(Ok(()), |it| self.anchors.finalised(shard, finality(it)))
            }),
            _ => Ok(()),
        }
    }
}

/// Every record that a reply shows.
pub(super) fn records_in(reply: &Reply) -> Vec<Recorded> {
    let recorded = |answer: &Answer| match *answer {
        Answer::Recorded(recorded) | Answer::Replayed(recorded) | Answer::Conflict(recorded) => {
            Some(recorded)
        }
        Answer::Used | Answer::Elsewhere(_) => None,
    };
    match reply {
        Reply::Orders(answers) => answers.iter().filter_map(recorded).collect(),
        Reply::Record(found) => found.iter().copied().collect(),
        Reply::Statement(page) => page.items.iter().map(|line| line.recorded).collect(),
        Reply::Feed(page) => page.items.clone(),
        _ => Vec::new(),
    }
}

fn shard_of(node: NodeId) -> Option<ShardId> {
    match node {
        NodeId::Shard(shard, _) => Some(shard),
        NodeId::Main(_) | NodeId::Verifier(_) => None,
    }
}

fn count(answer: &Result<Reply, Failure>, paths: &mut Counters<Path>) {
    let any =
        |is: fn(&Answer) -> bool| matches!(answer, Ok(Reply::Orders(all)) if all.iter().any(is));
    paths.count(match answer {
        _ if any(|it| matches!(it, Answer::Conflict(_))) => Path::AnswersConflict,
        _ if any(|it| matches!(it, Answer::Used)) => Path::AnswersUsed,
        _ if any(|it| matches!(it, Answer::Elsewhere(_))) => Path::AnswersPartlyElsewhere,
        Ok(_) => Path::Answers,
        Err(Failure::Refused(Refusal::Elsewhere(_))) => Path::AnswersElsewhere,
        Err(Failure::Refused(Refusal::Earlier)) => Path::AnswersEarlier,
        Err(Failure::Unknown) => Path::AnswersUnknown,
        Err(Failure::Refused(Refusal::CatchingUp | Refusal::NeedsOperator)) => {
            Path::AnswersCatchingUp
        }
        Err(Failure::Refused(Refusal::HistoryIncomplete)) => Path::AnswersHistoryIncomplete,
        Err(Failure::Refused(Refusal::NoMajority)) => Path::AnswersNoMajority,
        Err(Failure::Refused(Refusal::NonceGap(_))) => Path::AnswersNonceGap,
        Err(Failure::Refused(Refusal::Overloaded { .. })) => Path::AnswersOverloaded,
        Err(Failure::Refused(_)) => Path::AnswersRefusedOtherwise,
    });
}
