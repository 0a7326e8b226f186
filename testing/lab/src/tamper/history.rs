//! Honest histories of small ledgers, in which everything that can happen does.

use kedge_ledger::{
    AccountId, Accounts, Amount, BUCKETS, Batch, Busy, CallKind, Charter, Checked, Currency,
    Digest, Epoch, Format, Founding, Genesis, Hash, Input, Key, KeyedRequest, Leg, Limits, Nonce,
    Order, OrderId, Piece, Policy, Record, Reference, Remarks, Requests, ScopedKey, Screened,
    Sealed, SecretKey, Seen, Shipment, State, Step, Timestamp, Transfer, check_pieces,
    testing::{Fixture, Setup, account},
};
use kedge_proof::{MAX_SEGMENTS, Proof, Segment, Span};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{Forgery, Outcome, Random, judge, vault::Vault};

/// Enough for a receipt to go out, come back, and be offered again.
const ROUNDS: usize = 6;

/// A ledger of two to four shards, and every block that they made.
pub(super) struct History {
    pub(super) ledger: Fixture,
    /// Another ledger with all the same keys.
    pub(super) twin: Genesis,
    /// A key that is the forger's own.
    pub(super) rogue: SecretKey,
    pub(super) scenes: Vec<Scene>,
    /// Every bundle that was ever anchored.
    pub(super) bundles: Vec<Shipment>,
}

/// An honest block, and what its producer knew.
pub(super) struct Scene {
    pub(super) prior: Vault,
    pub(super) pieces: Vec<Piece<Checked>>,
    pub(super) records: Vec<Record>,
    pub(super) proof: Proof,
}

impl Scene {
    pub(super) fn prior_root(&self) -> Hash {
        self.proof.header.prior_root
    }

    /// The proof as it is, with nothing forged yet.
    pub(super) fn honest(&self) -> Forgery {
        Forgery { prior_root: self.prior_root(), proof: self.proof.clone() }
    }

    /// The index of the first piece of each segment.
    pub(super) fn starts(&self) -> Vec<usize> {
        starts(&self.proof)
    }

    /// The state that the segment at `index` starts from.
    pub(super) fn state_before(&self, genesis: &Genesis, index: usize) -> Vault {
        let mut state = self.prior.clone();
        for piece in &self.pieces[..self.starts()[index]] {
            state.execute(genesis, piece.clone());
        }
        if index == 0 { state } else { state.midway() }
    }
}

impl History {
    pub(super) fn new(random: &mut Random) -> Self {
        let ledger = setup(random).build();
        let twin =
            Genesis::new(Charter { salt: random.random(), ..Charter::clone(&ledger.genesis) });
        let mut history = Self {
            twin: twin.expect("the salt is free"),
            rogue: SecretKey::from_seed(random.random()),
            scenes: Vec::new(),
            bundles: Vec::new(),
            ledger,
        };
        let shards = history.ledger.genesis.registry.shards();
        let mut states: Vec<_> = shards.map(|shard| history.ledger.origin(shard)).collect();
        for round in 1..=ROUNDS {
            if round == ROUNDS && random.random() {
                let late = history.ledger.admit();
                states.push(history.ledger.origin(late));
            }
            let blocks: Vec<_> =
                states.iter_mut().flat_map(|it| history.grow(it, random)).collect();
            let headers: Vec<_> = blocks.iter().map(|sealed| sealed.block.header).collect();
            for (sealed, anchor) in blocks.iter().zip(history.ledger.anchor(&headers)) {
                history.bundles.extend(
                    history.ledger.bundles(&sealed.block, &anchor).into_iter().map(Shipment::from),
                );
            }
        }
        history
    }

    pub(super) fn judge(&self, forgery: &Forgery) -> Outcome {
        judge(&self.ledger.genesis, forgery.prior_root, &forgery.proof.encode())
    }

    /// The forgery with genuine signatures, as if three members had gone along with it.
    pub(super) fn endorsed(&self, mut forgery: Forgery) -> Forgery {
        forgery.proof.endorsements = self.ledger.endorse(&forgery.proof.header);
        forgery
    }

    /// An account that may or may not exist, on any shard.
    pub(super) fn any_account(&self, random: &mut Random) -> AccountId {
        any_account(self.ledger.genesis.origins.len(), random)
    }

    /// Executes a few pieces and seals. It gives several blocks if they overflow one.
    fn grow(&mut self, state: &mut State, random: &mut Random) -> Vec<Sealed> {
        let mut blocks = Vec::new();
        let mut prior = Vault::copy_of(state.sealed());
        let pieces = random.random_range(1..=7);
        for index in 0..=pieces {
            let sealed = if index < pieces {
                let piece = self.piece(state, random);
                state.execute(&self.ledger.genesis, piece).expect("a piece fits a block").sealed
            } else {
                state.seal(&self.ledger.genesis)
            };
            if let Some(sealed) = sealed {
                let prior = std::mem::replace(&mut prior, Vault::copy_of(state.sealed()));
                self.scenes.push(self.scene(prior, sealed.clone(), random));
                blocks.push(sealed);
            }
        }
        blocks
    }

    fn scene(
        &self,
        prior: Vault,
        Sealed { block, witness, flaws }: Sealed,
        random: &mut Random,
    ) -> Scene {
        let (ledger, header) = (&self.ledger, block.header);
        let is_late = ledger.genesis.registry.committee(header.shard()).is_none();
        let enrols = is_late || random.random_ratio(1, 8);
        let cuts = random_cuts(block.pieces.len(), MAX_SEGMENTS - 1, random);
        let bounds = [&[0][..], &cuts, &[block.pieces.len()]].concat();
        let segment = |&[start, end]: &[usize; 2]| {
            let span = Span { start: start as u32, end: end as u32 };
            Segment::cut(&ledger.genesis, &block, &witness, &flaws, span)
        };
        let segments = bounds.array_windows().map(segment).collect();
        Scene {
            prior,
            pieces: check_pieces(&ledger.genesis, block.pieces.clone()),
            records: block.records,
            proof: Proof {
                header,
                endorsements: ledger.endorse(&header),
                enrolment: enrols.then(|| ledger.enrolment(header.shard())),
                segments,
            },
        }
    }

    fn piece(&self, state: &State, random: &mut Random) -> Piece<Checked> {
        let shards = self.ledger.genesis.registry.shards();
        let busy = shards.filter(|_| random.random_ratio(1, 10)).map(Busy::Shard).collect();
        let inputs: Vec<_> =
            (0..random.random_range(1..=3)).filter_map(|_| self.input(state, random)).collect();
        Piece { time: Timestamp(random.random()), busy, ..self.ledger.piece(inputs) }
    }

    fn input(&self, state: &State, random: &mut Random) -> Option<Input> {
        let books = state.open().books();
        Some(match random.random_range(0..20) {
            0..=5 => self.orders(state, random)?,
            6..=8 => self.requests(state, random)?,
            9..=14 => {
                let is_due = |it: &&Shipment| {
                    (it.claim.destination, it.claim.first)
                        == (books.shard, books.channel(it.source).received.count)
                };
                self.bundles.iter().filter(is_due).choose(random)?.clone().into()
            }
            15..=16 => self.ledger.open([(); 3].map(|()| self.any_account(random))),
            // The rest are nearly always void.
            17 => self.bundles.choose(random)?.clone().into(),
            18 => {
                let (payer, nonce) = (self.any_account(random), Nonce(random.random_range(0..4)));
                self.ledger.orders([Order::Cancel(OrderId { payer, nonce })])
            }
            _ => {
                let Input::Orders(mut signed) = self.orders(state, random)? else { return None };
                signed.signature.0[random.random_range(0..64)] ^= 1;
                Input::Orders(signed)
            }
        })
    }

    /// One or two requests of one payer, with up to two legs each. Many are declined, void or skipped.
    fn requests(&self, state: &State, random: &mut Random) -> Option<Input> {
        let (payer, _) = state.sealed().accounts().choose(random)?;
        let (standing, books) = (state.account(payer)?, state.sealed().books());
        let step = |random: &mut Random| {
            let most =
                if random.random_ratio(1, 8) { u64::MAX } else { standing.balance.0 / 4 + 1 };
            Step::Pay(Leg {
                payer,
                payee: self.any_account(random),
                currency: Currency(random.random_ratio(1, 16).into()),
                amount: Amount(random.random_range(1..=most)),
                reference: Reference(random.random()),
            })
        };
        let count = random.random_range(1..=2);
        let request = |_| KeyedRequest {
            id: ScopedKey { scope: payer, key: Key(random.random()) },
            second_key: random.random_ratio(1, 8).then(|| Key(random.random())),
            digest: match random.random() {
                true => Digest::Short(random.random()),
                false => Digest::Full(CallKind::Update, random.random()),
            },
            remarks: Remarks::default(),
            epoch: Epoch(random.random_ratio(1, 16).into()),
            deadline: random.random_ratio(1, 4).then(|| Timestamp(random.random())),
            metadata: vec![random.random(); random.random_range(0..40)],
            steps: (0..random.random_range(0..=2)).map(|_| step(random)).collect(),
        };
        let requests = Requests {
            lane: OrderId { payer, nonce: standing.nonce },
            seen: Seen { shard: books.shard, rebuilds: 0, height: books.height },
            requests: (0..count).map(request).collect(),
        };
        let mut batch = Batch::from(self.ledger.sign(requests, &self.ledger.keys.owner(payer)));
        batch.screened.fill_with(|| match random.random_range(0..16) {
            0 => Screened::Repeated,
            1 => Screened::Stale,
            _ => Screened::Passed,
        });
        Some(Input::Requests(batch))
    }

    /// One to three orders of one payer, under one signature.
    fn orders(&self, state: &State, random: &mut Random) -> Option<Input> {
        let (payer, _) = state.sealed().accounts().choose(random)?;
        let standing = state.account(payer)?;
        let count = *[1, 1, 1, 2, 3].choose(random)?;
        let order = |nonce| {
            let amount = Amount(match random.random_range(0..16) {
                0 => return Order::Cancel(OrderId { payer, nonce }),
                1 => standing.balance.0,
                2 => u64::MAX,
                _ => random.random_range(1..=standing.balance.0 / 4 + 1),
            });
            let (payee, reference) = (self.any_account(random), Reference(random.random()));
            Order::Pay(Transfer::new(payer, nonce, payee, amount, reference))
        };
        Some(self.ledger.orders((standing.nonce.0..).take(count).map(Nonce).map(order)))
    }
}

/// The index of the first piece of each of a proof's segments.
pub(super) fn starts(proof: &Proof) -> Vec<usize> {
    let advance = |next: &mut usize, segment: &Segment| {
        Some(std::mem::replace(next, *next + segment.pieces.len()))
    };
    proof.segments.iter().scan(0, advance).collect()
}

/// At most `most` places between these many pieces, in order. A third of the time there are none.
pub(super) fn random_cuts(pieces: usize, most: usize, random: &mut Random) -> Vec<usize> {
    if most == 0 || random.random_ratio(1, 3) {
        return Vec::new();
    }
    let count = random.random_range(1..=most);
    let mut cuts = (1..pieces).sample(random, count);
    cuts.sort_unstable();
    cuts
}

fn setup(random: &mut Random) -> Setup {
    let shards = random.random_range(2..=4);
    let mut ids: Vec<_> = (0..16 * shards).map(|_| any_account(shards, random)).collect();
    ids.extend((0..shards as u64).map(account));
    ids.sort();
    ids.dedup();
    // Large enough to matter, and small enough that a forger's sums do not overflow.
    let richest = 1 << random.random_range(8..=52);
    Setup {
        founding: Some(Founding::new(Policy::default())),
        seed: random.random(),
        shards,
        limits: Limits {
            block_operations: random.random_range(16..=64),
            block_bytes: random.random_range(9_000..=20_000),
            // Only the largest has room for an entry.
            bundle_receipts: [1, 2, 3, 5][random.random_range(0..4)],
        },
        extra_verifiers: random.random_range(0..3),
        balances: ids.into_iter().map(|id| (id, Amount(random.random_range(0..richest)))).collect(),
    }
}

/// Few buckets and few slots, so that accounts are neighbours, and now and then a far-off slot.
fn any_account(shards: usize, random: &mut Random) -> AccountId {
    let bucket = random.random_range(0..3 * shards as u64);
    let slot: u64 = match random.random_range(0..16) {
        0 => (1 << random.random_range(3..=28)) - random.random_range(1..=2),
        _ => random.random_range(0..5),
    };
    account(slot * BUCKETS as u64 + bucket)
}
