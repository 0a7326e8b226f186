use kedge_committee::{Position, Term};

use super::*;

/// A member whose log has one entry for each letter, from index `first`. A dot is an empty entry.
fn member(first: u64, checkpoint: u64, letters: &str) -> Member {
    let at = |index| Position { term: Term(1), index: LogIndex(index) };
    let entries = (first..).zip(letters.bytes()).map(|(index, letter)| Entry {
        position: at(index),
        payload: Vec::from_iter((letter != b'.').then_some(letter)).into(),
    });
    let (checkpoint, entries) = (at(checkpoint), entries.collect());
    let (owner, overwritten, damage) = Default::default();
    let log = StoppedLog {
        owner,
        checkpoint,
        entries,
        overwritten,
        lacks_overwritten: false,
        is_adrift: false,
        damage,
    };
    Member { node: "shard-0-0".parse().unwrap(), ledger: String::new(), log }
}

/// For each, whether it holds all, and how many entries are at risk if it is kept.
fn choices(members: [Member; 2]) -> [(bool, usize); 2] {
    let choice = |kept| Choice::of(kept, &members);
    members.each_ref().map(choice).map(|it| (it.holds_all, it.entries_at_risk))
}

#[test]
fn padding_does_not_make_up_for_an_entry() {
    assert_eq!(choices([member(1, 0, "ab"), member(1, 0, "a....")]), [(true, 0), (false, 1)]);
}

#[test]
fn an_entry_is_at_risk_if_it_would_follow_other_entries() {
    assert_eq!(choices([member(1, 0, "a.c"), member(1, 0, "abc")]), [(false, 2), (false, 1)]);
}

#[test]
fn what_is_final_is_not_compared() {
    assert_eq!(choices([member(1, 2, "abc"), member(3, 3, "cd")]), [(false, 1), (true, 0)]);
}

#[test]
fn a_checkpoint_is_not_taken_to_hold_another_members_entries() {
    assert_eq!(choices([member(1, 0, "abc"), member(4, 3, "")]), [(false, 0), (false, 3)]);
}

#[test]
fn a_log_that_ends_before_a_checkpoint_does_not_hold_all() {
    assert_eq!(choices([member(1, 0, "a"), member(1, 3, "abc")]), [(false, 0), (true, 0)]);
}

#[test]
fn a_log_that_differs_before_a_checkpoint_does_not_hold_all() {
    assert_eq!(choices([member(1, 0, "a.cd"), member(1, 3, "abcd")]), [(false, 0), (false, 2)]);
}

#[test]
fn padding_is_not_taken_for_what_a_checkpoint_replaces() {
    assert_eq!(choices([member(1, 0, "....."), member(4, 3, "")]), [(false, 0), (true, 0)]);
}

#[test]
fn a_keyed_payment_at_risk_is_listed() {
    use kedge_ledger::{Height, Piece, Seen, testing::*};

    let (id, seen) = (key(0, "a"), Seen { shard: shard(0), rebuilds: 0, height: Height(0) });
    let lane = transfer(0, 0, 0, 0).id();
    let batch = Setup::new(1, [9]).build().batch(lane, seen, [request(id, [leg(0, 7, 5)])]);
    let piece = Piece { time: Default::default(), busy: Vec::new(), inputs: vec![batch] };
    let mut members = [member(1, 0, "."), member(1, 0, "a")];
    members[1].log.entries[0].payload = kedge_shard::Entry::Piece(piece).encode().into();
    let at_risk = Choice::of(&members[0], &members).orders_at_risk;
    assert_eq!(at_risk, [format!("key {id} pays 5 from 0 to 7")]);
}
