//! Reads of pruned history while members are down.

use super::*;
use crate::task::Work;

fn status_of(node: NodeId, keeps_longest: bool) -> Reply {
    let mut status = kedge_service::Status {
        node,
        readiness: Readiness::Healthy,
        waiting_for: None,
        alarms: Vec::new(),
        leader: None,
        leading: false,
        term: 1,
        sealed: Height(5),
        anchored: Height(5),
        main_height: MainHeight(5),
        edition: Edition(0),
        counters: Default::default(),
        gauges: Gauges::default(),
        waits: Default::default(),
        build: None,
        time: None,
        certificate_expiry: None,
        refusing: None,
        linked: Vec::new(),
        zone: None,
        drained: false,
        generation: Generation(0),
        seated_generations: Vec::new(),
        vacancies: Vec::new(),
        overdue: Vec::new(),
        unheard_shards: Vec::new(),
        excused: Vec::new(),
        called: Vec::new(),
        awaited: Vec::new(),
        damaged: false,
        has_run_before: None,
        needs_operator: false,
        awaited_committees: Vec::new(),
        last_entry: (1, 1),
        safe_to_stop: true,
    };
    status.counters.add(Counter::KeepsLongest, keeps_longest.into());
    Reply::Status(status.into())
}

#[test]
fn silent_members_are_done_without_only_if_a_majority_has_pruned_and_none_keeps_more() {
    let request = pay(2, 1, 4, 5).0.request().unwrap().clone();
    let busy = Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::ZERO };
    for (pruners, others_say, keeps_longest, is_gone) in [
        (4, None, true, true),
        (3, None, true, true),
        (4, Some(Refusal::CatchingUp), true, true),
        (4, Some(busy), true, false),
        (4, None, false, false),
        (4, Some(Refusal::CatchingUp), false, false),
        (2, None, true, false),
    ] {
        let mut rig = Rig::new();
        let call = rig.call([Task::read_key(request.id, true)], WaitFor::Acknowledged);
        let read = |node: NodeId, question: &Request| match question {
            Request::Query(_) if node.seat()?.index() < pruners => Some(Err(Refusal::NotKept)),
            Request::Query(_) => others_say.map(Err),
            Request::Status => Some(Ok(status_of(node, keeps_longest))),
            _ => member(node, question, 5, KeyStatus::Used(row_of(&request))),
        };
        rig.run(2100, read, execute);
        let is_not_kept = rig.outcome(call) == Err(Failure::Refused(Refusal::NotKept));
        assert_eq!(is_not_kept, is_gone, "{pruners} {others_say:?} {keeps_longest}");
    }
}

#[test]
fn a_resend_whose_block_is_gone_is_told_for_good_what_its_key_did() {
    let (parties, key) = ((account(2), account(4)), Key([1; 16]));
    let sweep = Task::sweep(parties, Currency::FIRST, Reference::default(), key.into()).unwrap();
    let request = sweep.0.request().unwrap().clone();
    let declined = Outcome::Declined { step: 0, why: kedge_ledger::Decline::Frozen };
    for (outcome, effect) in [
        (Outcome::Done { records: 1 }, crate::Effect::CarriedOut),
        (declined, crate::Effect::NoEffect),
    ] {
        let (place, digest) = (Place { height: Height(3), index: 1 }, request.digest);
        let row = KeyUse { digest, outcome, place, first: None };
        let mut rig = Rig::new();
        let call = rig.call([sweep.clone()], WaitFor::Acknowledged);
        let read = |node: NodeId, question: &Request| match question {
            Request::Query(_) => Some(Err(Refusal::NotKept)),
            Request::Status => Some(Ok(status_of(node, true))),
            _ => member(node, question, 5, KeyStatus::Used(row)),
        };
        rig.run(2100, read, execute);
        assert_eq!(rig.outcome(call), Err(Failure::Forgotten(effect)));
    }
}

/// TF1. The silent members' indexes may have a key that the others have lost, and a refusal is the
/// same for a loss as for a retention.
#[test]
#[should_panic(expected = "it waits for the silent members")]
fn a_search_for_a_pruned_key_ends_while_two_members_are_down() {
    let is_not_kept = |answering: usize| {
        let (id, since) = (pay(2, 1, 4, 5).0.key().unwrap(), (shard(0), Height(1)));
        let mut rig = Rig::new();
        let call = rig.call([Task(Work::ReadOldKey { id, since })], WaitFor::Acknowledged);
        let read = |node: NodeId, question: &Request| match question {
            _ if node.seat()?.index() >= answering => None,
            Request::DeepKeys(_) => Some(Err(Refusal::NotKept)),
            Request::Status => Some(Ok(status_of(node, true))),
            _ => honest(node, question),
        };
        rig.run(2100, read, execute);
        rig.outcome(call) == Err(Failure::Refused(Refusal::NotKept))
    };
    assert!(is_not_kept(SEATS - 1));
    assert!(is_not_kept(MAJORITY), "it waits for the silent members");
}
