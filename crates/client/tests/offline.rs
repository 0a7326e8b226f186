//! What the client does without a network. The rest is tested against gateways, in that crate.

use std::{error::Error, fs};

use kedge_client::*;
use kedge_ledger::{EvidenceError, Format, NodeId, Seat, testing::*};

#[test]
fn a_cluster_file_is_read_with_the_files_beside_it() {
    let (ledger, folder) = (Setup::new(1, [5]).build(), tempfile::tempdir().unwrap());
    let path = |name| folder.path().join(name);
    let grant = Grant { id: 1, scope: Scope::Pay };
    let file = ClusterFile {
        edition: Default::default(),
        genesis: "genesis.bin".into(),
        authority: "authority.pem".into(),
        token: Token::issue(ledger.genesis.id(), &ledger.keys.operator(), grant),
        token_key: None,
        retired: Default::default(),
        operator_key: None,
        trial: Some(TrialFile { seed: "seed".into(), accounts: 9, custodial: true }),
        nodes: [(NodeId::Main(Seat::ALL[0]), "localhost:7100".into())].into(),
    };
    file.save(&path("cluster.toml")).unwrap();
    fs::write(path("genesis.bin"), ledger.genesis.encode()).unwrap();
    fs::write(path("authority.pem"), "PEM").unwrap();
    assert_eq!(Cluster::load(&path("cluster.toml")).unwrap_err().path, path("seed"));

    write_seed(&path("seed"), &ledger.keys.seed).unwrap();
    let cluster = Cluster::load(&path("cluster.toml")).unwrap();
    assert_eq!((&*cluster.genesis, &cluster.nodes), (&ledger.genesis, &file.nodes));
    assert_eq!(cluster.token.check(&cluster.genesis), Ok(grant));
    for (number, owner) in [(0, 0), (1, 1), (9, 1), (10, 10)] {
        let key = cluster.trial.unwrap().key(account(number));
        assert_eq!(key.public(), ledger.keys.owner(account(owner)).public());
    }

    fs::write(path("cluster.toml"), "tokn = 'x'").unwrap();
    let error = Cluster::load(&path("cluster.toml")).unwrap_err();
    assert!(error.source().unwrap().to_string().contains("unknown field `tokn`"));
}

#[test]
fn a_cut_is_every_shards_newest_header_in_one_certified_main_block() {
    let mut ledger = Setup::new(2, [100, 0]).build();
    let mut state = ledger.origin(shard(0));
    let [old, new] = [0, 1]
        .map(|nonce| ledger.block(&mut state, [ledger.pay(transfer(0, nonce, 1, 1))]).block.header);
    let old = ledger.anchor(&[old, new]).remove(0);
    let [new, idle] = ledger.cut().try_into().unwrap();
    ledger.anchor(&[]);
    let later = ledger.cut().remove(1);
    let mut forged = new.clone();
    forged.listed.header.state.balances.0 += 1;

    let is_cut = |genesis, anchors: &[&_]| {
        Cut::check(genesis, anchors.iter().copied().cloned().collect()).is_some()
    };
    assert!(is_cut(&ledger.genesis, &[&new, &idle]));
    for wrong in [&[&new][..], &[&idle, &new], &[&old, &idle], &[&new, &later], &[&forged, &idle]] {
        assert!(!is_cut(&ledger.genesis, wrong));
    }
    assert!(!is_cut(&Setup::new(2, [1]).build().genesis, &[&new, &idle]));
}

#[test]
fn a_cut_has_every_shard_that_had_been_admitted() {
    let mut ledger = Setup::new(1, [100]).build();
    for shards in 2..=9 {
        ledger.admit();
        let mut anchors = ledger.cut();
        assert_eq!(anchors.len(), shards);
        assert!(Cut::check(&ledger.genesis, anchors.clone()).is_some());
        while anchors.pop().is_some() {
            assert_eq!(Cut::check(&ledger.genesis, anchors.clone()), None);
        }
    }
}

#[test]
fn evidence_of_either_kind_is_checked_against_the_genesis_alone() {
    let mut ledger = Setup::new(1, [100, 0]).build();
    let mut state = ledger.origin(shard(0));
    let block = ledger.block(&mut state, [ledger.pay(transfer(0, 0, 1, 30))]).block;
    let anchor = ledger.anchor_one(block.header);
    let record = block.prove_record(0).unwrap().anchored(anchor.clone());
    let mut balance = state.sealed().prove_balance(account(1)).unwrap().anchored(anchor);

    let check = |bytes: &[u8]| Attested::check(&ledger.genesis, bytes);
    assert_eq!(check(&record.encode()), Ok(Attested::Record(record)));
    assert_eq!(check(&balance.encode()), Ok(Attested::Balance(balance.clone())));
    balance.claim.account.balance.0 += 1;
    assert_eq!(check(&balance.encode()), Err(EvidenceError::NotInBlock.into()));
    assert!(matches!(check(b"\x01junk"), Err(BadEvidence::Unreadable(_))));
}
