//! Frames that are longer than any ordinary one.

use kedge_proof::Span;
use kedge_wire::{Gossip, MAX_COLLEAGUE_BYTES};

use super::*;

/// Has `node` send `main-0` a proof of this length, which is passed over.
fn send_in_vain(network: &mut Network, receiver: &mut Process, node: &str, length_bytes: usize) {
    let mut sender = network.start(node);
    sender.send("main-0", bulk(length_bytes));
    eventually(|| sender.links.send(name("main-0"), bulk(1)).then_some(()));
    receiver.expect_message(node, &bulk(1));
}

/// Has `node` tell `main-0` that a block can need a long proof.
fn vouch(network: &mut Network, receiver: &mut Process, node: &str) {
    let word = Message::from(Gossip::ProofLength(MAX_COLLEAGUE_BYTES as u32));
    let mut sender = network.start(node);
    sender.send("main-0", word.clone());
    receiver.expect_message(node, &word);
}

#[test]
fn a_long_proof_is_borne_out_neither_by_its_own_sender_nor_by_another_shard() {
    let mut network = Network::new();
    let mut receiver = network.start("main-0");
    for node in ["shard-0-0", "shard-0-0", "shard-1-1"] {
        send_in_vain(&mut network, &mut receiver, node, MAX_COLLEAGUE_BYTES);
    }
}

#[test]
fn a_long_proof_of_two_members_is_read_once_a_third_has_vouched_for_it() {
    let mut network = Network::new();
    let mut receiver = network.start("main-0");
    for node in ["shard-0-0", "shard-0-1"] {
        send_in_vain(&mut network, &mut receiver, node, MAX_COLLEAGUE_BYTES);
    }
    vouch(&mut network, &mut receiver, "shard-0-2");
    assert!(is_long_proof_read(&mut network.start("shard-0-0"), &mut receiver));
}

/// A short proof follows the long one, and is the first to arrive if that is passed over.
fn is_long_proof_read(sender: &mut Process, receiver: &mut Process) -> bool {
    for message in [bulk(MAX_COLLEAGUE_BYTES), bulk(1)] {
        eventually(|| sender.links.send(name("main-0"), message.clone()).then_some(()));
    }
    let first = eventually(|| match receiver.poll()? {
        Event::Message { message, .. } => Some(message),
        _ => None,
    });
    first.encode().len() > MAX_COLLEAGUE_BYTES
}

/// LI39. If its colleagues cannot reach the verifiers, its shard waits. A stolen member looks the same.
#[test]
#[should_panic(expected = "its long proof is never read")]
fn a_long_proof_is_read_though_only_one_member_reaches_the_verifier() {
    let mut network = Network::new();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("main-0"));
    sender.send("main-0", bulk(1));
    receiver.expect_message("shard-0-0", &bulk(1));
    let is_read = (0..3).any(|_| is_long_proof_read(&mut sender, &mut receiver));
    assert!(is_read, "its long proof is never read");
}

#[test]
fn a_long_proof_that_is_passed_over_twice_raises_an_alarm() {
    let mut network = Network::new();
    let mut receiver = network.start("main-0");
    for is_raised in [false, true] {
        send_in_vain(&mut network, &mut receiver, "shard-0-0", MAX_COLLEAGUE_BYTES);
        let alarms = String::from_iter(receiver.links.endpoint.refusals.alarms());
        assert_eq!(alarms.contains("a long proof of shard-0-0"), is_raised);
    }
}

#[test]
fn a_proof_is_not_borne_out_by_one_of_less_than_half_its_length() {
    let mut network = Network::new();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("main-0"));
    vouch(&mut network, &mut receiver, "shard-0-2");
    vouch(&mut network, &mut receiver, "shard-0-3");
    let proof = bulk(MAX_COLLEAGUE_BYTES / 2 - 100);
    sender.send("main-0", proof.clone());
    receiver.expect_message("shard-0-0", &proof);
    send_in_vain(&mut network, &mut receiver, "shard-0-1", MAX_COLLEAGUE_BYTES);
}

#[test]
fn a_verifier_gets_one_proof_after_another_that_is_too_long_for_a_colleague() {
    let mut network = Network::new();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("main-0"));
    send_in_vain(&mut network, &mut receiver, "shard-0-1", MAX_COLLEAGUE_BYTES);
    vouch(&mut network, &mut receiver, "shard-0-2");
    let proof = bulk(MAX_COLLEAGUE_BYTES + 1);
    for _ in 0..2 {
        eventually(|| sender.links.send(name("main-0"), proof.clone()).then_some(()));
        receiver.expect_message("shard-0-0", &proof);
    }
}

#[test]
fn a_segment_that_is_too_long_is_passed_over_and_costs_no_other_message() {
    let mut network = Network::new();
    network.settings.send_queue_bytes = NonZeroU32::MAX;
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("shard-0-1"));
    let segment = |length_bytes| {
        let (span, bytes) = (Span { start: 0, end: 1 }, vec![0; length_bytes].into());
        Message::from(ToShard::Segment { height: Height(1), span, bytes })
    };
    sender.send("shard-0-1", segment(MAX_COLLEAGUE_BYTES));
    sender.send("shard-0-1", segment(1));
    receiver.expect_message("shard-0-0", &segment(1));
}
