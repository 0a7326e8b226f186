//! Real shards beside their models, and everything that must hold between the two.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    Accounts, Amount, Anchor, Block, BlockFull, BucketId, Bundle, Busy, Change, Epoch, Evidence,
    Format, HandOver, Home, Input, LeftOut, MapPage, Piece, Receipt, Record, Residents, Sealed,
    ShardId, Size, State, Tally, Timestamp, Void, check_inputs,
    testing::{Fixture, Setup, account},
};
use kedge_proof::{Proof, Segment, verify};

use crate::{
    naive::{self, Item, Meaning, total, unhashed},
    script::{ACCOUNTS, Plan, Step},
    segments,
};

pub(crate) type Page = (Evidence<MapPage>, Vec<(BucketId, Home)>);

pub(crate) struct World {
    pub(crate) ledger: Fixture,
    pub(crate) shards: Vec<Shard>,
    /// Every bundle that was ever sent.
    pub(crate) mail: Vec<(Evidence<Bundle>, naive::Bundle)>,
    /// Every order to move that was ever signed.
    pub(crate) moves: Vec<(Input, Meaning)>,
    /// The names of the kinds of thing that have happened.
    pub(crate) seen: BTreeSet<String>,
}

pub(crate) struct Shard {
    pub(crate) state: State,
    pub(crate) model: naive::Shard,
    /// The open block's, counted here.
    size: Size,
    blocks: Vec<Block>,
    /// The first page of each map that it has had with an adopted bucket there, and those buckets.
    pub(crate) pages: Vec<Page>,
    /// The buckets that were ever handed over to it, and whether it has fetched their accounts.
    coming: BTreeMap<(BucketId, Epoch), (HandOver, Residents, bool)>,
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
                homes: ids()
                    .cycle()
                    .take(4096)
                    .map(|shard| Home { shard, epoch: Epoch(0) })
                    .collect(),
                accounts: accounts.collect(),
                sent: Default::default(),
                received: Default::default(),
                records: Vec::new(),
                outbox: Vec::new(),
            };
            Shard {
                state: ledger.origin(id),
                model,
                size: Size::default(),
                blocks: Vec::new(),
                pages: Vec::new(),
                coming: BTreeMap::new(),
            }
        };
        Self {
            shards: ids().map(shard).collect(),
            ledger,
            mail: Vec::new(),
            moves: Vec::new(),
            seen: BTreeSet::new(),
        }
    }

    pub(crate) fn step(&mut self, step: &Step) {
        let count = self.shards.len();
        match *step {
            Step::Execute { shard, busy, stages, ref inputs } => {
                let busy = busy.into_iter().flat_map(|busy| {
                    let bucket = account(ACCOUNTS[busy]).bucket();
                    [Busy::Shard(self.shards[busy % count].model.id), Busy::Bucket(bucket)]
                });
                let busy = Vec::from_iter(busy);
                if stages {
                    self.shards[shard % count].stage();
                }
                let inputs = inputs.iter().filter_map(|it| self.input(shard % count, it)).collect();
                self.execute(shard % count, busy, inputs);
            }
            Step::Seal { shard } => self.seal(shard % count),
            Step::Restart { shard } => self.restart(shard % count),
            Step::Move { account, to } => self.move_bucket(account, to % count),
        }
        self.shards.iter().for_each(Shard::check_against_model);
        self.check_money();
        self.check_maps();
    }

    /// Delivers all that is in flight, after which the balances alone must make up the supply.
    pub(crate) fn settle(&mut self) {
        let count = self.shards.len();
        loop {
            (0..count).for_each(|at| self.seal(at));
            let Some(shard) = (0..count).find(|&at| !self.due(at).is_empty()) else { break };
            let (due, deliver) = (self.due(shard), Plan::Deliver { source: 0, offset: 0 });
            self.step(&Step::Execute { shard, busy: None, stages: true, inputs: vec![deliver] });
            assert_ne!(self.due(shard), due, "a bundle that is due is always taken");
        }
        let balances = self.shards.iter().map(|shard| shard.state.summary().balances.0);
        assert_eq!(Amount(balances.sum()), self.ledger.genesis.supply);
        self.shards.iter_mut().for_each(Shard::check_undoing);
    }

    fn execute(&mut self, at: usize, busy: Vec<Busy>, inputs: Vec<(Input, Meaning)>) {
        let (inputs, meanings): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let genesis = &self.ledger.genesis;
        let operations = inputs.iter().map(operations).sum::<u64>().max(1);
        let bytes = borsh::to_vec(&(Timestamp(7), &busy, &inputs)).unwrap().len() as u64;
        let piece =
            Piece { time: Timestamp(7), busy: busy.clone(), inputs: check_inputs(genesis, inputs) };
        let size = Size { operations, bytes };
        let (limits, shard) = (genesis.limits, &mut self.shards[at]);
        let too_many = |size: Size| size.operations > limits.block_operations;
        let too_long = |size: Size| size.bytes > limits.block_bytes;

        let (has_move, together) = (piece.has_move(), shard.size + size);
        let executed = shard.state.execute(genesis, piece);
        if let Some(bucket) = meanings.iter().find_map(|it| shard.lacks(it)) {
            assert_eq!(executed.err(), Some(LeftOut::NotStaged(bucket)));
            return self.see("an adoption with no accounts at hand");
        }
        let must_fit = if has_move { together } else { size };
        if too_many(must_fit) || too_long(must_fit) {
            assert_eq!(executed.err(), Some(BlockFull.into()));
            return self.see("a piece that fits no block");
        }
        let executed = executed.unwrap();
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
    fn sealed(&mut self, at: usize, sealed: Sealed) {
        self.seen.extend(segments::check(&self.ledger, &sealed, self.shards[at].state.sealed()));
        let Sealed { block, witness, .. } = sealed;
        let (genesis, header) = (&self.ledger.genesis, block.header);
        let segments = vec![Segment::whole(block.pieces.clone(), witness)];
        let endorsements = self.ledger.endorse(&header);
        let proof = Proof { header, endorsements, enrolment: None, segments }.encode();
        let verified = verify(genesis, header.prior_root, Proof::decode(&proof).unwrap());
        assert_eq!(verified.map(|it| *it), Ok(header));
        assert!(block.matches_header());

        let (limits, shard) = (genesis.limits, &mut self.shards[at]);
        let (records, bundles) = shard.model.seal(limits.bundle_receipts as usize);
        assert_eq!(unhashed(&block.records), records);
        if std::mem::take(&mut shard.size).operations == limits.block_operations {
            self.see("a block exactly full");
        }
        records.iter().for_each(|record| self.see_record(record));

        let anchor = self.ledger.anchor_one(header);
        self.check_evidence(at, &block, &anchor);
        let evidence = self.ledger.bundles(&block, &anchor);
        let sent = |it: &Evidence<Bundle>| {
            let moved = it.claim.hand_overs.iter().map(|it| Err((it.bucket, it.summary.total)));
            let items = moved.chain(it.claim.receipts.iter().copied().map(Ok));
            (it.claim.destination, it.claim.first, Vec::from_iter(items))
        };
        let meant = |it: &naive::Bundle| {
            let items = it.items.iter().map(|item| match item {
                Item::Receipt(receipt) => Ok::<Receipt, _>(*receipt),
                Item::Bucket(it, _) => Err((it.bucket, it.summary.total)),
            });
            (it.first.destination, it.first.sequence, Vec::from_iter(items))
        };
        assert_eq!(
            Vec::from_iter(evidence.iter().map(sent)),
            Vec::from_iter(bundles.iter().map(meant))
        );
        self.mail.extend(evidence.into_iter().zip(bundles));
        for (it, ticket, accounts) in block.hand_overs() {
            let coming = &mut self.shards[ticket.destination.index()].coming;
            coming.insert((it.bucket, it.epoch), (it, accounts.clone(), false));
        }
        self.shards[at].keep_page(&self.ledger, &anchor);
        self.shards[at].blocks.push(block);
    }

    /// Bundles are left out, because their evidence is checked when they are delivered.
    fn check_evidence(&self, at: usize, block: &Block, anchor: &Anchor) {
        let (genesis, snapshot) = (&self.ledger.genesis, self.shards[at].state.sealed());
        if let Some(record) = block.prove_record(block.records.len() as u32 / 2) {
            assert_eq!(record.anchored(anchor.clone()).check(genesis), Ok(()));
        }
        let is_here = |change: &&Change| snapshot.books().holds(change.id.bucket());
        if let Some(change) = block.changes.iter().rfind(is_here) {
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
        self.shards[at].coming.values_mut().for_each(|(_, _, is_staged)| *is_staged = false);
    }

    fn move_bucket(&mut self, number: u64, to: usize) {
        let holds = |shard: &Shard| shard.model.home(account(number)) == shard.model.id;
        let Some(from) = self.shards.iter().position(holds) else { return };
        self.seal(from);
        let order = self.input(from, &Plan::Move { accounts: vec![number], to });
        self.execute(from, Vec::new(), Vec::from_iter(order));
    }

    /// Whichever map a receipt follows, it comes to a later home each time, or finds its bucket on
    /// the way ahead of it in the same channel.
    fn check_maps(&mut self) {
        let mut has_heard = false;
        for bucket in ACCOUNTS.map(|number| account(number).bucket()) {
            let home_at = |at: &Shard| at.state.open().books().map.home(bucket);
            for shard in &self.shards {
                let (own, home) = (shard.model.id, home_at(shard));
                let next = &self.shards[home.shard.index()];
                let is_it = |item: &Item| matches!(item, Item::Bucket(it, _) if (it.bucket, it.epoch) == (bucket, home.epoch));
                let sent_it =
                    shard.model.sent.get(&home.shard).is_some_and(|it| it.iter().any(is_it));
                assert!(home_at(next) == home || home_at(next).epoch > home.epoch || sent_it);
                has_heard |= home.epoch > Epoch(0) && home.shard != own && !sent_it;
            }
        }
        if has_heard {
            self.see("a map that has heard of a move");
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
            Record::Adopted(it, by)
                if self.ledger.genesis.map().home(it.bucket).shard == by.destination =>
            {
                "a bucket back where it began".into()
            }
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
    /// Fetches what is coming, one account at a time.
    fn stage(&mut self) {
        for (hand_over, accounts, is_staged) in self.coming.values_mut() {
            let after = accounts.from(0).map(|(slot, _)| slot + 1);
            for first in std::iter::once(0).chain(after) {
                assert_eq!(self.state.stage(&accounts.parcel(*hand_over, first, 1)), Ok(()));
            }
            *is_staged = true;
        }
    }

    /// A bucket that `input` might bring, and whose accounts have not been fetched.
    fn lacks(&self, input: &Meaning) -> Option<BucketId> {
        let Meaning::Bundle(naive::Bundle { first, items }) = input else { return None };
        let is_due = first.destination == self.model.id
            && first.sequence >= self.model.next_from(first.source);
        items.iter().filter(|_| is_due).find_map(|item| match item {
            Item::Bucket(it, _) => (!self.coming[&(it.bucket, it.epoch)].2).then_some(it.bucket),
            Item::Receipt(_) => None,
        })
    }

    fn keep_page(&mut self, ledger: &Fixture, anchor: &Anchor) {
        let map = &self.state.sealed().books().map;
        let mut news = map.prove_news(self.model.id, &ledger.genesis.map()).into_iter();
        if let Some(page) = news.find(|page| page.path.position == 0) {
            let lines = BucketId::first(MapPage::LINES).zip(self.model.homes.iter().copied());
            let held = lines.filter(|(_, home)| home.shard == self.model.id).collect();
            self.pages.push((page.anchored(anchor.clone()), held));
        }
    }

    fn check_against_model(&self) {
        let (open, model) = (self.state.open(), &self.model);
        for id in ACCOUNTS.map(account) {
            let real = self.state.account(id).map(|it| (it.owner, it.balance.into(), it.nonce.0));
            assert_eq!(real, model.accounts.get(&id).map(|it| (it.owner, it.balance, it.nonce)));
        }
        assert_eq!(u128::from(open.books().balances), model.balances());
        assert_eq!((unhashed(open.records()), open.size()), (model.records.clone(), self.size));
        assert_eq!(open.books().map.0[..], model.homes);

        let agree = |tally: Tally, receipts: Option<&Vec<Item>>| {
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
        Input::Bundle(evidence) => evidence.claim.receipts.len() + evidence.claim.hand_overs.len(),
        Input::Move(order) => order.signed.body.buckets.len(),
        Input::Homes(_) => 1,
        Input::Requests(_) | Input::Appointments(_) | Input::Expiries(_) | Input::Amended(_) => {
            unreachable!("no script has one")
        }
    };
    items.max(1) as u64
}

fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}
