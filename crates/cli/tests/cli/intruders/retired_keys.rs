//! What the signing keys on the disks of replaced machines can still do.

use kedge_ledger::{
    Certified, Evidence, Format, Listing, Quorum, Record, Seat, SecretKey,
    testing::{shard, transfer},
};

use super::{nodes::replace_with_fence, *};
use crate::common::{Process, kedge, refuse};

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

/// Every running node is honest, and each old machine is fenced before the next goes.
#[test]
fn the_keys_of_three_replaced_main_members_forge_no_evidence() {
    let dev = Dev::start(&[]);
    let path = |name: &str| dev.path().join(name).display().to_string();
    let [old, new, balance, forged] = ["old", "new", "balance", "forged"].map(path);
    dev.ask("pay 1 2 5 --wait final");
    succeed(&mut dev.kedge(&["evidence", "payment", "1", "0", "--out", &old]));
    succeed(&mut dev.kedge(&["evidence", "balance", "2", "--out", &balance]));
    let height = dev.ask("audit")["height"].to_string();
    let retired = ["main-0", "main-1", "main-2"].map(|name| retire(&dev, name));

    // Only new keys can sign now.
    ["main-3", "main-4"].iter().for_each(|name| dev.node(name).kill());
    dev.ask("pay 1 2 5 --wait final");
    succeed(&mut dev.kedge(&["evidence", "payment", "1", "1", "--out", &new]));
    succeed(&mut dev.kedge(&["evidence", "payment", "1", "0", "--out", &old]));
    for file in [&old, &new, &balance] {
        succeed(&mut dev.kedge(&["verify", file]));
        succeed(&mut kedge(["verify", file, "--genesis", &path("operator/genesis.bin")]));
    }
    assert_eq!(dev.ask("audit")["ok"], true);
    assert_eq!(dev.ask(&format!("audit --at {height}"))["ok"], true);
    succeed(&mut dev.kedge(&["backup", &path("backup")]));
    let struck = as_holder(&dev, &dev.cluster().token, async |client| {
        let (cut, roster) = (client.cut(None).await.unwrap(), client.roster().await.unwrap());
        client.books(&cut, shard(1)).await.unwrap().struck.keys() == roster.roster.main_keys()
    });
    assert!(struck);

    let genesis = &dev.cluster().genesis;
    let mut evidence = Evidence::<Record>::decode(&fs::read(&old).unwrap()).unwrap();
    evidence.claim = Record::Paid(transfer(1, 0, 2, 1_000_000));
    let mut header = evidence.anchor.header;
    header.records = evidence.path.root(evidence.claim.leaf()).unwrap();
    let (listing, mut block) = (Listing::new(&[header], [header]), evidence.anchor.main.block);
    block.headers = listing.root();
    let signatures = retired.iter().map(|(key, _)| key.sign(genesis.id(), &block));
    let signatures = Quorum(Seat::ALL.into_iter().zip(signatures).collect());
    evidence.anchor = listing.anchors(&Certified::new(block, signatures)).remove(0);
    assert_eq!(evidence.check(genesis), Ok(()), "the genesis alone cannot tell");
    fs::write(&forged, evidence.encode()).unwrap();
    refuse(&mut dev.kedge(&["verify", &forged]), "this is forged");
}
