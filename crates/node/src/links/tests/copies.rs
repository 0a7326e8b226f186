//! Answers that are asked for again while a slow link still carries them.

use kedge_wire::CatchUp;

use super::*;

fn records(first: u64) -> Message {
    let parts = vec![(vec![7; 1 << 20].into(), true)];
    CatchUp::Archive { first, skipped: 0, parts }.into()
}

#[test]
fn a_slow_link_carries_an_answer_once_however_often_it_is_asked_for() {
    let mut network = Network::new();
    network.settings.send_queue_bytes = NonZeroU32::MAX;
    network.settings.receive_queue_bytes = 1000.try_into().unwrap();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("shard-0-1"));

    // Nobody empties the inbox yet, and the sockets' buffers hold far less than this.
    (0..64).for_each(|first| sender.send("shard-0-1", records(first)));
    for first in [64, 64, 65, 64, 65, 66] {
        sender.send("shard-0-1", records(first));
    }
    (0..=66).for_each(|first| receiver.expect_message("shard-0-0", &records(first)));
}

#[test]
fn an_answer_that_has_arrived_is_sent_again() {
    let mut network = Network::new();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("shard-0-1"));
    sender.send("shard-0-1", records(1));
    receiver.expect_message("shard-0-0", &records(1));
    eventually(|| {
        sender.links.send(name("shard-0-1"), records(1));
        matches!(receiver.poll()?, Event::Message { .. }).then_some(())
    });
}

#[test]
fn the_host_hears_of_a_long_message_before_it_is_whole() {
    let mut network = Network::new();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("shard-0-1"));
    sender.send("shard-0-1", records(1));
    let first = eventually(|| receiver.poll().filter(|it| !matches!(it, Event::LinkDown(_))));
    assert!(matches!(first, Event::Arriving { traffic: Traffic::Bulk, .. }), "{first:?}");
}
