//! A bucket moves only on the operator's word, and arrives only as it left.

use std::sync::Arc;

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Block, BucketId, Bundle, Epoch, Evidence, Flaw, Format,
    HandOver, Header, Home, Input, LeftOut, MoveOrder, Parcel, Receipt, Residents, Spoiled, State,
    Void, check_inputs,
    testing::{Fixture, account, shard, stage, transfer},
};
use kedge_merkle::Tree;
use kedge_proof::Rejection;

use crate::{Case, ledger};

/// It holds accounts 0, 4096 and 8192.
const BUCKET: BucketId = AccountId::TREASURY.bucket();

type Slots = Vec<(u32, Account)>;

/// Shard 0 has handed the bucket over to shard 1, which has yet to hear of it.
struct Moving {
    ledger: Fixture,
    destination: State,
    block: Block,
    bundle: Evidence<Bundle>,
}

impl Moving {
    fn new() -> Self {
        let mut ledger = ledger();
        let order = ledger.move_to(shard(1), &ledger.genesis.map(), [BUCKET]);
        let block = ledger.block(&mut ledger.origin(shard(0)), [order]).block;
        let anchor = ledger.anchor_one(block.header);
        let bundle = ledger.bundles(&block, &anchor).remove(0);
        Self { destination: ledger.origin(shard(1)), ledger, block, bundle }
    }

    fn parcel(&self) -> Parcel {
        self.block.departed[0].parcel(self.bundle.claim.hand_overs[0], 0, Parcel::MAX)
    }

    fn execute(&mut self, input: Input) -> Result<Vec<Void>, LeftOut> {
        let executed = self.destination.execute(&self.ledger.genesis, self.ledger.piece([input]));
        executed.map(|it| it.voids)
    }

    /// The adoption, and a payment from the bucket in the same block.
    fn adopted(mut self) -> Case {
        stage(&mut self.destination, &self.block);
        let inputs = [self.bundle.into(), self.ledger.pay(transfer(4096, 0, 1, 60))];
        let case = Case::of(self.ledger, &mut self.destination, inputs);
        assert_eq!(self.destination.account(account(1)).unwrap().balance, Amount(160));
        case
    }

    /// The hand-over's bundle, changed and anchored with the main shard's own keys.
    fn forged(&mut self, change: impl FnOnce(&mut Bundle)) -> Input {
        let mut claim = self.bundle.claim.clone();
        change(&mut claim);
        let outbox = Tree::from_iter([claim.leaf()]);
        let anchor = self.ledger.anchor_one(Header { outbox: outbox.root(), ..self.block.header });
        Evidence { claim, path: outbox.path(0), anchor }.into()
    }
}

#[test]
fn a_bucket_that_is_hashed_ahead_of_its_block_is_handed_over_with_the_same_root() {
    let ledger = ledger();
    let (genesis, buckets) = (&ledger.genesis, [BUCKET, account(2).bucket(), account(1).bucket()]);
    let payments =
        ledger.piece([transfer(8192, 0, 0, 3), transfer(0, 0, 1, 9)].map(|it| ledger.pay(it)));
    let order = ledger.piece([ledger.move_to(shard(1), &genesis.map(), buckets)]);
    let mut state = ledger.origin(shard(0));
    state.execute(genesis, payments).unwrap();

    let (mut hasty, trees) = state.clone().split();
    let closed = hasty.close().unwrap();
    assert_eq!(hasty.foresee((&trees, &closed), buckets), buckets.into());
    hasty.execute(genesis, order.clone()).unwrap();
    state.seal(genesis);
    state.execute(genesis, order).unwrap();
    assert_eq!((hasty.open().records(), state.open().records().len()), (state.open().records(), 2));
}

#[test]
fn an_adopted_account_can_pay_in_the_block_that_adopts_it() {
    assert_eq!(Moving::new().adopted().verify(), Ok(()));
}

#[test]
fn a_witness_must_show_the_accounts_that_were_handed_over() {
    let spoilers: [fn(&mut Option<Account>); 3] = [
        |it| *it = None,
        |it| it.as_mut().unwrap().balance.0 -= 1,
        |it| it.as_mut().unwrap().owner.0[0] ^= 1,
    ];
    for spoil in spoilers {
        let mut case = Moving::new().adopted();
        spoil(&mut case.proof.segments[0].witness.accounts[1].1);
        assert_eq!(case.verify(), Err(Rejection::HandOver(BUCKET)));
    }
    let mut case = Moving::new().adopted();
    case.proof.segments[0].witness.buckets[0].total.0 += 1;
    assert_eq!(case.verify(), Err(Rejection::HandOver(BUCKET)));
}

#[test]
fn accounts_that_are_altered_repeated_lost_or_added_are_never_adopted() {
    let spoilers: [fn(&mut Slots); 6] = [
        |all| all[1].1.nonce.0 += 1,
        |all| (all[0].1.balance, all[1].1.balance) = (Amount(99), Amount(101)),
        |all| all.insert(1, all[1]),
        |all| all.truncate(2),
        |all| all.push((3, Account { balance: Amount::ZERO, ..all[0].1 })),
        |all| all.push((BucketId::SLOTS, all[0].1)),
    ];
    for spoil in spoilers {
        let mut moving = Moving::new();
        let mut parcel = moving.parcel();
        spoil(&mut parcel.accounts);
        assert_eq!(moving.destination.stage(&parcel), Err(Spoiled(BUCKET)));
        assert_eq!(moving.execute(moving.bundle.clone().into()), Err(LeftOut::NotStaged(BUCKET)));
        assert_eq!(moving.adopted().verify(), Ok(()));
    }
}

/// The destination has a whole copy from before `change`, and gets what differs from it.
fn laid_over(change: fn(&mut Slots)) -> (Moving, Parcel) {
    let mut moving = Moving::new();
    let (Parcel { hand_over, mut accounts, .. }, last) =
        (moving.parcel(), &moving.block.departed[0]);
    change(&mut accounts);
    let copy = Residents::from_iter(accounts);
    let state = State::origin(shard(0), moving.ledger.genesis.map(), copy.of(BUCKET)).unwrap();
    let rehearsal = HandOver { summary: state.split().0.summary(BUCKET), ..hand_over };
    let changes = last.changes(&copy, hand_over, 0, Parcel::MAX);
    assert_eq!(moving.destination.stage(&copy.parcel(rehearsal, 0, Parcel::MAX)), Ok(()));
    assert_eq!(moving.execute(moving.bundle.clone().into()), Err(LeftOut::NotStaged(BUCKET)));
    (moving, changes)
}

fn before_a_payment_and_an_opening(all: &mut Slots) {
    all[1].1.balance.0 += 7;
    all.pop();
}

#[test]
fn a_bucket_that_was_copied_ahead_needs_only_what_has_changed() {
    let (mut moving, changes) = laid_over(before_a_payment_and_an_opening);
    assert_eq!(Vec::from_iter(changes.accounts.iter().map(|it| it.0)), [1, 2]);
    assert_eq!(moving.destination.stage(&changes), Ok(()));
    assert_eq!(moving.execute(moving.bundle.clone().into()), Ok(vec![]));
    assert_eq!(moving.destination.account(account(4096)), moving.block.departed[0].get(1));
}

#[test]
fn nothing_of_a_copy_is_adopted_that_the_hand_over_does_not_name() {
    let with_a_stranger =
        |all: &mut Slots| all.push((9, Account { balance: Amount::ZERO, ..all[0].1 }));
    let cases: [[fn(&mut Slots); 2]; 4] = [
        [before_a_payment_and_an_opening, |changes| _ = changes.remove(0)],
        [before_a_payment_and_an_opening, |changes| _ = changes.remove(1)],
        [before_a_payment_and_an_opening, |changes| changes[0].1.nonce.0 += 1],
        [with_a_stranger, |_| {}],
    ];
    for [copy, spoil] in cases {
        let (mut moving, mut changes) = laid_over(copy);
        spoil(&mut changes.accounts);
        assert_eq!(moving.destination.stage(&changes), Err(Spoiled(BUCKET)));
        assert_eq!(moving.execute(moving.bundle.clone().into()), Err(LeftOut::NotStaged(BUCKET)));
        assert_eq!(moving.adopted().verify(), Ok(()));
    }
}

#[test]
fn a_hand_over_that_no_valid_block_could_have_sent_is_void() {
    let forgeries: [fn(&mut Bundle); 2] = [
        |bundle| bundle.hand_overs.push(bundle.hand_overs[0]),
        |bundle| bundle.receipts.push(Receipt::Credit(transfer(12_288, 0, 16_384, 1))),
    ];
    for forge in forgeries {
        let mut moving = Moving::new();
        stage(&mut moving.destination, &moving.block);
        let forged = moving.forged(forge);
        assert_eq!(moving.execute(forged), Ok(vec![Void::Impossible]));
    }

    let mut moving = Moving::new();
    stage(&mut moving.destination, &moving.block);
    assert_eq!(moving.execute(moving.bundle.clone().into()), Ok(vec![]));
    let again = moving.forged(|bundle| bundle.first.0 += 1);
    assert_eq!(moving.execute(again), Ok(vec![Void::Impossible]));
}

#[test]
fn no_page_of_a_map_takes_a_bucket_from_its_holder() {
    let mut moving = Moving::new();
    let (mut map, held) = (moving.ledger.genesis.map(), account(1).bucket());
    map.learn(held, Home { shard: shard(0), epoch: Epoch(1) });
    let mut header = moving.block.header;
    header.state.map = map.root();
    let page = map.prove_news(shard(0), &moving.ledger.genesis.map()).remove(0);
    let forged = Input::Homes(Arc::new(page.anchored(moving.ledger.anchor_one(header))));
    assert_eq!(moving.execute(forged), Ok(vec![Void::Impossible]));
}

#[test]
fn a_move_to_a_later_shard_needs_that_shards_own_enrolment() {
    let mut ledger = ledger();
    let new = ledger.admit();
    let Input::Move(order) = ledger.move_to(new, &ledger.genesis.map(), [BUCKET]) else { panic!() };
    let flaw = |enrolment| {
        let order = MoveOrder { signed: order.signed.clone(), enrolment };
        check_inputs(&ledger.genesis, [Input::Move(Arc::new(order))])[0].sound().err()
    };
    assert_eq!(flaw(order.enrolment.clone()), None);
    assert_eq!(flaw(None), Some(Flaw::NoSuchShard));
    assert_eq!(flaw(Some(ledger.enrolment(shard(1)))), Some(Flaw::NoSuchShard));
}
