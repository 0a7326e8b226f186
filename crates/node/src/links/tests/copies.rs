//! Messages that are sent again while a slow link still carries them.

use kedge_ledger::{Hash, Height};
use kedge_wire::{CatchUp, Deposit, Label, Needless};

use super::*;
use crate::links::underway::Underway;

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
fn a_slow_link_carries_a_deposit_once_and_not_at_all_once_it_is_needless() {
    let mut network = Network::new();
    network.settings.send_queue_bytes = NonZeroU32::MAX;
    network.settings.receive_queue_bytes = 1000.try_into().unwrap();
    let (mut sender, mut receiver) = (network.start("shard-0-0"), network.start("main-0"));
    let deposit = |height| -> Message {
        Deposit::Keep(Height(height), Hash::default(), vec![7; 1 << 20].into()).into()
    };

    (0..66).chain([64, 65, 66]).for_each(|height| sender.send("main-0", deposit(height)));
    sender.links.withdraw(Needless::Proofs(Height(64)));
    sender.links.withdraw(Needless::Deposits(Height(65)));
    (0..65).chain([66]).for_each(|height| receiver.expect_message("shard-0-0", &deposit(height)));
    let mut gauges = Gauges::default();
    sender.links.gauge(&mut gauges);
    assert_eq!(gauges.get("links.send_queue_bytes").unwrap().used, 0);
}

/// On a very slow link, an answer spends most of its time in the sender's socket.
#[cfg(target_os = "linux")]
#[test]
fn an_answer_is_not_sent_again_while_the_kernel_still_has_some_of_it() {
    use std::io::{Read, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut far_end, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    let length_bytes: usize = std::iter::from_fn(|| socket.write(&[0; 1 << 14]).ok()).sum();

    let underway = Underway::default();
    underway.set_ends(Some([socket.local_addr().unwrap(), socket.peer_addr().unwrap()]));
    let label = Label::of(&records(1), length_bytes as u64).unwrap();
    let is_sent = || {
        let sent = underway.admit(label, records(1)).and_then(|it| underway.take(it, 0));
        sent.inspect(|_| underway.handle_written(length_bytes)).is_some()
    };
    assert_eq!([is_sent(), is_sent()], [true, false]);
    far_end.read_exact(&mut vec![0; length_bytes]).unwrap();
    eventually(|| is_sent().then_some(()));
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
