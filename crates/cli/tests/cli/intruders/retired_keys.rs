//! What the signing keys on the disks of replaced machines can still do.

use kedge_ledger::{Certified, Listing, Quorum, Seat, SecretKey, testing::shard};

use super::{nodes::replace_with_fence, *};
use crate::common::Process;

/// Gives the seat to a new machine with an empty disk. It gives the old machine's key too.
fn retire(dev: &Dev, name: &str) -> (SecretKey, Process) {
    let seed = kedge_client::read_seed(&dev.path().join("nodes").join(name).join("node.key"));
    let node = dev.node(name);
    node.kill();
    let generation = replace_with_fence(dev, name).to_string();
    fs::remove_dir_all(&node.data_dir).unwrap();
    let running = node.restart();
    succeed(&mut dev.command_line(&format!("wait {name} --generation {generation}")));
    (SecretKey::from_seed(seed.unwrap()), running)
}

/// A known issue. Every running node is honest, and each old machine was fenced before the next went.
#[test]
#[should_panic(expected = "an invented block is shown to be final")]
fn the_keys_of_three_replaced_main_members_forge_no_evidence() {
    let dev = Dev::start(&["--shards", "1"]);
    let retired = ["main-0", "main-1", "main-2"].map(|name| retire(&dev, name));

    let cluster = dev.cluster();
    let genesis = &cluster.genesis;
    let real = as_holder(&dev, &cluster.token, async |it| it.roster().await.unwrap());
    let mut invented = genesis.header(shard(0));
    invented.state.balances.0 += 1_000_000;
    let (listing, mut block) = (Listing::new(&[invented], [invented]), real.main.block);
    block.headers = listing.root();
    let signatures = retired.iter().map(|(key, _)| key.sign(genesis.id(), &block));
    let signatures = Quorum(Seat::ALL.into_iter().zip(signatures).collect());
    let anchor = listing.anchors(&Certified { block, signatures }).remove(0);
    assert!(anchor.check(genesis).is_err(), "an invented block is shown to be final");
}
