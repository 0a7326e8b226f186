//! A chain that tests give a log by hand.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use kedge_committee::{Moment, Position, Term};
use kedge_ledger::{
    Account, AccountName, Anchor, Block, Checked, Currency, Digest, Epoch, Height, Input, KeyUse,
    KeyedRequest, Limits, OrderId, Parcel, Record, Requests, Rights, Role, Roster, ScopedKey, Seat,
    Seen, State, Step, Terms, ThisThread, Timestamp, Unused,
    testing::{Fixture, Setup, account, key, leg, request, shard},
};
use kedge_service::{Fate, KeyLookup, KeyStatus, Refusal};

use crate::{
    Action, Adoption, Chain, CheckpointError, CheckpointPlan, CheckpointReader, Entry, KeyArchive,
    Parent, RecentKeys, SealJob, Settings, context::Context,
};

pub(crate) const WINDOW_BLOCKS: u64 = 12;
/// Both live on shard 0. Each shard's lane has the shard's number, and the payer's owner.
pub(crate) const PAYER: u64 = 3;
pub(crate) const PAYEE: u64 = 6;

/// One member's chain, with the jobs and the archive that a host would run.
pub(crate) struct Rig {
    pub(crate) ledger: Fixture,
    pub(crate) chain: Chain,
    pub(crate) context: Context,
    pub(crate) archive: Archive,
}

/// Some blocks, by height, and what became of those before the first.
#[derive(Default)]
pub(crate) struct Archive(pub(crate) BTreeMap<Height, Arc<Block>>, pub(crate) Absence);

#[derive(Default, PartialEq)]
pub(crate) enum Absence {
    #[default]
    Pruned,
    /// The retention has passed over their loss.
    Lost,
    /// They are in an object store that is down.
    Stored,
}

impl Archive {
    fn blocks(&self, range: RangeInclusive<Height>) -> Result<Vec<&Arc<Block>>, Refusal> {
        let find = |height| self.0.get(&Height(height)).ok_or(Refusal::HistoryIncomplete);
        (range.start().0..=range.end().0).map(find).collect()
    }
}

impl KeyArchive for Archive {
    fn pruned(&self) -> Height {
        if self.1 == Absence::Stored { Height(0) } else { self.last_keyless() }
    }

    fn has_lost(&self, blocks: RangeInclusive<Height>) -> bool {
        self.1 == Absence::Lost && *blocks.start() <= self.last_keyless()
    }

    fn last_keyless(&self) -> Height {
        Height(self.0.keys().next().map_or(0, |first| first.0 - 1))
    }

    fn find_keys(
        &self,
        keys: &[ScopedKey],
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<Option<KeyUse>>, Refusal> {
        let blocks = self.blocks(blocks)?.into_iter();
        let rows = blocks.flat_map(|block| KeyUse::all(block.header.height(), &block.records));
        let rows = BTreeMap::from_iter(rows);
        Ok(keys.iter().map(|key| rows.get(key).copied()).collect())
    }

    fn adoptions(
        &self,
        blocks: RangeInclusive<Height>,
    ) -> Result<Vec<(Height, Adoption)>, Refusal> {
        let adoptions = self.blocks(blocks)?.into_iter().flat_map(|block| {
            block.records.iter().filter_map(|record| match record {
                Record::Adopted(it, ticket) => {
                    Some((block.header.height(), (it.bucket, it.epoch, ticket.source)))
                }
                _ => None,
            })
        });
        Ok(adoptions.collect())
    }
}

pub(crate) fn payment(text: &str) -> KeyedRequest {
    request(key(PAYER, text), [leg(PAYER, PAYEE, 1)])
}

pub(crate) fn doing(text: &str, steps: impl IntoIterator<Item = Step>) -> KeyedRequest {
    KeyedRequest::new(key(PAYER, text), Digest::default(), steps)
}

pub(crate) fn hold(text: &str, amount: u64, expires: u64) -> KeyedRequest {
    doing(text, [Step::Hold { leg: leg(PAYER, PAYEE, amount), expires: Timestamp(expires) }])
}

/// A name in the payer's bucket.
pub(crate) fn name(text: &str) -> AccountName {
    AccountName::of(text.as_bytes()).in_bucket(account(PAYER).bucket())
}

pub(crate) fn made(fate: &Fate) -> Option<OrderId> {
    let Fate::Used { effects, .. } = fate else { return None };
    effects.as_ref()?.made
}

impl Rig {
    pub(crate) fn new(number: u64) -> Self {
        Self::with_lanes(number, Role::Plain, Self::setup())
    }

    /// One whose genesis has no level, so that its shard begins with the lenient rules.
    pub(crate) fn without_a_level(number: u64) -> Self {
        Self::with_lanes(number, Role::Plain, Setup { founding: None, ..Self::setup() })
    }

    /// One whose lane has every right.
    pub(crate) fn with_officers(number: u64) -> Self {
        let rights = Rights { open: true, freeze: true, recover: true, credit: false };
        Self::with_lanes(number, Role::Officer(rights), Self::setup())
    }

    /// One whose bundles have room for entries.
    pub(crate) fn with_long_bundles(number: u64) -> Self {
        Self::with_lanes(number, Role::Plain, Setup { limits: Limits::default(), ..Self::setup() })
    }

    pub(crate) fn opening(&self, text: &str, name: Option<AccountName>) -> KeyedRequest {
        let owner = self.ledger.keys.owner(account(PAYER)).public();
        doing(text, [Step::Open { owner, currency: Currency::FIRST, name }])
    }

    fn setup() -> Setup {
        let limits = Limits { block_operations: 16, bundle_receipts: 2, ..Limits::MAX };
        Setup { limits, ..Setup::new(3, [100; 7]) }
    }

    fn with_lanes(number: u64, role: Role, setup: Setup) -> Self {
        let ledger = setup.build();
        let (shard, seat) = (shard(number), Seat::ALL[0]);
        let context = Context {
            genesis: Arc::new(ledger.genesis.clone()),
            roster: Arc::new(Roster::origin(&ledger.genesis)),
            enrolment: None,
            edition: None,
            roster_evidence: None,
            shard,
            seat,
            key: ledger.keys.member(shard, seat),
            settings: Settings::default(),
            now: Moment::default(),
            started_at: None,
            stopping: false,
            is_spared: false,
            machine: Default::default(),
            distances: Default::default(),
            is_yielding: false,
            bypasses: BTreeMap::new(),
            warned_at: BTreeMap::new(),
            counters: Default::default(),
            actions: VecDeque::new(),
        };
        let (origin, custodian) =
            (ledger.origin(shard), ledger.keys.owner(account(PAYER)).public());
        let accounts = origin.sealed().accounts().map(|(id, account)| {
            let lane =
                Account { owner: custodian, terms: Terms { role, ..account.terms }, ..account };
            (id, if id.get() == number { lane } else { account })
        });
        let chain = Chain::origin(State::origin(shard, ledger.genesis.map(), accounts).unwrap());
        Self { ledger, chain, context, archive: Archive::default() }
    }

    pub(crate) fn apply(&mut self, entry: Entry<Checked>) {
        let position = Position { term: Term(1), index: self.chain.applied().index.next() };
        assert!(self.chain.apply(&mut self.context, position, Some(entry), None).is_ok());
    }

    pub(crate) fn execute(&mut self, inputs: impl IntoIterator<Item = Input>) {
        self.apply(Entry::Piece(self.ledger.piece(inputs)));
    }

    pub(crate) fn batch(&self, ahead: u64, seen: Seen, requests: &[KeyedRequest]) -> Input {
        let payer = account(self.context.shard.get());
        let nonce = self.chain.account(payer).unwrap().unwrap().nonce.plus(ahead);
        let body = Requests { lane: OrderId { payer, nonce }, seen, requests: requests.to_vec() };
        self.ledger.sign(body, &self.ledger.keys.owner(account(PAYER))).into()
    }

    /// Why each request of a batch that has run left no record.
    pub(crate) fn unused(&self, batch: &Input) -> Vec<Option<Unused>> {
        let fates = self.chain.batch(&batch.batch().unwrap().signed).unwrap().fates.into_iter();
        fates.map(|fate| if let Fate::Unused(why) = fate { Some(why) } else { None }).collect()
    }

    pub(crate) fn send(&mut self, seen: Seen, request: KeyedRequest) -> Option<Unused> {
        let batch = self.batch(0, seen, &[request]);
        self.execute([batch.clone()]);
        self.unused(&batch)[0]
    }

    pub(crate) fn pay(&mut self, text: &str) {
        assert_eq!(self.send(self.chain.seen(), payment(text)), None);
    }

    pub(crate) fn take_seal_job(&mut self) -> Box<SealJob> {
        let Some(Action::Seal(job)) = self.context.actions.pop_back() else { panic!("no seal") };
        job
    }

    pub(crate) fn hash_and_anchor(&mut self, job: SealJob) -> (Arc<Block>, Anchor) {
        self.chain.finish_seal(&mut self.context, *job.run(&ThisThread));
        let block = self.chain.unanchored().next().unwrap().block.clone();
        let anchor = self.ledger.anchor_one(block.header);
        self.apply(Entry::Anchors(vec![anchor.clone()]));
        self.archive.0.insert(block.header.height(), block.clone());
        (block, anchor)
    }

    /// Closes the open block, and sees it into the archive.
    pub(crate) fn finish_block(&mut self) -> (Arc<Block>, Anchor) {
        self.execute([]);
        self.apply(Entry::Seal);
        let job = self.take_seal_job();
        let anchored = self.hash_and_anchor(*job);
        self.chain.release(self.chain.closed());
        anchored
    }

    /// The first bundle of the open block, once that is final.
    pub(crate) fn ship(&mut self) -> Input {
        let (block, anchor) = self.finish_block();
        self.ledger.bundles(&block, &anchor).remove(0).into()
    }

    pub(crate) fn finish_blocks(&mut self, count: u64) {
        (0..count).for_each(|_| _ = self.finish_block());
    }

    pub(crate) fn look_up(&self, key: ScopedKey, stay: Option<u64>) -> Result<KeyStatus, Refusal> {
        let lookup = KeyLookup { keys: vec![(key, stay.map(Epoch))], fresh: false };
        Ok(self
            .chain
            .search_keys(lookup, WINDOW_BLOCKS)
            .finish(&self.archive, &self.ledger.genesis.map())?
            .keys[0])
    }

    pub(crate) fn has_used(&self, text: &str) -> bool {
        matches!(self.look_up(key(PAYER, text), None).unwrap(), KeyStatus::Used(_))
    }

    pub(crate) fn hand_payer_to(&mut self, other: &mut Self) {
        let bucket = account(PAYER).bucket();
        self.execute([self.ledger.move_to(other.context.shard, self.chain.map(), [bucket])]);
        let (block, anchor) = self.finish_block();
        let (hand_over, _, accounts) = block.hand_overs().next().unwrap();
        other.apply(Entry::Parcels(vec![accounts.parcel(hand_over, 0, Parcel::MAX)]));
        other.execute(self.ledger.bundles(&block, &anchor).into_iter().map(Input::from));
    }

    /// The chain that a checkpoint of the last anchored block gives, once `spoil` has had its way.
    pub(crate) fn restart(
        &mut self,
        spoil: impl FnOnce(&mut RecentKeys),
    ) -> Result<Chain, CheckpointError> {
        let plan = CheckpointPlan { parent: Parent::origin(), layer_accounts: 1 };
        self.chain.want_checkpoint(&mut self.context, plan);
        let Some(Action::Checkpoint(mut checkpoint)) = self.context.actions.pop_back() else {
            panic!("no checkpoint")
        };
        spoil(&mut checkpoint.seal.keys);
        let mut bytes = Vec::new();
        checkpoint.layers().iter().for_each(|layer| layer.write(&mut bytes).unwrap());
        checkpoint.write_head(&mut bytes).unwrap();
        let origin = self.ledger.origin(self.context.shard);
        let mut reader = CheckpointReader::new(Arc::new(move || Ok(origin.sealed().table())));
        reader.push(&bytes, &ThisThread);
        reader.finish(&self.ledger.genesis, self.context.shard, &ThisThread)
    }
}
