use std::sync::Arc;

use kedge_committee::{Position, Seating};
use kedge_ledger::{
    AccountId, AccountTable, Genesis, Header, Staging, ThisThread, encoded_length,
    testing::{Setup, shard, stage, transfer},
};

use super::*;
use crate::{Chain, outbox::Outbox};

/// Of a shard that has a receipt to deliver, and the accounts of a bucket that is on its way.
fn checkpoint() -> (Genesis, Checkpoint) {
    let mut ledger = Setup::new(2, [100; 4]).build();
    let order = ledger.move_to(shard(1), &ledger.genesis.map(), [AccountId::TREASURY.bucket()]);
    let departure = ledger.block(&mut ledger.origin(shard(0)), [order]).block;
    let mut state = ledger.origin(shard(1));
    stage(&mut state, &departure);
    let block = ledger.block(&mut state, [ledger.pay(transfer(1, 0, 2, 5))]).block;
    let (executor, _) = state.split();
    let seal = Seal::new(Position::default(), Seating::default(), executor.staging());
    let anchor = ledger.anchor_one(Header { checkpoint: seal.hash(), ..block.header });
    let mut outbox = Outbox::default();
    ledger.bundles(&block, &anchor).into_iter().for_each(|bundle| outbox.push(bundle.into()));
    let plan = CheckpointPlan { parent: Parent::origin(), layer_accounts: u64::MAX };
    let checkpoint = Checkpoint {
        seal,
        anchor: Arc::new(anchor),
        outbox,
        departed: Vec::new(),
        image: Image::new(executor.closed(), plan, Vec::new()),
    };
    (ledger.genesis, checkpoint)
}

fn encode(checkpoint: &Checkpoint) -> Vec<u8> {
    let mut bytes = Vec::new();
    checkpoint.write_head(&mut bytes).unwrap();
    bytes
}

fn read(genesis: &Genesis, bytes: &[u8]) -> Result<Chain, CheckpointError> {
    let mut reader = CheckpointReader::new(Arc::new(|| Ok(AccountTable::default())));
    reader.push(bytes, &ThisThread);
    reader.finish(genesis, shard(1), &ThisThread)
}

#[test]
fn a_checkpoint_that_leaves_out_staged_accounts_is_refused() {
    let (genesis, mut checkpoint) = checkpoint();
    assert!(read(&genesis, &encode(&checkpoint)).unwrap().has_staged());

    checkpoint.seal.staging = Staging::default().snapshot();
    assert!(matches!(read(&genesis, &encode(&checkpoint)), Err(CheckpointError::Seal)));
}

#[test]
fn a_time_comes_first_in_a_checkpoint_and_is_refused_unless_its_header_has_it() {
    let (genesis, mut checkpoint) = checkpoint();
    checkpoint.seal.time = Some(kedge_ledger::Timestamp(0x0102));
    let bytes = encode(&checkpoint);
    assert_eq!(bytes[..10], [8, 2, 1, 0, 0, 0, 0, 0, 0, 0]);
    assert!(matches!(read(&genesis, &bytes), Err(CheckpointError::Seal)));
}

#[test]
fn an_old_state_is_not_taken_for_the_one_at_a_later_position() {
    let (genesis, mut checkpoint) = checkpoint();
    checkpoint.seal.position.index.0 += 1000;
    assert!(matches!(read(&genesis, &encode(&checkpoint)), Err(CheckpointError::Seal)));
}

#[test]
fn a_checkpoint_with_another_seating_is_refused() {
    let (genesis, mut checkpoint) = checkpoint();
    let (duties, generations) = ([0, 0, 0, 0, 2], [0; 5 * 8]);
    checkpoint.seal.seating = borsh::from_slice(&[&duties[..], &generations].concat()).unwrap();
    assert!(matches!(read(&genesis, &encode(&checkpoint)), Err(CheckpointError::Seal)));
}

/// Of the bucket map, which is most of the bytes, a sample.
#[test]
fn no_byte_of_a_checkpoint_can_be_changed_unnoticed() {
    let (genesis, honest) = checkpoint();
    let (bytes, books) = (encode(&honest), honest.image.head.books());
    let map_start = bytes.len() as u64 - encoded_length(&honest.image.head)
        + encoded_length(&(books.shard, books.height));
    let map = map_start..map_start + encoded_length(&books.map);
    let is_taken = |&at: &u64| {
        let mut forged = bytes.clone();
        forged[at as usize] ^= 1 << (at % 8);
        read(&genesis, &forged).is_ok()
    };
    let tried = (0..bytes.len() as u64).filter(|at| !map.contains(at) || at % 199 == 0);
    assert_eq!(Vec::from_iter(tried.filter(is_taken)), [0u64; 0]);
}
