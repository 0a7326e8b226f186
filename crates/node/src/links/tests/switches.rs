//! What it takes to raise a node, and what each level may send and hear.

use kedge_ledger::{Clause, Signed};
use kedge_service::Request;
use kedge_store::{Disk, MemoryDisk};
use kedge_wire::Gossip;

use super::*;
use crate::level::Switch;

const VERSION_AT_5: u8 = Message::VERSION + 3;

#[test]
fn a_peer_raises_a_node_only_by_showing_the_operators_switch() {
    let (ledger, mut network) = (old_ledger(), Network::new());
    let signed = ledger.amendment(&ledger.roster().roster, Clause::Level(Level::VERSIONED));
    let key = ledger.keys.main(Seat::ALL[0]);
    let forged = Switch::Signed(Signed::new(ledger.genesis.id(), signed.body.clone(), &key).into());
    let mut victim = network.start("shard-0-0");
    let (thief, _) = network.endpoint("main-0", &network.authority);
    let bare = [&[VERSION_AT_5], &control(1).encode()[1..]].concat();
    for bytes in [bare, borsh::to_vec(&(VERSION_AT_5, 0xffu8, forged)).unwrap()] {
        victim.expect_to_hang_up(&thief, &greeting(&thief, &[frame(&bytes), frame(&[])].concat()));
        assert_eq!(victim.links.endpoint.level.get(), Level::STRICT);
    }

    // The link is older than the switch.
    let mut honest = network.start("main-1");
    honest.send("shard-0-0", control(2));
    victim.expect_message("main-1", &control(2));
    honest.links.endpoint.level.raise_for(&ledger.genesis, &Request::Amend(signed.into())).unwrap();
    honest.send("shard-0-0", control(3));
    victim.expect_message("main-1", &control(3));

    let mut third = network.start("shard-1-0");
    victim.send("shard-1-0", control(4));
    third.expect_message("shard-0-0", &control(4));
    assert_eq!(third.links.endpoint.level.get(), Level::VERSIONED);
}

#[test]
fn a_node_has_its_switch_after_a_restart() {
    let (ledger, disk) = (old_ledger(), Arc::new(MemoryDisk::default()));
    let start = |level| NodeLevel::new(level, Some((disk.clone() as Arc<dyn Disk>, "it".into())));
    let signed = ledger.amendment(&ledger.roster().roster, Clause::Level(Level::VERSIONED));
    start(Level::STRICT).raise_for(&ledger.genesis, &Request::Amend(signed.into())).unwrap();
    assert_eq!(start(Level::VERSIONED).switch().map(|it| it.level()), Some(Level::VERSIONED));
}

#[test]
fn nodes_that_have_all_lost_the_switch_take_it_from_a_roster_and_raise_a_new_one() {
    let (mut ledger, mut network) = (old_ledger(), Network::new());
    ledger.amend(Clause::Level(Level::VERSIONED));
    let [mut main, mut member, mut new] =
        ["main-0", "shard-0-0", "shard-1-0"].map(|it| network.start(it));
    for node in [&main, &member] {
        node.links.endpoint.level.raise(Level::VERSIONED).unwrap();
    }
    let roster = Message::from(Gossip::Roster(ledger.roster().into()));
    main.send("shard-0-0", roster.clone());
    member.expect_message("main-0", &roster);
    member.send("shard-1-0", control(1));
    new.expect_message("shard-0-0", &control(1));
    assert_eq!(new.links.endpoint.level.get(), Level::VERSIONED);
}

#[test]
fn a_frame_of_a_level_that_this_build_lacks_is_not_heard_and_raises_an_alarm() {
    let too_high = Level(Level::highest().0 + 1);
    let (older, newer) = ("upgrade main-0", "upgrade this node");
    for (level, alarm) in [(Level::BASE, older), (Level::NEW_KEYS, older), (too_high, newer)] {
        let mut network = Network::new();
        let mut victim = network.start("shard-0-0");
        let (caller, _) = network.endpoint("main-0", &network.authority);
        let frames = [frame(&spelled_at(level, &control(1))), framed(&control(2))].concat();
        victim.expect_to_hang_up(&caller, &greeting(&caller, &frames));
        let endpoint = victim.links.endpoint.clone();
        assert!(endpoint.other_builds.alarms().any(|it| it.starts_with(alarm)));
        assert_eq!(endpoint.level.get(), Level::STRICT);

        let mut upgraded = network.start("main-0");
        upgraded.send("shard-0-0", control(3));
        victim.expect_message("main-0", &control(3));
        assert!(!endpoint.other_builds.alarms().any(|it| it.starts_with(older)));
    }
}

#[test]
fn a_message_above_its_senders_level_is_not_sent() {
    let (mut ledger, mut network) = (old_ledger(), Network::new());
    ledger.amend(Clause::Level(Level::VERSIONED));
    let (mut sender, mut receiver) = (network.start("main-0"), network.start("shard-0-0"));
    let roster = Message::from(Gossip::Roster(ledger.roster().into()));
    assert!(!sender.links.send(name("shard-0-0"), roster.clone()));
    sender.send("shard-0-0", control(1));
    receiver.expect_message("main-0", &control(1));

    let request = Request::Inform(ledger.roster().into());
    sender.links.endpoint.level.raise_for(&ledger.genesis, &request).unwrap();
    sender.send("shard-0-0", roster.clone());
    receiver.expect_message("main-0", &roster);
}
