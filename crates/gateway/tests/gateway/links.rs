//! A teller's link has the checks of gRPC, and no question on it waits for another.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use kedge_client::*;
use kedge_ledger::{testing::*, *};
use kedge_service::{Cadence, Catalog, CatalogReply, KeyLookup, MAX_BULK, Refusal, Reply, Request};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use crate::{fake::Mood, rig::*};

struct Teller {
    link: Link,
    heard: mpsc::UnboundedReceiver<Heard>,
    /// In the order in which they came.
    answers: Vec<(u64, Result<Reply, Error>)>,
}

impl Teller {
    fn new(client: &Client) -> Self {
        let (way_back, heard) = mpsc::unbounded_channel();
        let link = client.node(member(0, 0)).link(move |it| drop(way_back.send(it)));
        Self { link, heard, answers: Vec::new() }
    }

    fn read_balances(&self, ids: RangeInclusive<u64>) {
        self.link.send(ids.map(|id| (id, Ask::Read(Request::Account(account(0))))));
    }

    async fn next(&mut self, count: usize) -> Vec<(u64, Result<Reply, Error>)> {
        while self.answers.len() < count {
            self.answers.extend(timeout(LONG, self.heard.recv()).await.unwrap().unwrap().answers);
        }
        self.answers.drain(..count).collect()
    }

    async fn errors(&mut self, count: usize) -> Vec<Option<Error>> {
        BTreeMap::from_iter(self.next(count).await).into_values().map(Result::err).collect()
    }
}

fn payment(rig: &Rig, nonce: u64) -> Ask {
    Ask::Submit(Input::Orders(rig.signed(transfer(0, nonce, 2, 1))))
}

#[tokio::test]
async fn each_question_of_a_frame_gets_its_own_answer_and_a_reader_cannot_pay() {
    let rig = Rig::new();
    for (scope, refusal) in [(Scope::Read, Some(Error::Forbidden(Scope::Pay))), (Scope::Pay, None)]
    {
        let mut teller = Teller::new(&rig.client_with(token(&rig.ledger, scope)));
        let lookup = Request::Keys(KeyLookup { keys: Vec::new(), fresh: false });
        let reads = [Request::Account(account(0)), lookup, Request::HandOver].map(Ask::Read);
        teller.link.send((1..).zip(reads.into_iter().chain([payment(&rig, 0)])));
        let instruction = Some(Error::Forbidden(Scope::Operate));
        assert_eq!(teller.errors(4).await, [None, refusal.clone(), instruction, refusal]);
    }
    assert_eq!(rig.balance(0), FUNDS - 1);
}

#[tokio::test]
async fn a_link_with_a_bad_token_reaches_nothing_and_is_told_why() {
    let rig = Rig::new();
    let (id, grant) = (rig.ledger.genesis.id(), Grant { id: 1, scope: Scope::Pay });
    for (token, error) in [
        (Token::issue(id, &SecretKey::from_seed([9; 32]), grant), TokenError::NotIssued),
        (Token::expiring(id, &rig.ledger.keys.operator(), grant, 1), TokenError::Expired),
    ] {
        let mut teller = Teller::new(&rig.client_with(token));
        teller.link.send([(1, payment(&rig, 0))].into_iter());
        assert_eq!(teller.errors(1).await, [Some(error.into())]);
    }
    assert_eq!(rig.world().attempts, []);
}

#[tokio::test]
async fn a_revocation_ends_an_open_link_and_its_reads() {
    let rig = Rig::new();
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Hoards);
    teller.read_balances(1..=1);
    rig.until(|world| world.hoard.len() == 1).await;
    rig.revoke(member(0, 0));
    rig.world().relent();
    teller.link.send([(2, payment(&rig, 0))].into_iter());
    assert_eq!(teller.errors(2).await, [(); 2].map(|()| Some(TokenError::Revoked.into())));
    assert_eq!(rig.world().attempts, []);
}

#[tokio::test]
async fn short_answers_pass_a_long_one_and_one_that_is_held() {
    let rig = Rig::new();
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Mute);
    teller.link.send([(1, payment(&rig, 0))].into_iter());
    rig.until(|world| world.hoard.len() == 1).await;
    let long = Request::Catalog(Catalog::Accounts(vec![account(0).into(); MAX_BULK]));
    teller.link.send((2..).zip([long, Request::Account(account(0))].map(Ask::Read)));
    let answers = teller.next(2).await;
    let [(3, Ok(_)), (2, Ok(Reply::Catalog(CatalogReply::Accounts(all))))] = &answers[..] else {
        panic!("{:?}", Vec::from_iter(answers.iter().map(|(id, it)| (id, it.is_ok()))));
    };
    assert_eq!(all.len(), MAX_BULK);
}

#[tokio::test]
async fn what_a_dead_member_owed_fails_and_is_not_called_refused() {
    let mut rig = Rig::new();
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Mute);
    teller.link.send([(1, payment(&rig, 0))].into_iter());
    rig.until(|world| world.hoard.len() == 1).await;
    rig.kill(member(0, 0));
    teller.read_balances(2..=2);
    let errors = teller.errors(2).await;
    assert!(matches!(errors[0], Some(Error::Unreachable(_) | Error::Unknown)), "{errors:?}");
}

#[tokio::test]
async fn a_question_that_its_member_never_answers_is_given_up_at_both_ends() {
    let rig = Rig::new();
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Hoards);
    teller.read_balances(1..=1);
    assert!(matches!(teller.errors(1).await[..], [Some(Error::Unreachable(_))]));
    rig.until(|world| world.hoard[0].1.responder.is_abandoned()).await;
    rig.world().relent();
    teller.read_balances(2..=2);
    assert_eq!(teller.errors(1).await, [None]);
}

#[tokio::test]
async fn questions_past_a_limit_are_refused_and_the_link_goes_on() {
    let rig = Rig::with(kedge_gateway::Settings { pages: 16, ..Default::default() });
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Hoards);
    teller.read_balances(1..=20);
    let is_crowded = |it: &_| matches!(it, Some(Error::Refused(Refusal::Overloaded { .. })));
    assert!(teller.errors(8).await.iter().all(is_crowded));
    rig.world().relent();
    assert_eq!(teller.errors(12).await, [const { None }; 12]);
}

#[tokio::test]
async fn many_busy_links_are_told_to_slow_down_and_when_the_log_has_a_round() {
    let rig = Rig::new();
    let mut tellers = Vec::from_iter((0..16).map(|_| Teller::new(&rig.client)));
    let (start, mut told, mut until_round) = (Instant::now(), None, None);
    for id in 1.. {
        tellers.iter().for_each(|teller| teller.read_balances(id..=id));
        sleep(Duration::from_millis(10)).await;
        while let Ok(heard) = tellers[0].heard.try_recv() {
            told = heard.cadence.or(told);
            until_round = heard.timings.iter().find_map(|(_, it)| it.until_round).or(until_round);
        }
        if told == Some(Cadence::among(16)) && until_round >= Some(Duration::from_secs(60)) {
            break;
        }
        assert!(start.elapsed() < LONG, "{told:?}");
    }
}

#[tokio::test]
async fn an_answer_that_is_held_for_its_frame_comes_though_the_rest_never_does() {
    let rig = Rig::new();
    let mut teller = Teller::new(&rig.client);
    rig.set_mood(member(0, 0), Mood::Mute);
    let asks = [payment(&rig, 0), Ask::Read(Request::Account(account(0)))];
    let began = Instant::now();
    teller.link.send_with_hold((1..).zip(asks), Duration::from_millis(20));
    assert!(matches!(teller.next(1).await[..], [(2, Ok(_))]));
    assert!(began.elapsed() >= Duration::from_millis(20));
}

/// Gives what it is told to, and nothing once that is used up.
struct Scripted(parking_lot::Mutex<Vec<Result<Reply, Error>>>);

impl Shortcut for Scripted {
    fn first_seat(&self, _: ShardId) -> Option<Seat> {
        Some(Seat::ALL[0])
    }

    fn ask(&self, _: NodeId, _: &Request) -> Option<oneshot::Receiver<Result<Reply, Error>>> {
        let (way_back, answer) = oneshot::channel();
        way_back.send(self.0.lock().pop()?).ok().map(|()| answer)
    }
}

#[tokio::test]
async fn a_read_that_a_link_loses_or_has_no_room_for_goes_by_grpc() {
    let rig = Rig::new();
    let script = vec![Err(Error::Unreachable("cut".into())), Ok(Reply::Account(None))];
    let node = rig.client.with_shortcut(Arc::new(Scripted(script.into()))).node(member(0, 0));
    for is_found in [false, true, true] {
        let reply = node.ask(Request::Account(account(0))).await;
        assert!(matches!(reply, Ok(Reply::Account(it)) if it.is_some() == is_found));
    }
}
