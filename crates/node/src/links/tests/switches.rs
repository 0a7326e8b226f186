//! What it takes to raise a node to level 4.

use kedge_ledger::{Clause, Signed};
use kedge_service::Request;
use kedge_store::{Disk, MemoryDisk};
use kedge_wire::Gossip;

use super::*;
use crate::level::Switch;

const VERSION_AT_4: u8 = Message::VERSION + 2;

#[test]
fn a_peer_raises_a_node_only_by_showing_the_operators_switch() {
    let (ledger, mut network) = (Setup::new(2, [1]).build(), Network::new());
    let signed = ledger.amendment(&ledger.roster().roster, Clause::Level(Level::STRICT));
    let key = ledger.keys.main(Seat::ALL[0]);
    let forged = Switch::Signed(Signed::new(ledger.genesis.id(), signed.body.clone(), &key).into());
    let mut victim = network.start("shard-0-0");
    let (thief, _) = network.endpoint("main-0", &network.authority);
    let bare = [&[VERSION_AT_4], &control(1).encode()[1..]].concat();
    for bytes in [bare, borsh::to_vec(&(VERSION_AT_4, 0xffu8, forged)).unwrap()] {
        victim.expect_to_hang_up(&thief, &greeting(&thief, &[frame(&bytes), frame(&[])].concat()));
        assert_eq!(victim.links.endpoint.level.get(), Level::BASE);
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
    assert_eq!(third.links.endpoint.level.get(), Level::STRICT);
}

#[test]
fn a_node_has_its_switch_after_a_restart() {
    let (ledger, disk) = (Setup::new(2, [1]).build(), Arc::new(MemoryDisk::default()));
    let start = |level| NodeLevel::new(level, Some((disk.clone() as Arc<dyn Disk>, "it".into())));
    let signed = ledger.amendment(&ledger.roster().roster, Clause::Level(Level::STRICT));
    start(Level::BASE).raise_for(&ledger.genesis, &Request::Amend(signed.into())).unwrap();
    assert_eq!(start(Level::STRICT).switch().map(|it| it.level()), Some(Level::STRICT));
}

#[test]
fn nodes_that_have_all_lost_the_switch_take_it_from_a_roster_and_raise_a_new_one() {
    let (mut ledger, mut network) = (Setup::new(2, [1]).build(), Network::new());
    ledger.amend(Clause::Level(Level::STRICT));
    let [mut main, mut member, mut new] =
        ["main-0", "shard-0-0", "shard-1-0"].map(|it| network.start(it));
    for node in [&main, &member] {
        node.links.endpoint.level.raise(Level::STRICT).unwrap();
    }
    let roster = Message::from(Gossip::Roster(ledger.roster().into()));
    main.send("shard-0-0", roster.clone());
    member.expect_message("main-0", &roster);
    member.send("shard-1-0", control(1));
    new.expect_message("shard-0-0", &control(1));
    assert_eq!(new.links.endpoint.level.get(), Level::STRICT);
}

/// U33. A release that has really been switched shows no more than this.
#[test]
#[should_panic(expected = "it is raised")]
fn a_peer_cannot_raise_a_node_to_level_3() {
    let mut network = Network::new();
    let victim = network.start("shard-0-0");
    let (thief, _) = network.endpoint("main-0", &network.authority);
    let bare = [&[VERSION_AT_4 - 1], &control(1).encode()[1..]].concat();
    victim.expect_to_hang_up(&thief, &greeting(&thief, &[frame(&bare), frame(&[])].concat()));
    assert_eq!(victim.links.endpoint.level.get(), Level::BASE, "it is raised");
}
