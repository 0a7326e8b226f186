//! Real shards beside their models, and everything that must hold between the two.

use std::{collections::BTreeSet, sync::Arc};

use kedge_ledger::{
    Accounts, Amount, Anchor, Block, BlockFull, Books, Bundle, Evidence, Format, Input, Piece,
    Receipt, Record, Sealed, ShardId, Size, State, Tally, Timestamp, Void, check_inputs,
    testing::{Fixture, Setup, account},
};
use kedge_proof::{Proof, Trace, verify};

use crate::{
    naive::{self, Meaning, total},
    script::{ACCOUNTS, Plan, Step},
};

pub(crate) struct World {
    pub(crate) ledger: Fixture,
    pub(crate) shards: Vec<Shard>,
    /// Every bundle that was ever sent.
    pub(crate) mail: Vec<(Evidence<Bundle>, naive::Bundle)>,
    /// The names of the kinds of thing that have happened.
    pub(crate) seen: BTreeSet<String>,
}

pub(crate) struct Shard {
    pub(crate) state: State,
    pub(crate) model: naive::Shard,
    /// The open block's, counted here.
    size: Size,
    /// Since a bucket last came or went.
    blocks: Vec<Block>,
}

impl World {
    pub(crate) fn new(setup: Setup) -> Self {
        let ledger = setup.clone().build();
        let ids = || ShardId::first(setup.shards);
        let shard = |id: ShardId| {
            let here = setup.balances.iter().filter(|it| it.0.index() % setup.shards == id.index());
            let accounts = here.map(|&(id, balance)| {
                let owner = ledger.keys.owner(id).public();
                (id, naive::Account { owner, balance: balance.into(), nonce: 0 })
            });
            let model = naive::Shard {
                id,
                supply: setup.balances.iter().map(|it| u128::from(it.1)).sum(),
                homes: ids().cycle().take(4096).collect(),
                accounts: accounts.collect(),
                sent: Default::default(),
                received: Default::default(),
                records: Vec::new(),
                outbox: Vec::new(),
            };
            Shard { state: ledger.origin(id), model, size: Size::default(), blocks: Vec::new() }
        };
        Self { shards: ids().map(shard).collect(), ledger, mail: Vec::new(), seen: BTreeSet::new() }
    }

    pub(crate) fn step(&mut self, step: &Step) {
        let count = self.shards.len();
        match *step {
            Step::Execute { shard, busy, ref inputs } => {
                let busy = busy.map(|busy| self.shards[busy % count].model.id);
                let inputs = inputs.iter().filter_map(|it| self.input(shard % count, it)).collect();
                self.execute(shard % count, Vec::from_iter(busy), inputs);
            }
            Step::Seal { shard } => self.seal(shard % count),
            Step::Restart { shard } => self.restart(shard % count),
            Step::Move { account, to } => self.move_bucket(account, to % count),
        }
        self.shards.iter().for_each(Shard::check_against_model);
        self.check_money();
    }

    /// Delivers all that is in flight, after which the balances alone must make up the supply.
    pub(crate) fn settle(&mut self) {
        let count = self.shards.len();
        loop {
            (0..count).for_each(|at| self.seal(at));
            let Some(shard) = (0..count).find(|&at| !self.due(at).is_empty()) else { break };
            let (due, deliver) = (self.due(shard), Plan::Deliver { source: 0, offset: 0 });
            self.step(&Step::Execute { shard, busy: None, inputs: vec![deliver] });
            assert_ne!(self.due(shard), due, "a bundle that is due is always taken");
        }
        let balances = self.shards.iter().map(|shard| shard.state.summary().balances.0);
        assert_eq!(Amount(balances.sum()), self.ledger.genesis.supply);
        self.shards.iter_mut().for_each(Shard::check_undoing);
    }

    fn execute(&mut self, at: usize, busy: Vec<ShardId>, inputs: Vec<(Input, Meaning)>) {
        let (inputs, meanings): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let genesis = &self.ledger.genesis;
        let operations = inputs.iter().map(operations).sum::<u64>().max(1);
        let piece =
            Piece { time: Timestamp(7), busy: busy.clone(), inputs: check_inputs(genesis, inputs) };
        let size = Size { operations, bytes: borsh::to_vec(&piece).unwrap().len() as u64 };
        let (limits, shard) = (genesis.limits, &mut self.shards[at]);
        let too_many = |size: Size| size.operations > limits.block_operations;
        let too_long = |size: Size| size.bytes > limits.block_bytes;

        let executed = shard.state.execute(genesis, piece);
        if too_many(size) || too_long(size) {
            assert_eq!(executed.err(), Some(BlockFull));
            return self.see("a piece that fits no block");
        }
        let (executed, together) = (executed.unwrap(), shard.size + size);
        assert_eq!(executed.sealed.is_some(), too_many(together) || too_long(together));
        if let Some(sealed) = executed.sealed {
            self.see(if too_many(together) { "sealed by operations" } else { "sealed by bytes" });
            self.sealed(at, sealed);
        }

        let shard = &mut self.shards[at];
        shard.size = shard.size + size;
        let voids: Vec<_> = meanings.iter().flat_map(|it| shard.model.execute(it, &busy)).collect();
        assert_eq!(executed.voids, voids);
        self.seen.extend(voids.iter().map(|void| match void {
            Void::Flawed(flaw) => format!("Flaw::{}", variant(flaw)),
            void => format!("Void::{void:?}"),
        }));
    }

    fn seal(&mut self, at: usize) {
        let shard = &mut self.shards[at];
        let sealed = shard.state.seal(&self.ledger.genesis);
        assert_eq!(sealed.is_none(), shard.size == Size::default());
        if let Some(sealed) = sealed {
            self.sealed(at, sealed);
        }
    }

    /// Verifies a block, compares it with the model's, anchors it and posts its bundles.
    fn sealed(&mut self, at: usize, Sealed { block, witness }: Sealed) {
        let (genesis, header) = (&self.ledger.genesis, block.header);
        let trace = Trace { pieces: block.pieces.clone(), witness };
        let endorsements = self.ledger.endorse(&header);
        let proof = Proof { header, endorsements, enrolment: None, trace }.encode();
        let verified = verify(genesis, header.prior_root, Proof::decode(&proof).unwrap());
        assert_eq!(verified.map(|it| *it), Ok(header));
        assert!(block.matches_header());

        let (limits, shard) = (genesis.limits, &mut self.shards[at]);
        let (records, bundles) = shard.model.seal(limits.bundle_receipts as usize);
        assert_eq!(block.records, records);
        if std::mem::take(&mut shard.size).operations == limits.block_operations {
            self.see("a block exactly full");
        }
        records.iter().for_each(|record| self.see_record(record));

        let anchor = self.ledger.anchor_one(header);
        self.check_evidence(at, &block, &anchor);
        let evidence = self.ledger.bundles(&block, &anchor);
        let real =
            evidence.iter().map(|it| (it.claim.destination, it.claim.first, &it.claim.receipts));
        let naive =
            bundles.iter().map(|it| (it.first.destination, it.first.sequence, &it.receipts));
        assert_eq!(Vec::from_iter(real), Vec::from_iter(naive));
        self.mail.extend(evidence.into_iter().zip(bundles));
        self.shards[at].blocks.push(block);
    }

    /// Bundles are left out, because their evidence is checked when they are delivered.
    fn check_evidence(&self, at: usize, block: &Block, anchor: &Anchor) {
        let (genesis, snapshot) = (&self.ledger.genesis, self.shards[at].state.sealed());
        if let Some(record) = block.prove_record(block.records.len() as u32 / 2) {
            assert_eq!(record.anchored(anchor.clone()).check(genesis), Ok(()));
        }
        if let Some(change) = block.changes.last() {
            let balance = snapshot.prove_balance(change.id).unwrap();
            assert_eq!(balance.claim.account.standing(), change.after);
            assert_eq!(balance.anchored(anchor.clone()).check(genesis), Ok(()));
        }
        if let Some((_, channel)) = snapshot.books().prove_channels().last() {
            assert_eq!(channel.anchored(anchor.clone()).check(genesis), Ok(()));
        }
    }

    fn restart(&mut self, at: usize) {
        self.seal(at);
        let state = &mut self.shards[at].state;
        let restored: State = borsh::from_slice(&borsh::to_vec(state.sealed()).unwrap()).unwrap();
        assert_eq!(restored.summary(), state.summary());
        *state = restored;
    }

    /// No input moves a bucket, so this rebuilds both states by hand.
    fn move_bucket(&mut self, number: u64, to: usize) {
        let holds = |shard: &Shard| shard.model.home(account(number)) == shard.model.id;
        let (from, bucket) =
            (self.shards.iter().position(holds).unwrap(), account(number).bucket());
        [from, to].into_iter().for_each(|at| self.seal(at));

        let moving = self.shards[from].model.accounts.extract_if(.., |id, _| id.bucket() == bucket);
        let moving: Vec<_> = moving.collect();
        self.shards[to].model.accounts.extend(moving);
        let everyone: Vec<_> =
            self.shards.iter().flat_map(|shard| shard.state.sealed().accounts()).collect();
        let home = self.shards[to].model.id;
        for at in [from, to] {
            let shard = &mut self.shards[at];
            shard.check_undoing();
            shard.model.homes[bucket.index()] = home;
            let balances = Amount(shard.model.balances() as u64);
            let mut books = Books { balances, ..shard.state.sealed().books().clone() };
            Arc::make_mut(&mut books.map.0)[bucket.index()].shard = home;
            let accounts = everyone.iter().filter(|it| shard.model.accounts.contains_key(&it.0));
            shard.state = State::restore(books, accounts.copied()).unwrap();
        }
    }

    /// Balances and receipts in flight make up the supply, by the real shards' own books.
    fn check_money(&self) {
        let books = || self.shards.iter().map(|shard| shard.state.open().books());
        let channels = || books().flat_map(|books| &books.channels);
        let balances: u128 = books().map(|books| u128::from(books.balances)).sum();
        let sent: u128 = channels().map(|channel| channel.sent.amount).sum();
        let received: u128 = channels().map(|channel| channel.received.amount).sum();
        assert_eq!(balances + (sent - received), self.ledger.genesis.supply.into());
    }

    fn see_record(&mut self, record: &Record) {
        self.see(match record {
            Record::Paid(transfer) if transfer.payer == transfer.payee => "a self-payment".into(),
            Record::Sent(transfer, _) if transfer.amount.0 == u64::MAX => "the most sent".into(),
            Record::Declined(_, decline) => format!("Decline::{decline:?}"),
            Record::Received(receipt, _, delivery) => {
                format!("{}, {}", variant(receipt), variant(delivery))
            }
            record => format!("Record::{}", variant(record)),
        });
    }

    fn see(&mut self, name: impl Into<String>) {
        self.seen.insert(name.into());
    }
}

impl Shard {
    fn check_against_model(&self) {
        let (open, model) = (self.state.open(), &self.model);
        for id in ACCOUNTS.map(account) {
            let real = self.state.account(id).map(|it| (it.owner, it.balance.into(), it.nonce.0));
            assert_eq!(real, model.accounts.get(&id).map(|it| (it.owner, it.balance, it.nonce)));
        }
        assert_eq!(u128::from(open.books().balances), model.balances());
        assert_eq!((open.records(), open.size()), (&model.records[..], self.size));

        let agree = |tally: Tally, receipts: Option<&Vec<Receipt>>| {
            let receipts = receipts.map_or(&[][..], Vec::as_slice);
            assert_eq!((tally.count.0, tally.amount), (receipts.len() as u64, total(receipts)));
        };
        for peer in ShardId::first(4) {
            agree(open.books().channel(peer).sent, model.sent.get(&peer));
            agree(open.books().channel(peer).received, model.received.get(&peer));
        }
    }

    /// Steps back over every block, to states that hash afresh to the roots that they once had.
    fn check_undoing(&mut self) {
        let mut snapshot = self.state.sealed().clone();
        for block in self.blocks.drain(..).rev() {
            assert_eq!(snapshot.summary(), block.header.state);
            snapshot.undo(&block).unwrap();
            let afresh = State::restore(snapshot.books().clone(), snapshot.accounts()).unwrap();
            assert_eq!(afresh.summary().root(), block.header.prior_root);
        }
    }
}

fn operations(input: &Input) -> u64 {
    let items = match input {
        Input::Orders(signed) => signed.body.0.len(),
        Input::Openings(signed) => signed.body.0.len(),
        Input::Bundle(evidence) => evidence.claim.receipts.len(),
    };
    items.max(1) as u64
}

fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}
