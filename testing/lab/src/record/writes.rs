//! Submissions, by each route. Every one is noted, whatever becomes of it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_client::{Error, EventKind, Stage, Submission};
use kedge_ledger::{Input, Opening, Openings, OrderId, Orders, Signed};
use kedge_service::{Answer, Opened, Recorded, Refusal, Reply};
use tokio::sync::oneshot;

use super::{
    session::{Call, Memory, Route, Session},
    translate,
};
use crate::history::{self, Outcome, Seen};

/// One for each order.
pub(super) type Answers = Vec<Result<Answer, Error>>;

/// One submission.
#[derive(Clone)]
pub(super) struct Attempt {
    pub(super) route: Route,
    pub(super) orders: Arc<Signed<Orders>>,
    /// How far the client or the front door is to follow it.
    pub(super) stage: Stage,
    /// For how long. A short time ends in mid-fault, where refused and unknown must be told apart.
    pub(super) timeout: Duration,
    pub(super) forged: bool,
}

impl Session {
    /// Its notes are made by a task of its own, so that they outlast a caller who gives up.
    pub(super) async fn submit(self: &Arc<Self>, attempt: Attempt) -> Answers {
        let (session, (answered, answers)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            let call = session.call(attempt.route);
            let result = match attempt.route {
                Route::Client => return call.pursue(&attempt, answered).await,
                Route::Door(node) => session.doors[&node].submit(call, &attempt).await,
                Route::Member(node) => {
                    let input = Input::Orders((*attempt.orders).clone());
                    session.client.node(node).submit(&input).await.map(|reply| match reply {
                        Reply::Orders(answers) => answers.into_iter().map(settled).collect(),
                        _ => Vec::new(),
                    })
                }
            };
            let count = attempt.orders.body.0.len();
            let answers = match result {
                Ok(answers) if answers.len() == count => answers,
                Ok(_) => {
                    vec![Err(Error::BadReply("the answers do not match the orders".into())); count]
                }
                Err(error) => vec![Err(error); count],
            };
            call.note_answers(&attempt, &answers);
            let _ = answered.send(answers);
        });
        answers.await.expect("every submission is answered")
    }

    /// Sends openings of one shard, through the client. Gives whether they were answered.
    pub(super) async fn open(&self, openings: &[Opening]) -> bool {
        let ledger = self.client.genesis().id();
        let signed = Signed::new(ledger, Openings(openings.to_vec()), &self.operator);
        let call = self.call(Route::Client);
        let result = self.client.submit_openings(signed).await;
        for (index, Opening { account, owner }) in openings.iter().enumerate() {
            let answer = match result.as_ref().map(|(results, _)| results[index]) {
                Ok(Opened::Open) => history::Opening::Open,
                Ok(Opened::Taken) => history::Opening::Taken,
                Err(error) => history::Opening::Failed(translate::failure(error)),
            };
            call.note(Seen::Open { account: account.get(), owner: owner.0, answer });
        }
        result.is_ok()
    }
}

/// An order that is sent elsewhere has been refused here.
fn settled(answer: Answer) -> Result<Answer, Error> {
    match answer {
        Answer::Elsewhere(home) => Err(Refusal::Elsewhere(home).into()),
        _ => Ok(answer),
    }
}

impl Call<'_> {
    pub(super) fn note_progress(
        &self,
        id: OrderId,
        is_final: bool,
        outcome: Option<Outcome>,
        delivery: Option<Recorded>,
    ) {
        let id = translate::id(id);
        let delivery = delivery.and_then(|it| {
            let ticket = translate::ticket(it.record.arrival()?);
            Some(Seen::Delivery { ticket, entry: Some(translate::entry(it)) })
        });
        let notes = [
            is_final.then_some(Seen::Final(id)),
            outcome.map(|it| Seen::Outcome(id, it)),
            delivery,
        ];
        notes.into_iter().flatten().for_each(|seen| self.note(seen));
    }

    /// Submits through the client's pipeline, answers as soon as it can, and notes the later news.
    async fn pursue(self, attempt: &Attempt, answered: oneshot::Sender<Answers>) {
        let (pipeline, mut events) = self.session.client.pipeline();
        let (orders, now) = ((*attempt.orders).clone(), Instant::now());
        let (give_up, deadline) = (Some(now + attempt.timeout / 10), now + attempt.timeout);
        pipeline.submit(Submission { tag: 0, orders, until: attempt.stage, give_up, deadline });
        drop(pipeline);

        let (mut answers, mut answered) = (vec![None; attempt.orders.body.0.len()], Some(answered));
        while let Some(batch) = events.recv().await {
            for event in batch {
                let slot = &mut answers[event.index as usize];
                let id = attempt.orders.body.0[event.index as usize].id();
                let arrived = |outcome, it| self.note_progress(id, false, Some(outcome), Some(it));
                match event.kind {
                    EventKind::Acknowledged { recorded, .. } => {
                        *slot = Some(Ok(Answer::Recorded(recorded)));
                    }
                    EventKind::Conflict(it) | EventKind::Lookalike(it) => {
                        *slot = Some(Ok(Answer::Conflict(it)))
                    }
                    EventKind::Refused(error) => *slot = Some(Err(error)),
                    EventKind::Unknown => *slot = Some(Err(Error::Unknown)),
                    EventKind::NotKept => *slot = Some(Err(kedge_service::Refusal::NotKept.into())),
                    EventKind::Final => self.note_at(event.at, Seen::Final(translate::id(id))),
                    EventKind::Credited(it) => arrived(Outcome::Credited, it),
                    EventKind::Returned(it) => arrived(Outcome::Returned, it),
                    EventKind::InDoubt | EventKind::Expired => {}
                }
            }
            if let Some(answered) = answered.take_if(|_| answers.iter().all(Option::is_some)) {
                let answers = answers.iter().flatten().cloned().collect();
                self.note_answers(attempt, &answers);
                let _ = answered.send(answers);
            }
        }
    }

    fn note_answers(&self, Attempt { orders, forged, .. }: &Attempt, answers: &Answers) {
        let pairs = orders.body.0.iter().zip(answers);
        let pairs =
            pairs.map(|(order, answer)| (translate::order(*order), translate::answer(answer)));
        self.note(Seen::Submit { orders: pairs.collect(), forged: *forged });
        if let Some(&Ok(Answer::Recorded(recorded) | Answer::Replayed(recorded))) =
            answers.last().filter(|_| !forged)
        {
            self.session.remember(Memory { orders: orders.clone(), recorded });
        }
    }
}
