//! Whatever is read by a block's annex is what the whole block gives.

use std::sync::Arc;

use kedge_ledger::{testing::*, *};
use kedge_store::{MemoryDisk, Settings};

use super::*;
use crate::kind::{self, Kind};

struct Shard {
    ledger: Fixture,
    state: State,
    disk: MemoryDisk,
    history: History,
}

impl Shard {
    fn at(level: Level) -> Self {
        let ledger = Setup::new(2, [1_000_000; 8]).build();
        let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) };
        let disk = MemoryDisk::new();
        let history = History::open(&kind, &disk.shared(), &Settings::tiny()).unwrap();
        history.makes_annexes.store(false, Ordering::Relaxed);
        history.set_level(level);
        Self { state: ledger.origin(shard(0)), ledger, disk, history }
    }

    /// Requests of account 0, in a batch that takes its next nonce.
    fn batch(&self, requests: impl IntoIterator<Item = KeyedRequest>) -> Batch {
        let nonce = self.state.account(account(0)).unwrap().nonce;
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        self.ledger
            .batch(OrderId { payer: account(0), nonce }, seen, requests)
            .batch()
            .unwrap()
            .clone()
    }

    fn run(&mut self, input: Input) {
        self.state.execute(&self.ledger.genesis, self.ledger.piece([input])).unwrap();
    }

    fn archive(&mut self) -> AnchoredBlock {
        let block = Block::clone(&self.state.seal(&self.ledger.genesis).unwrap().block);
        let anchor = self.ledger.anchor_one(block.header).into();
        let anchored = AnchoredBlock { anchor, block: block.into() };
        self.history.put(&kind::Record::Shard(anchored.clone())).unwrap();
        self.history.sync().unwrap();
        anchored
    }

    /// Whether the annex answers for every record, and one more. No answer may be wrong.
    fn answers_all(&self, AnchoredBlock { anchor, block }: &AnchoredBlock) -> bool {
        let indexes = Vec::from_iter(0..=block.records.len() as u32);
        let expected = requests_in(block, &indexes, Some(anchor.main_height()));
        let found = self.history.requests_by_annex(block.header.height(), &indexes);
        found.inspect(|found| assert!(*found == expected)).is_some()
    }
}

fn payment(number: u64) -> KeyedRequest {
    request(key(0, &number.to_string()), [leg(0, 1 + number % 7, 1)])
}

/// Payments, splits, declines, cancellations and sweeps, with metadata of many lengths.
fn varied(number: u64) -> KeyedRequest {
    let (payer, currency, reference) = (account(0), Currency::FIRST, Reference::default());
    let hold = Step::Hold { leg: leg(0, 1, 2), expires: Timestamp(1 << 60) };
    let steps = match number % 6 {
        0 => Steps::new(),
        1 => (0..=number % 64).map(|it| Step::Pay(leg(0, 1 + it % 7, 1))).collect(),
        2 => [Step::Pay(leg(0, 2, 1 << 40))][..].into(),
        3 => [hold][..].into(),
        4 if number == 298 => {
            [Step::Sweep { payer, payee: account(3), currency, reference }][..].into()
        }
        _ => payment(number).steps,
    };
    KeyedRequest { steps, metadata: vec![7; (number * number % 1000) as usize], ..payment(number) }
}

#[test]
fn an_annex_gives_every_kind_of_request_among_skipped_ones_and_orders() {
    let mut shard = Shard::at(Level::EXPLICIT);
    for numbers in [0..1, 1..100, 100..101, 101..300] {
        let mut batch = shard.batch(numbers.clone().map(varied));
        for (position, number) in (0..).zip(numbers.clone()) {
            if number % 11 == 1 && number > 99 {
                batch.screened[usize::from(position)] = Screened::Repeated;
            }
            batch.slots.extend((number % 6 == 3).then_some((position, 100 + number as u32)));
        }
        shard.run(Input::Requests(batch));
        let nonce = shard.state.account(account(2)).unwrap().nonce.0;
        shard.run(
            shard.ledger.orders((nonce..nonce + 200).map(|it| Order::Pay(transfer(2, it, 1, 1)))),
        );
    }
    let anchored = shard.archive();
    let all = Vec::from_iter(0..anchored.block.records.len() as u32);
    let made = requests_in(&anchored.block, &all, None).into_iter().filter_map(|it| it?.made);
    assert!(made.count() > 40 && all.len() > 8 * LIST_RECORDS as usize);
    assert!(shard.answers_all(&anchored));
    assert_eq!(shard.history.block(Height(1)).unwrap().block, anchored.block);
}

/// Anybody can sign a batch that is void, and a signer can repeat its own key and digest.
#[test]
fn a_request_that_did_not_run_is_never_given_for_one_that_did() {
    let forged = KeyedRequest { metadata: b"forged".into(), ..payment(1) };
    let mut shard = Shard::at(Level::EXPLICIT);
    let mut batch = shard.batch([forged.clone(), payment(1)]);
    batch.screened[0] = Screened::Stale;
    shard.run(Input::Requests(batch));
    let anchored = shard.archive();
    assert!(!shard.answers_all(&anchored));

    let body = shard.batch([forged]).signed.body.clone();
    shard.run(shard.ledger.sign(body, &shard.ledger.keys.owner(account(2))).into());
    shard.run(Input::Requests(shard.batch([payment(1)])));
    let anchored = shard.archive();
    assert!(!shard.answers_all(&anchored));
}

#[test]
fn no_block_has_an_annex_while_an_earlier_release_may_have_to_read_it() {
    for level in [Level::VERSIONED, Level::EXPLICIT] {
        let mut shard = Shard::at(level);
        shard.run(Input::Requests(shard.batch([payment(1)])));
        let anchored = shard.archive();
        assert_eq!(shard.answers_all(&anchored), level == Level::EXPLICIT);
    }
}

#[test]
fn one_request_of_a_large_block_needs_few_of_its_bytes_and_damage_never_changes_it() {
    let mut shard = Shard::at(Level::EXPLICIT);
    for first in (0..20_000).step_by(1000) {
        shard.run(Input::Requests(shard.batch((first..first + 1000).map(payment))));
    }
    let AnchoredBlock { anchor, block } = shard.archive();
    let expected = requests_in(&block, &[30_001], Some(anchor.main_height()));
    let (name, size_bytes) = shard.disk.sizes().into_iter().max_by_key(|it| it.1).unwrap();
    let spoils = |bit: &u64| {
        shard.disk.flip_bit_at(&name, *bit);
        let found = shard.history.requests_by_annex(Height(1), &[30_001]);
        shard.disk.flip_bit_at(&name, *bit);
        found.inspect(|found| assert_eq!(*found, expected)).is_none()
    };
    let needed_bytes = 500 * (0..8 * size_bytes).step_by(8 * 500).filter(spoils).count();
    assert!(
        (1..24_000).contains(&needed_bytes) && size_bytes > 500_000,
        "{needed_bytes} of {size_bytes}"
    );
    assert_eq!(shard.history.damage_found(), 0);
}

#[test]
fn an_annex_keeps_its_bytes() {
    let owner = (LedgerId::try_from_slice(&[9; 32]).unwrap(), shard(3));
    let head = Head { version: VERSION, owner, anchored: MainHeight(5), lists: 1 };
    let span = Span { indexes: 1..3, records: 4..6, requests: 7..8 };
    let made = vec![(2, transfer(10, 11, 0, 0).id())];
    let annex = encode(&head, &[super::Listed { span, time: Timestamp(12), made }]).unwrap();
    let words = [55u32, 115, 1, 1, 3, 4, 6, 7, 8, 12, 0, 1, 2, 10, 0, 11, 0].map(u32::to_le_bytes);
    let head = [&[1][..], &[9; 32], &[3, 0], &5u64.to_le_bytes(), &[1, 0, 0, 0]].concat();
    assert_eq!(annex, [&head, words.as_flattened()].concat());
}
