//! A ledger whose every secret key is known, for tests, benchmarks and the lab.
//!
//! ```
//! use kedge_ledger::{Accounts, Amount, testing::*};
//!
//! let mut ledger = Setup::new(2, [100, 0]).build();
//! let [mut left, mut right] = [0, 1].map(|number| ledger.origin(shard(number)));
//!
//! let paid = ledger.block(&mut left, [ledger.pay(transfer(0, 0, 1, 30))]);
//! let anchor = ledger.anchor_one(paid.block.header);
//! let bundles = ledger.bundles(&paid.block, &anchor);
//! ledger.block(&mut right, bundles.into_iter().map(Into::into));
//!
//! assert_eq!(right.account(account(1)).unwrap().balance, Amount(30));
//! ```

use std::{collections::BTreeMap, sync::Arc};

use kedge_merkle::{Hash, Tag};

use crate::{
    Account, AccountId, Amendment, Amount, Anchor, Block, BucketId, BucketMap, Bundle, Certified,
    Charter, Checked, Clause, CommitteeKeys, Currency, Digest, Edition, Enrolment, Evidence,
    Finding, Format, Founding, Genesis, Header, Input, Key, KeyedRequest, Leg, Limits, Listing,
    Location, MAJORITY, MainBlock, MainHeight, Mandate, Move, MoveOrder, NodeId, Nonce, Opening,
    Openings, Order, OrderId, Orders, Parcel, Piece, Policy, Quorum, Reference, Registry, Requests,
    Roster, RosterEvidence, SEATS, ScopedKey, Sealed, Seat, SecretKey, Seen, ShardId, Signed,
    State, Step, Succession, Timestamp, Transfer, Verdict, VerifierId, check_inputs,
};

/// The account with this number.
pub fn account(number: u64) -> AccountId {
    AccountId::new(number).expect("the account's number is in range")
}

/// The shard with this number.
pub fn shard(number: u64) -> ShardId {
    ShardId::new(number).expect("the shard's number is in range")
}

/// A transfer with a blank reference.
pub fn transfer(payer: u64, nonce: u64, payee: u64, amount: u64) -> Transfer {
    Transfer::new(
        account(payer),
        Nonce(nonce),
        account(payee),
        Amount(amount),
        Reference::default(),
    )
}

/// A leg in the first currency, with a blank reference.
pub fn leg(payer: u64, payee: u64, amount: u64) -> Leg {
    let (payer, payee, amount) = (account(payer), account(payee), Amount(amount));
    Leg { payer, payee, currency: Currency::FIRST, amount, reference: Reference::default() }
}

/// The key for `text`, in the scope of the account with this number.
pub fn key(scope: u64, text: &str) -> ScopedKey {
    ScopedKey { scope: account(scope), key: Key::of(text.as_bytes()) }
}

/// The entry with that key, which set out as the first thing that shard 0 did.
pub fn entry_id(scope: u64, text: &str) -> crate::EntryId {
    let origin = crate::Origin { shard: shard(0), height: crate::Height(1), index: 1 };
    crate::EntryId { key: key(scope, text), origin }
}

/// A request that makes these payments.
pub fn request(id: ScopedKey, legs: impl IntoIterator<Item = Leg>) -> KeyedRequest {
    KeyedRequest::new(id, Digest::of(&id.key.0), legs.into_iter().map(Step::Pay))
}

/// A machine that is named after `node`, with this port for peers and the next for clients.
pub fn location(node: NodeId, port: u16) -> Location {
    let at = |port| format!("{node}:{port}").try_into().expect("a node's name is a host's");
    Location { peers: at(port), clients: at(port.wrapping_add(1)) }
}

/// Gives `state` the accounts of all the buckets that `block` handed over to its shard.
pub fn stage(state: &mut State, block: &Block) {
    for (hand_over, ticket, accounts) in block.hand_overs() {
        if ticket.destination == state.summary().shard {
            let parcel = accounts.parcel(hand_over, 0, Parcel::MAX);
            assert!(parcel.is_last, "a bucket fits one parcel");
            state.stage(&parcel).expect("they are the accounts that were handed over");
        }
    }
}

/// What a [`Fixture`] is made from.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Every key, and the salt, follow from it.
    pub seed: u64,
    /// How many shards there are at genesis.
    pub shards: usize,
    /// The size of blocks and bundles.
    pub limits: Limits,
    /// How many verifiers there are besides the main shard's members.
    pub extra_verifiers: usize,
    /// The accounts at genesis. The supply is their sum.
    pub balances: Vec<(AccountId, Amount)>,
    /// Without it, the genesis is of version 1.
    pub founding: Option<Founding>,
}

impl Setup {
    /// Accounts 0, 1, 2 and so on with these balances, and defaults for the rest.
    pub fn new(shards: usize, balances: impl IntoIterator<Item = u64>) -> Self {
        let balances = (0..).map(account).zip(balances.into_iter().map(Amount)).collect();
        Self {
            seed: 0,
            shards,
            limits: Limits::default(),
            extra_verifiers: 0,
            balances,
            founding: Some(Founding::new(Policy::default())),
        }
    }

    /// Makes the ledger, and panics if its charter makes no sense.
    pub fn build(self) -> Fixture {
        let keys = Keys::new(self.seed);
        let map = BucketMap::dealt(self.shards);
        let origin = |shard| {
            let here = self.balances.iter().filter(|(id, _)| map.shard_of(*id) == shard);
            let open = |&(id, balance)| (id, Account::new(keys.owner(id).public(), balance));
            State::origin(shard, map.clone(), here.map(open)).expect("the accounts are a state")
        };
        let origins: Vec<_> = ShardId::first(self.shards).map(origin).collect();
        let verifiers = VerifierId::first(SEATS + self.extra_verifiers);
        let registry = Registry {
            committees: ShardId::first(self.shards).map(|shard| keys.committee(shard)).collect(),
            verifiers: verifiers.map(|verifier| keys.verifier(verifier).public()).collect(),
        };
        let charter = Charter {
            salt: keys.secret("salt", 0),
            operator: keys.operator().public(),
            main: CommitteeKeys(Seat::ALL.map(|seat| keys.main(seat).public())),
            supply: Amount(self.balances.iter().map(|(_, balance)| balance.0).sum()),
            limits: self.limits,
            registry,
            origins: origins.iter().map(|state| *state.summary()).collect(),
            founding: self.founding,
        };
        let genesis = Genesis::new(charter).expect("the setup makes sense");
        let roster = Roster::origin(&genesis);
        let listing = Listing::origin(&genesis);
        let main = MainBlock {
            ledger: genesis.id(),
            height: MainHeight(0),
            previous: Hash::EMPTY,
            headers: listing.root(),
            registry: roster.tree().root(),
            checkpoint: Hash::EMPTY,
        };
        let newest = genesis.headers().map(|header| (header.shard(), header)).collect();
        Fixture { genesis, keys, origins, roster, main, listing, newest }
    }
}

/// Every secret key that a ledger could have, also those of accounts and shards yet to come.
#[derive(Clone, Copy, Debug)]
pub struct Keys {
    /// What [`SecretKey::derive`] makes the owners' keys from.
    pub seed: [u8; 32],
}

impl Keys {
    const TAG: Tag = Tag::new("kedge/fixture");

    /// The keys that follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self { seed: Self::TAG.hash(&seed.to_le_bytes()).0 }
    }

    /// The key that owns `account`.
    pub fn owner(&self, account: AccountId) -> SecretKey {
        SecretKey::derive(&self.seed, account)
    }

    /// The key that opens accounts.
    pub fn operator(&self) -> SecretKey {
        SecretKey::from_seed(self.secret("operator", 0))
    }

    /// The key that `edition` brought `node`, or its first if that is 0.
    pub fn node(&self, node: NodeId, edition: Edition) -> SecretKey {
        match (node, edition) {
            (NodeId::Main(seat), Edition(0)) => self.main(seat),
            (NodeId::Shard(shard, seat), Edition(0)) => self.member(shard, seat),
            (NodeId::Verifier(verifier), Edition(0)) => self.verifier(verifier),
            _ => SecretKey::from_seed(self.secret(&node.to_string(), edition.0 as usize)),
        }
    }

    /// The key of a shard's member.
    pub fn member(&self, shard: ShardId, seat: Seat) -> SecretKey {
        SecretKey::from_seed(self.secret("member", shard.index() * SEATS + seat.index()))
    }

    /// The public keys of a shard's members.
    pub fn committee(&self, shard: ShardId) -> CommitteeKeys {
        CommitteeKeys(Seat::ALL.map(|seat| self.member(shard, seat).public()))
    }

    /// The key of a main member, who is also the verifier with that seat's number.
    pub fn main(&self, seat: Seat) -> SecretKey {
        SecretKey::from_seed(self.secret("verifier", seat.index()))
    }

    /// The key of a verifier.
    pub fn verifier(&self, verifier: VerifierId) -> SecretKey {
        SecretKey::from_seed(self.secret("verifier", verifier.index()))
    }

    /// Admits the committee that comes after those of `registry`.
    pub fn next_committee(&self, registry: &Registry) -> Clause {
        let shard = shard(registry.committees.len() as u64);
        let locations = Seat::ALL.map(|seat| location(NodeId::Shard(shard, seat), 7100));
        Clause::Committee(shard, Box::new((self.committee(shard), locations)))
    }

    /// Admits the verifier that comes after those of `registry`.
    pub fn next_verifier(&self, registry: &Registry) -> Clause {
        let id = VerifierId::new(registry.verifiers.len() as u64).expect("there is room");
        Clause::Verifier(id, self.verifier(id).public(), location(NodeId::Verifier(id), 7100))
    }

    /// The key of a spare.
    pub fn spare_key(&self, id: crate::SpareId) -> SecretKey {
        SecretKey::from_seed(self.secret("spare", id.0.into()))
    }

    /// A spare in `zone`.
    pub fn spare(&self, id: crate::SpareId, zone: Option<&str>) -> crate::Spare {
        let at = |port| format!("{id}:{port}").try_into().expect("a spare's name is a host's");
        let (key, location) =
            (self.spare_key(id).public(), Location { peers: at(7100), clients: at(7101) });
        crate::Spare { id, key, location, zone: zone.map(String::from) }
    }

    fn secret(&self, role: &str, number: usize) -> [u8; 32] {
        Self::TAG
            .hash(&[&self.seed, &(number as u64).to_le_bytes()[..], role.as_bytes()].concat())
            .0
    }
}

/// A ledger, its keys, and a main shard that anchors whatever it is given.
#[derive(Clone, Debug)]
pub struct Fixture {
    /// What everybody knows.
    pub genesis: Genesis,
    /// What nobody should.
    pub keys: Keys,
    origins: Vec<State>,
    roster: Roster,
    main: MainBlock,
    listing: Listing,
    newest: BTreeMap<ShardId, Header>,
}

impl Fixture {
    /// The state that `shard` starts from, which is empty for one that is added later.
    pub fn origin(&self, shard: ShardId) -> State {
        let empty = || State::empty(shard, self.genesis.map());
        self.origins.get(shard.index()).cloned().unwrap_or_else(empty)
    }

    /// Signs `body` with `key`, for this ledger.
    pub fn sign<T: Format>(&self, body: T, key: &SecretKey) -> Signed<T> {
        Signed::new(self.genesis.id(), body, key)
    }

    /// Orders, signed by the owner of the first one's payer.
    pub fn orders(&self, orders: impl IntoIterator<Item = Order>) -> Input {
        let orders: Vec<_> = orders.into_iter().collect();
        let payer = orders.first().map_or(AccountId::TREASURY, |order| order.id().payer);
        Input::Orders(self.sign(Orders(orders), &self.keys.owner(payer)))
    }

    /// One transfer, signed by its payer.
    pub fn pay(&self, transfer: Transfer) -> Input {
        self.orders([Order::Pay(transfer)])
    }

    /// Requests, signed by the owner of their lane.
    pub fn batch(
        &self,
        lane: OrderId,
        seen: Seen,
        requests: impl IntoIterator<Item = KeyedRequest>,
    ) -> Input {
        let requests = Requests { lane, seen, requests: requests.into_iter().collect() };
        self.sign(requests, &self.keys.owner(lane.payer)).into()
    }

    /// The operator's opening of `accounts`, each for its [owner](Keys::owner).
    pub fn open(&self, accounts: impl IntoIterator<Item = AccountId>) -> Input {
        let opening = |account| Opening { account, owner: self.keys.owner(account).public() };
        let openings = Openings(accounts.into_iter().map(opening).collect());
        Input::Openings(self.sign(openings, &self.keys.operator()))
    }

    /// The operator's order to move `buckets` from the epochs that they have in `map`.
    pub fn move_to(
        &self,
        destination: ShardId,
        map: &BucketMap,
        buckets: impl IntoIterator<Item = BucketId>,
    ) -> Input {
        let buckets = buckets.into_iter().map(|id| (id, map.home(id).epoch)).collect();
        let signed = self.sign(Move { destination, buckets }, &self.keys.operator());
        let is_new = self.genesis.registry.committee(destination).is_none();
        let enrolment = is_new.then(|| self.enrolment(destination));
        Input::Move(Arc::new(MoveOrder { signed, enrolment }))
    }

    /// A piece that is ready to execute, at time zero and with no shard busy.
    pub fn piece(&self, inputs: impl IntoIterator<Item = Input>) -> Piece<Checked> {
        Piece { time: Timestamp(0), busy: Vec::new(), inputs: check_inputs(&self.genesis, inputs) }
    }

    /// Executes `inputs` as one piece, which must fit the open block, and seals it.
    pub fn block(&self, state: &mut State, inputs: impl IntoIterator<Item = Input>) -> Sealed {
        let executed = state.execute(&self.genesis, self.piece(inputs));
        assert!(executed.is_ok_and(|it| it.sealed.is_none()), "the inputs fit the open block");
        state.seal(&self.genesis).expect("the block has a piece")
    }

    /// The signatures of the first three members of the header's committee.
    pub fn endorse(&self, header: &Header) -> Quorum {
        self.quorum(header, |seat| self.keys.member(header.shard(), seat))
    }

    /// `verifier`'s finding on `header`.
    pub fn verdict(&self, header: &Header, verifier: VerifierId, accepted: bool) -> Verdict {
        let finding = Finding { header: header.hash(), accepted };
        Verdict::new(self.genesis.id(), finding, verifier, &self.keys.verifier(verifier))
    }

    /// `block`, signed by the first three main members with their present keys.
    pub fn certify(&self, block: MainBlock) -> Certified {
        let editions = self.roster.main_keys().0;
        let key = |seat: Seat| self.keys.node(NodeId::Main(seat), editions[seat.index()]);
        self.roster.certified(block, self.quorum(&block, key))
    }

    /// Anchors `headers`, unchecked, in one new main block. The anchors are in the same order.
    pub fn anchor(&mut self, headers: &[Header]) -> Vec<Anchor> {
        self.newest.extend(headers.iter().map(|header| (header.shard(), *header)));
        self.listing = Listing::new(headers, self.newest.values().copied());
        self.main = MainBlock {
            height: self.main.height.next(),
            previous: self.main.hash(),
            headers: self.listing.root(),
            registry: self.roster.tree().root(),
            ..self.main
        };
        self.listing.anchors(&self.certify(self.main))
    }

    /// The anchors of every shard's newest header, in the newest main block.
    pub fn cut(&self) -> Vec<Anchor> {
        self.listing.cut(&self.certify(self.main))
    }

    /// Anchors one header in a main block of its own.
    pub fn anchor_one(&mut self, header: Header) -> Anchor {
        self.anchor(&[header]).remove(0)
    }

    /// The bundles that `block` sent, given its anchor. Each converts into an [`Input`].
    pub fn bundles(&self, block: &Block, anchor: &Anchor) -> Vec<Evidence<Bundle>> {
        let bundles = block.prove_bundles(&self.genesis.limits);
        bundles.into_iter().map(|bundle| bundle.anchored(anchor.clone())).collect()
    }

    /// The operator's amendment that would follow `roster`.
    pub fn amendment(&self, roster: &Roster, clause: Clause) -> Signed<Amendment> {
        self.sign(Amendment { edition: roster.edition().next(), clause }, &self.keys.operator())
    }

    /// The clause that gives `node` its key of `edition`, with no vacancy.
    pub fn new_key(&self, node: NodeId, edition: Edition) -> Clause {
        self.roster.key_clause(node, self.mandate(node, edition), crate::Grounds::LastResort)
    }

    /// The operator's word for the key that `node` has from `edition` on.
    pub fn mandate(&self, node: NodeId, edition: Edition) -> Mandate {
        let succession = Succession { node, edition, key: self.keys.node(node, edition).public() };
        Mandate::new(self.genesis.id(), succession, &self.keys.operator())
    }

    /// Makes an amendment, in a new main block.
    pub fn amend(&mut self, clause: Clause) {
        let amended = self.roster.amended(&self.genesis, &self.amendment(&self.roster, clause));
        self.roster = amended.expect("the amendment applies");
        self.anchor(&[]);
    }

    /// Admits the next shard, in a new main block.
    pub fn admit(&mut self) -> ShardId {
        let shard = shard(self.roster.committees.len() as u64);
        self.newest.insert(shard, self.genesis.header(shard));
        self.amend(self.keys.next_committee(&self.roster));
        shard
    }

    /// Shows the roster, by the newest main block.
    pub fn roster(&self) -> RosterEvidence {
        RosterEvidence { roster: Arc::new(self.roster.clone()), main: self.certify(self.main) }
    }

    /// Shows the keys of `shard`, which must be registered, by the newest main block.
    pub fn enrolment(&self, shard: ShardId) -> Enrolment {
        self.roster().enrolment(shard).expect("the shard is registered")
    }

    fn quorum(&self, value: &impl Format, key: impl Fn(Seat) -> SecretKey) -> Quorum {
        let sign = |seat| (seat, key(seat).sign(self.genesis.id(), value));
        Quorum(Seat::first(MAJORITY).map(sign).collect())
    }
}
