//! A ledger's past, made by the real transition function.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use kedge_events::Horizon;
use kedge_service::Section;

use super::*;

pub(crate) const SHARDS: u64 = 3;
pub(crate) const BALANCE: u64 = 100_000;
/// How far apart the accounts of one bucket are.
pub(crate) const STRIDE: u64 = BUCKETS as u64;
pub(crate) const DOLLARS: Currency = Currency(1);
pub(crate) const BY_NONCE: Reference = Reference(*b"by nonce\0\0\0\0\0\0\0\0");

/// Shard n starts with bucket n, in which account n has money and `STRIDE + n` is an officer.
pub(crate) struct History {
    pub(crate) ledger: Fixture,
    pub(crate) dollars: Issue,
    /// By shard and height, each with the main block that anchored it.
    pub(crate) blocks: Vec<Vec<(Block, Option<MainHeight>)>>,
    /// By anchored height.
    pub(crate) horizons: Vec<Horizon>,
    states: Vec<State>,
    in_flight: VecDeque<(Evidence<Bundle>, Block)>,
    dice: ChaCha8Rng,
    /// Whether its requests also work out amounts and change holds, and its holds expire.
    has_entries: bool,
}

impl History {
    pub(crate) fn new(seed: u64) -> Self {
        let mut ledger = Setup::new(SHARDS as usize, [BALANCE; SHARDS as usize]).build();
        let issuer =
            Opening { account: account(2 * STRIDE), owner: ledger.keys.owner(account(0)).public() };
        let dollars = Issue { currency: DOLLARS, code: *b"USD\0\0\0\0\0", decimals: 2, issuer };
        ledger.amend(Clause::Currency(dollars));
        let edition = ledger.roster().roster.edition();
        let issue = Input::Amended(Arc::new(ledger.roster().of_amendment(edition).unwrap()));
        let mut history = Self {
            has_entries: false,
            states: (0..SHARDS).map(|number| ledger.origin(shard(number))).collect(),
            ledger,
            dollars,
            blocks: vec![Vec::new(); SHARDS as usize],
            horizons: vec![Horizon::default()],
            in_flight: VecDeque::new(),
            dice: ChaCha8Rng::seed_from_u64(seed),
        };
        for bucket in 0..SHARDS {
            let open = |slot: u64, currency, rights| {
                let owner = history.owner(bucket).public();
                let opening = Opening { account: account(slot * STRIDE + bucket), owner };
                Appointment::Open { opening, currency, name: None, rights }
            };
            let rights = Rights { open: true, freeze: true, recover: true, credit: false };
            let appointments = Appointments(vec![
                open(1, Currency::FIRST, rights),
                open(20, DOLLARS, Rights::default()),
                open(20, Currency::FIRST, rights),
                open(21, Currency::FIRST, rights),
                Appointment::Dismiss(account(21 * STRIDE + bucket)),
            ]);
            let signed = history.ledger.sign(appointments, &history.ledger.keys.operator());
            history.block(shard(bucket), vec![Input::Appointments(signed), issue.clone()]);
        }
        history
    }

    pub(crate) fn with_entries(seed: u64) -> Arc<Self> {
        let mut history = Self { has_entries: true, ..Self::new(seed) };
        (0..250).for_each(|_| history.turn());
        history.settle();
        history.finish()
    }

    /// Ends with some payments that only shard 0 has a part in.
    pub(crate) fn random(seed: u64) -> Arc<Self> {
        let mut history = Self::new(seed);
        (0..250).for_each(|_| history.turn());
        history.settle();
        let spare = BucketId::first(BUCKETS).skip(9).find(|&it| history.home(it) == Some(shard(0)));
        for slot in 0..3 {
            let opening = history.ledger.open([spare.unwrap().account(slot).unwrap()]);
            history.block(shard(0), vec![opening]);
            history.settle();
        }
        history.finish()
    }

    pub(crate) fn finish(mut self) -> Arc<Self> {
        self.settle();
        Arc::new(self)
    }

    pub(crate) fn newest(&self) -> MainHeight {
        self.horizons.last().unwrap().anchored
    }

    pub(crate) fn last_anchored(&self, shard: ShardId) -> MainHeight {
        self.blocks[shard.index()].last().unwrap().1.unwrap()
    }

    pub(crate) fn section(&self, shard: ShardId, start: Place) -> Section {
        let (block, anchored) = &self.blocks[shard.index()][start.height.0 as usize - 1];
        Section::of(block, anchored.unwrap(), start.index).unwrap()
    }

    pub(crate) fn accounts(&self) -> Vec<(AccountId, Account)> {
        self.states.iter().flat_map(|state| state.sealed().accounts()).collect()
    }

    pub(crate) fn account(&self, id: AccountId) -> Account {
        self.states.iter().find_map(|state| state.account(id)).unwrap()
    }

    pub(crate) fn request(
        &mut self,
        scope: u64,
        steps: impl IntoIterator<Item = Step>,
    ) -> KeyedRequest {
        let id = ScopedKey { scope: account(scope), key: Key(self.dice.random()) };
        KeyedRequest {
            metadata: id.key.0.to_vec(),
            ..KeyedRequest::new(id, Digest::default(), steps)
        }
    }

    /// A batch of the bucket's officer, so many nonces `ahead` of its next.
    pub(crate) fn batch(&mut self, bucket: u64, ahead: u64, requests: Vec<KeyedRequest>) -> Batch {
        let (payer, count) = (account(STRIDE + bucket), requests.len() as u16);
        let lane = OrderId { payer, nonce: self.account(payer).nonce.plus(ahead) };
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        let signed = self.ledger.sign(Requests { lane, seen, requests }, &self.owner(bucket));
        let slots = (0..count).map(|at| (at, self.dice.random_range(3..12))).collect();
        Batch { slots, ..signed.into() }
    }

    pub(crate) fn block(&mut self, shard: ShardId, inputs: Vec<Input>) {
        let (genesis, state) = (&self.ledger.genesis, &mut self.states[shard.index()]);
        for input in inputs {
            let piece = Piece { time: Timestamp(5), ..self.ledger.piece([input]) };
            assert!(state.execute(genesis, piece).unwrap().sealed.is_none());
        }
        self.blocks[shard.index()].push((state.seal(genesis).unwrap().block, None));
    }

    pub(crate) fn settle(&mut self) {
        self.anchor(1.0);
        while self.deliver() {
            self.anchor(1.0);
        }
    }

    fn owner(&self, bucket: u64) -> SecretKey {
        self.ledger.keys.owner(account(bucket))
    }

    fn home(&self, bucket: BucketId) -> Option<ShardId> {
        let mut books = self.states.iter().map(|state| state.sealed().books());
        books.find(|books| books.holds(bucket)).map(|books| books.shard)
    }

    /// Makes a main block, with none, some or all of each shard's blocks that wait.
    fn anchor(&mut self, chance: f64) {
        let anchored = self.newest().next();
        for blocks in &mut self.blocks {
            let waiting = blocks.iter_mut().filter(|(_, anchored)| anchored.is_none());
            for (block, slot) in waiting.take_while(|_| self.dice.random_bool(chance)) {
                *slot = Some(anchored);
                let anchor = self.ledger.anchor_one(block.header);
                let bundles = self.ledger.bundles(block, &anchor).into_iter();
                self.in_flight.extend(bundles.map(|bundle| (bundle, block.clone())));
            }
        }
        let height = |blocks: &Vec<_>| blocks.partition_point(|it: &(_, Option<_>)| it.1.is_some());
        let heights = self.blocks.iter().map(|blocks| Height(height(blocks) as u64)).collect();
        self.horizons.push(Horizon { anchored, heights });
    }

    fn deliver(&mut self) -> bool {
        let Some((bundle, block)) = self.in_flight.pop_front() else { return false };
        let destination = bundle.claim.destination;
        stage(&mut self.states[destination.index()], &block);
        self.block(destination, vec![bundle.into()]);
        true
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.dice).unwrap().clone()
    }

    fn turn(&mut self) {
        let number = self.dice.random_range(0..SHARDS);
        let bucket = account(number).bucket();
        match (self.dice.random_range(0..20), self.home(bucket)) {
            (0, Some(home)) => {
                let destination = shard(self.dice.random_range(0..SHARDS));
                let map = &self.states[home.index()].sealed().books().map;
                self.block(home, vec![self.ledger.move_to(destination, map, [bucket])]);
            }
            (1..8, Some(home)) => self.traffic(home, number),
            (8..12, _) => self.anchor(0.7),
            _ => _ = self.deliver(),
        }
    }

    fn traffic(&mut self, home: ShardId, bucket: u64) {
        let epoch =
            self.states[home.index()].sealed().books().map.home(account(bucket).bucket()).epoch;
        let mut near = self.accounts();
        near.retain(|(id, _)| id.bucket().get() == bucket && id.slot() != 1);
        let requests = Vec::from_iter((0..8).map(|_| {
            let steps =
                Vec::from_iter((0..self.pick(&[0, 1, 1, 1, 2, 3])).flat_map(|_| self.steps(&near)));
            KeyedRequest { epoch, ..self.request(bucket, steps) }
        }));
        // Copies that pass screening and are void come first, with the same keys.
        let copy =
            |it: &KeyedRequest| KeyedRequest { epoch: Epoch(999), metadata: vec![0], ..it.clone() };
        let copies = self.batch(bucket, 0, requests.iter().map(copy).collect());
        let real = self.batch(bucket, 1, requests);

        let (nonce, payee) = (self.account(account(bucket)).nonce.0, self.payee());
        let pay = transfer(bucket, nonce, payee.get(), self.pick(&[2, 2, u64::MAX]));
        let cancel = Order::Cancel(transfer(bucket, nonce + 1, 0, 0).id());
        let orders =
            self.ledger.orders([Order::Pay(Transfer { reference: BY_NONCE, ..pay }), cancel]);
        let mut inputs = vec![orders, Input::Requests(copies), Input::Requests(real)];
        let all = Expiries(near.iter().map(|it| it.0).collect());
        inputs.extend(self.has_entries.then_some(Input::Expiries(all)));
        self.block(home, inputs);
    }

    /// One time in ten, it does not exist.
    fn payee(&mut self) -> AccountId {
        let known = self.accounts().choose(&mut self.dice).map(|it| it.0);
        let absent = account(99 * STRIDE + self.dice.random_range(0..SHARDS));
        known.filter(|_| self.dice.random_bool(0.9)).unwrap_or(absent)
    }

    fn steps(&mut self, near: &[(AccountId, Account)]) -> Vec<Step> {
        let ((payer, held), (other, _)) = (self.pick(near), self.pick(near));
        let (currency, reference, payee) =
            (held.terms.currency, Reference::default(), self.payee());
        let amount = Amount(self.pick(&[1, 3, 20, held.balance.0 / 2, u64::MAX]));
        let leg = Leg { payer, payee, currency, amount, reference };
        let (owner, sweep) = (held.owner, Step::Sweep { payer, payee, currency, reference });
        let holds = near.iter().copied().filter(|it| it.1.terms.role.is_hold());
        let (hold, state) = self.pick(&Vec::from_iter(holds.chain([(payer, held)])));
        if self.has_entries && self.dice.random_bool(0.4) {
            return self.steps_of_entry(leg, (hold, state));
        }
        vec![match self.dice.random_range(0..20) {
            0..3 => Step::Hold { leg, expires: Timestamp(9) },
            3..6 => Step::Release(OrderId { payer: hold, nonce: state.nonce }),
            6 | 7 => Step::Limit { account: other, till: payer, limit: amount },
            8 => Step::Rekey(payer, owner),
            9 => Step::Open { owner, currency: self.pick(&[Currency::FIRST, DOLLARS]), name: None },
            10 => Step::Freeze(payer, self.dice.random_bool(0.2)),
            11 => Step::Close(payer, self.dice.random_bool(0.3)),
            12 => sweep,
            // The second sweep finds nothing, and a borrower's payment then looks like its record.
            13 => return vec![sweep, sweep, Step::Pay(Leg { amount: Amount(1), ..leg })],
            _ => Step::Pay(leg),
        }]
    }

    fn steps_of_entry(&mut self, leg: Leg, (id, account): (AccountId, Account)) -> Vec<Step> {
        if self.dice.random_bool(0.1) {
            return vec![Step::RemoteDebits(Some(leg.payer), self.dice.random())];
        }
        let (Some(hold), Role::Hold { payer_slot, .. }) =
            (account.live_hold(id), account.terms.role)
        else {
            let compute = Step::Compute { leg, measure: Measure::UpTo, less: StepSet(1) };
            return vec![compute, compute, Step::Hold { leg, expires: Timestamp(9) }];
        };
        vec![if self.dice.random() {
            let (amount, expires) =
                (Some(Amount(self.pick(&[0, 2, 5]))), self.pick(&[None, Some(Timestamp(4))]));
            Step::Adjust { hold, payer_slot, amount, expires, may_grow: true }
        } else {
            let (to, amount) =
                (self.pick(&[None, Some(leg.payee)]), NonZeroU64::new(self.pick(&[0, 1, 1])));
            Step::Capture {
                hold,
                payer_slot,
                to,
                amount,
                reference: leg.reference,
                keep: self.dice.random_bool(0.7),
            }
        }]
    }
}
