//! Keyed requests, currencies, holds, credit lines and officers, as the transition function runs
//! them. Every block here is proved whole and in segments, decoded again, and undone.

mod debts;
mod entries;
mod plain;
mod random;
mod rules;
mod signers;
mod travel;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kedge_ledger::{testing::*, *};
use kedge_proof::{Proof, Segment, Span, is_divisible, verify};
use kedge_service::Section;

const SHARDS: u64 = 3;
/// How far apart the accounts of one bucket are.
const STRIDE: u64 = BUCKETS as u64;
const BALANCE: u64 = 1000;
const DOLLARS: Currency = Currency(1);
/// The issuer of dollars, in bucket 0.
const ISSUER: u64 = 2 * STRIDE;
/// The time of every piece, unless a test sets another.
const NOW: Timestamp = Timestamp(5);

/// Three shards, of which shard n starts with bucket n. Account n has money, and account
/// `STRIDE + n` is an officer with every right. One key owns both.
struct World {
    ledger: Fixture,
    states: Vec<State>,
    /// Each bundle with the block that sent it.
    in_flight: VecDeque<(Evidence<Bundle>, Block)>,
    /// Everything that has been executed.
    inputs: Vec<Input>,
    busy: Vec<Busy>,
    now: Timestamp,
}

/// A block, and what its execution told besides.
struct Made {
    sealed: Sealed,
    voids: Vec<Void>,
    unused: Vec<Unused>,
}

impl World {
    fn new() -> Self {
        Self::of(Self::setup())
    }

    fn setup() -> Setup {
        Setup::new(SHARDS as usize, [BALANCE; SHARDS as usize])
    }

    fn of(setup: Setup) -> Self {
        let ledger = setup.build();
        let states = (0..SHARDS).map(|number| ledger.origin(shard(number))).collect();
        let (in_flight, inputs, busy) = Default::default();
        let mut world = Self { ledger, states, in_flight, inputs, busy, now: NOW };

        world.ledger.amend(Clause::Currency(world.dollars()));
        let edition = world.ledger.roster().roster.edition();
        world.ledger.amend(Clause::Revocation(7));
        let evidence = world.ledger.roster().of_amendment(edition).unwrap();
        let issue = Input::Amended(Arc::new(evidence));
        for bucket in 0..SHARDS {
            let rights = Rights { open: true, freeze: true, recover: true, credit: false };
            let officer = world.appointment(STRIDE + bucket, Currency::FIRST, rights);
            world.block(bucket as usize, vec![officer, issue.clone()]);
        }
        world
    }

    fn allow_debts(&mut self) {
        self.ledger.amend(Clause::Debts);
        let leave = Input::Amended(Arc::new(self.ledger.roster().of_edition().unwrap()));
        (0..self.states.len()).for_each(|shard| _ = self.block(shard, vec![leave.clone()]));
    }

    fn dollars(&self) -> Issue {
        let issuer = Opening { account: account(ISSUER), owner: self.owner(0).public() };
        Issue { currency: DOLLARS, code: *b"USD\0\0\0\0\0", decimals: 2, issuer }
    }

    fn owner(&self, number: u64) -> SecretKey {
        self.ledger.keys.owner(account(number % STRIDE))
    }

    fn appointment(&self, number: u64, currency: Currency, rights: Rights) -> Input {
        let opening = Opening { account: account(number), owner: self.owner(number).public() };
        self.by_operator(Appointment::Open { opening, currency, name: None, rights })
    }

    fn by_operator(&self, appointment: Appointment) -> Input {
        let operator = self.ledger.keys.operator();
        Input::Appointments(self.ledger.sign(Appointments(vec![appointment]), &operator))
    }

    fn account(&self, number: u64) -> Account {
        self.states.iter().find_map(|state| state.account(account(number))).unwrap()
    }

    fn accounts(&self) -> Vec<(AccountId, Account)> {
        self.states.iter().flat_map(|state| state.sealed().accounts()).collect()
    }

    /// A batch on the lane with this number, so many nonces `ahead` of its next.
    fn batch(&self, lane: u64, ahead: u64, requests: Vec<KeyedRequest>) -> Batch {
        let id = OrderId { payer: account(lane), nonce: self.account(lane).nonce.plus(ahead) };
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        self.ledger.sign(Requests { lane: id, seen, requests }, &self.owner(lane)).into()
    }

    /// Makes, checks and anchors a block with a piece for each input.
    fn block(&mut self, shard: usize, inputs: Vec<Input>) -> Made {
        let (genesis, state) = (&self.ledger.genesis, &mut self.states[shard]);
        let before = borsh::to_vec(state.sealed()).unwrap();
        let mut voids = Vec::new();
        for input in &inputs {
            let piece = self.ledger.piece([input.clone()]);
            let piece = Piece { time: self.now, busy: self.busy.clone(), ..piece };
            voids.extend(state.execute(genesis, piece).unwrap().voids);
        }
        let runs = state.open().batches().iter();
        let unused = runs.flat_map(|run| &run.unused).map(|&(_, why)| why).collect();
        let sealed = state.seal(genesis).unwrap();
        let block = &sealed.block;

        let reread: State = borsh::from_slice(&borsh::to_vec(state.sealed()).unwrap()).unwrap();
        assert_eq!(*reread.summary(), block.header.state);
        let mut undone = state.sealed().clone();
        undone.undo(block).unwrap();
        assert!(borsh::to_vec(&undone).unwrap() == before, "undoing gives another state");
        let decoded = Block::decode(&block.encode()).unwrap();
        assert_eq!(Block { departed: block.departed.clone(), ..decoded }, *block);
        self.check_proofs(&sealed);
        check_records(&sealed);
        assert!(
            Section::of(block, MainHeight(1), 0).is_some(),
            "events cannot be read from the block"
        );

        let anchor = self.ledger.anchor_one(block.header);
        let bundles = self.ledger.bundles(block, &anchor);
        self.in_flight.extend(bundles.into_iter().map(|bundle| (bundle, block.clone())));
        self.inputs.extend(inputs);
        Made { sealed, voids, unused }
    }

    fn check_proofs(&self, Sealed { block, witness, flaws }: &Sealed) {
        let (genesis, header, end) =
            (&self.ledger.genesis, block.header, block.pieces.len() as u32);
        let halves = (end > 1 && is_divisible(&block.pieces)).then(|| vec![(0, 1), (1, end)]);
        for spans in halves.into_iter().chain([vec![(0, end)]]) {
            let cut =
                |(start, end)| Segment::cut(genesis, block, witness, flaws, Span { start, end });
            let segments = spans.into_iter().map(cut).collect();
            let endorsements = self.ledger.endorse(&header);
            let proof = Proof { header, endorsements, enrolment: None, segments }.encode();
            verify(genesis, header.prior_root, Proof::decode(&proof).unwrap()).unwrap();
        }
    }

    /// Delivers the oldest bundle, and tells whether there was one.
    fn deliver(&mut self) -> bool {
        self.deliver_next().is_some()
    }

    fn deliver_next(&mut self) -> Option<Made> {
        let (bundle, block) = self.in_flight.pop_front()?;
        let (destination, count) = (bundle.claim.destination.index(), bundle.claim.count());
        stage(&mut self.states[destination], &block);
        let made = self.block(destination, vec![bundle.into()]);
        assert_eq!(made.sealed.block.records.iter().filter_map(Record::arrival).count(), count);
        Some(made)
    }

    fn check_supplies(&self) {
        let (mut sums, mut lent) = ([0u128; 2], [0u128; 2]);
        let moving = self.in_flight.iter().flat_map(|(_, block)| &block.departed);
        let moving = moving.flat_map(|bucket| bucket.from(0)).map(|(_, account)| account);
        for account in self.accounts().into_iter().map(|(_, account)| account).chain(moving) {
            sums[usize::from(account.terms.currency.0)] += u128::from(account.balance);
            lent[usize::from(account.terms.currency.0)] += u128::from(account.terms.role.minted());
        }
        for transfer in self.in_flight.iter().flat_map(|(bundle, _)| bundle.claim.transfers()) {
            let Transfer { currency, amount, .. } = *transfer;
            sums[usize::from(currency.0)] += u128::from(amount);
        }
        assert_eq!(
            [sums[0] - lent[0], sums[1] - lent[1]],
            [self.ledger.genesis.supply.into(), Currency::SUPPLY.into()]
        );

        // This is what the main shard checks.
        let net = |it: &Summary| i128::from(it.balances.0) + it.sent as i128 - it.received as i128;
        let total: i128 = self.states.iter().map(|state| net(state.summary())).sum();
        let loans = self.states.iter().filter_map(|state| state.summary().loans);
        let counted: i128 = loans.map(|it| it.lent as i128 - it.repaid as i128).sum();
        assert_eq!((total - counted, counted), (i128::from(SHARDS * BALANCE), lent[0] as i128));
    }
}

/// The records explain every change of balance and nonce, and stay within a block's bounds.
fn check_records(Sealed { block, witness, .. }: &Sealed) {
    let before = |change: &Change| (change.id, change.before.unwrap_or_default());
    let mut standings = BTreeMap::from_iter(block.changes.iter().map(before));
    for record in &block.records {
        if let Some(id) = record.order().map(|order| order.id()) {
            let standing = standings.get_mut(&id.payer).unwrap();
            assert_eq!(std::mem::replace(&mut standing.nonce, id.nonce.next()), id.nonce);
        }
        for Posting { account, side, amount } in record.postings() {
            let balance = &mut standings.get_mut(&account).unwrap().balance.0;
            *balance = if side == Side::Debit { *balance - amount.0 } else { *balance + amount.0 };
        }
    }
    assert!(block.changes.iter().all(|change| standings[&change.id] == change.after));

    let operations = block.pieces.iter().map(Piece::operations).sum::<u64>() as usize;
    assert!(block.records.len() <= 2 * operations && witness.accounts.len() <= 2 * operations);
}
