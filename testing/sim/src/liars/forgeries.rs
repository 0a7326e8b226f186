//! Lies that hang together. A flipped bit is given away by the first hash over it, so it never
//! tests the checks behind that one. A forger redoes every hash, and lacks only others' signatures.

use std::{collections::BTreeMap, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use kedge_committee::{Position, Seating};
use kedge_ledger::{
    Account, Amount, Anchor, BucketSummary, Format, Genesis, Header, Height, Input, NodeId, Order,
    Parcel, Receipt, Record, Residents, ShardId, Signature, Snapshot, Staging, State, ThisThread,
    Timestamp,
    testing::{Fixture, Keys},
};
use kedge_merkle::Tree;
use kedge_proof::{Proof, Segment};
use kedge_shard::{AnchoredBlock, CheckpointReader, Outbox, RecentKeys};
use kedge_wire::{CatchUp, Message, Moving, Receipts, ToShard, ToVerifier};

use crate::{coverage::Injected, dice::Dice};

/// What is forged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Forgery {
    Proof,
    Segment,
    Checkpoint,
    Archive,
    Bundle,
    Parcel,
}

pub(super) struct Forger {
    pub(super) genesis: Arc<Genesis>,
    pub(super) keys: Keys,
    pub(super) dice: Dice,
    /// A genuine segment, to be passed off as part of another proof.
    pub(super) last_segment: Option<Segment>,
    /// The accounts for the last hand-over that was invented.
    invented: Option<Parcel>,
    /// The starting state of each of the first shards.
    origins: Vec<Snapshot>,
    /// The chunks that each liar has sent, by their numbers.
    chunks: BTreeMap<NodeId, BTreeMap<u64, Bytes>>,
}

/// How a shard's checkpoint begins: its version, its time, a rebuild's signature and its recent keys.
type Preamble = (u8, Timestamp, Option<Signature>, RecentKeys);
/// The fields after those.
type Checkpoint =
    (Position, (Seating, Height, Vec<u64>), Staging, Anchor, Outbox, Vec<Residents>, State);

/// The section of a layer that forgets every account before it.
const CLEAR_ALL_BUCKETS: [u8; 9] = [0x80, 4, 0, 0, 0, 0, 0, 0x80, 0x20];

impl Forgery {
    pub(super) fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Verifier(_) => Self::Proof,
            Message::Shard(ToShard::Segment { .. } | ToShard::StreamedSegment { .. }) => {
                Self::Segment
            }
            Message::CatchUp(CatchUp::Chunk { .. }) => Self::Checkpoint,
            Message::CatchUp(CatchUp::Archive { .. }) => Self::Archive,
            Message::Shard(ToShard::Receipts(_)) => Self::Bundle,
            Message::Shard(ToShard::Moving(Moving::Accounts(_))) => Self::Parcel,
            _ => return None,
        })
    }
}

impl Forger {
    pub(super) fn new(genesis: Arc<Genesis>, fixture: &Fixture, dice: Dice) -> Self {
        let origins =
            genesis.registry.shards().map(|it| fixture.origin(it).sealed().clone()).collect();
        Self {
            genesis,
            keys: fixture.keys,
            dice,
            last_segment: None,
            invented: None,
            origins,
            chunks: BTreeMap::new(),
        }
    }

    /// Forges `message` if it gives enough to work with. What must be sent first goes in `before`.
    pub(super) fn forge(
        &mut self,
        from: NodeId,
        message: &mut Message,
        before: &mut Vec<Message>,
    ) -> Option<Injected> {
        match message {
            Message::Verifier(request) => self.request(from, request),
            Message::Shard(
                ToShard::Segment { bytes, .. } | ToShard::StreamedSegment { bytes, .. },
            ) => {
                let mut segment = borsh::from_slice(bytes).ok()?;
                let told = self.segment(&mut segment)?;
                *bytes = borsh::to_vec(&segment).ok()?.into();
                Some(told)
            }
            Message::CatchUp(CatchUp::Chunk { position, index, bytes, last, .. }) => {
                let sent = self.chunks.entry(from).or_default();
                sent.insert(*index, bytes.clone());
                let (NodeId::Shard(shard, _), true) = (from, *last) else { return None };
                let stream = Vec::from_iter(sent.range(..=*index).flat_map(|it| it.1).copied());
                // Only a head that lies whole in the last chunk can be replaced.
                let start = bytes.get(..size_of::<Position>())?;
                let head =
                    self.without_layers(shard, &stream).filter(|it| it.starts_with(start))?;
                let undo_layers = if *index == 0 { &[] } else { &CLEAR_ALL_BUCKETS[..] };
                *bytes = [undo_layers, &self.checkpoint(position, &head)?].concat().into();
                Some(Injected::ForgedCheckpointRehashed)
            }
            Message::CatchUp(CatchUp::Archive { parts, .. }) => {
                let forged = parts.iter_mut().filter_map(|(part, _)| self.archived(part));
                (forged.count() > 0).then_some(Injected::ForgedArchiveRehashed)
            }
            Message::Shard(ToShard::Receipts(receipts)) => self.bundle(receipts),
            Message::Shard(ToShard::Moving(Moving::Accounts(parcels))) => {
                self.parcel(parcels, before)
            }
            _ => None,
        }
    }

    /// The liar endorses the header that it has made. Its colleagues' signatures stay as they were.
    fn request(&mut self, from: NodeId, request: &mut ToVerifier) -> Option<Injected> {
        let NodeId::Shard(shard, own) = from else { return None };
        let mut proof = Proof::decode(&request.proof.joined()).ok()?;
        let told = self.proof(&mut proof)?;
        for (_, signature) in proof.endorsements.0.iter_mut().filter(|it| it.0 == own) {
            *signature = self.keys.member(shard, own).sign(self.genesis.id(), &proof.header);
        }
        request.proof = proof.encode().into();
        Some(told)
    }

    /// A shard's checkpoint, with the accounts of any layers moved into its head.
    fn without_layers(&self, shard: ShardId, stream: &[u8]) -> Option<Vec<u8>> {
        let origin = self.origins.get(shard.index()).map(Snapshot::table).unwrap_or_default();
        let mut reader = CheckpointReader::new(Arc::new(move || Ok(origin.clone())));
        reader.push(stream, &ThisThread);
        let (chain, mut head) =
            (reader.finish(&self.genesis, shard, &ThisThread).ok()?, Vec::new());
        chain.as_checkpoint(u64::MAX)?.write_head(&mut head).ok()?;
        Some(head)
    }

    /// A state in which a unit has been stolen, or the true state under a later position.
    fn checkpoint(&mut self, named: &mut Position, head: &[u8]) -> Option<Vec<u8>> {
        let (preamble, checkpoint) = <(Preamble, Checkpoint)>::try_from_slice(head).ok()?;
        let (mut position, seating, staging, mut anchor, outbox, departed, mut state) = checkpoint;
        if self.dice.percent(25) {
            position.index.0 += 1;
            *named = position;
        } else {
            let mut accounts = Vec::from_iter(state.sealed().accounts());
            steal(&mut Vec::from_iter(accounts.iter_mut().map(|it| &mut it.1)))?;
            state = State::restore(state.sealed().books().clone(), accounts).ok()?;
            let header = Header { state: *state.summary(), ..anchor.header };
            self.reanchor(&mut anchor, header)?;
        }
        let fields =
            (preamble, position, seating, staging, anchor, outbox, departed, state.sealed());
        borsh::to_vec(&fields).ok()
    }

    /// A block in which one payment was for a unit more.
    fn archived(&mut self, part: &mut Bytes) -> Option<()> {
        let AnchoredBlock { mut anchor, mut block } = AnchoredBlock::decode(part).ok()?;
        let forged = Arc::make_mut(&mut block);
        let transfer = forged.records.iter_mut().find_map(|record| match record {
            Record::Paid(transfer) | Record::Sent(transfer, _) => Some(transfer),
            _ => None,
        })?;
        let honest = Order::Pay(*transfer);
        transfer.amount = transfer.amount.checked_add(Amount(1))?;
        for input in forged.pieces.iter_mut().flat_map(|piece| &mut piece.inputs) {
            if let Input::Orders(signed) = input {
                let orders = signed.body.0.iter_mut().filter(|order| **order == honest);
                orders.for_each(|order| *order = Order::Pay(*transfer));
            }
        }
        forged.header.inputs = Tree::from_iter(forged.pieces.iter().map(Format::leaf)).root();
        forged.header.records = Tree::from_iter(forged.records.iter().map(Format::leaf)).root();
        self.reanchor(Arc::make_mut(&mut anchor), forged.header)?;
        *part = AnchoredBlock { anchor, block }.encode().into();
        Some(())
    }

    /// A receipt for a unit more, and at times under a main block that lists it.
    fn bundle(&mut self, receipts: &mut Receipts) -> Option<Injected> {
        let mut bundle = Arc::unwrap_or_clone(receipts.bundles.first()?.clone());
        let (Receipt::Credit(transfer) | Receipt::Return(transfer)) =
            bundle.claim.receipts.first_mut()?;
        transfer.amount = transfer.amount.checked_add(Amount(1))?;
        if self.dice.percent(50) {
            bundle.main.block.headers = bundle.listing_root().ok()?;
        }
        receipts.bundles[0] = bundle.into();
        Some(Injected::ForgedBundleRehashed)
    }

    /// Offers the bucket again with another owner for one account, and sends accounts that match.
    /// Honest code has nothing for that offer, so its empty answer is filled in.
    fn parcel(&mut self, parcels: &mut Vec<Parcel>, before: &mut Vec<Message>) -> Option<Injected> {
        let Some(parcel) = parcels.first_mut() else {
            parcels.push(self.invented.clone()?);
            return Some(Injected::ForgedParcelRehashed);
        };
        parcel.accounts.first_mut()?.1.owner = self.keys.operator().public();
        let mut tree = Tree::default();
        tree.update(parcel.accounts.iter().map(|(slot, account)| (*slot, account.leaf())));
        let total = Amount(parcel.accounts.iter().map(|it| it.1.balance.0).sum());
        parcel.hand_over.summary = BucketSummary { root: tree.root(), total };
        (parcel.first, parcel.is_last) = (0, true);
        before.push(ToShard::Moving(Moving::Offer(vec![parcel.hand_over])).into());
        self.invented = Some(parcel.clone());
        Some(Injected::ForgedParcelRehashed)
    }

    /// Carries a lie none, some or all of the way up to the main shard's signatures, so that each
    /// check on that way is at times the only one that can catch it.
    fn reanchor(&mut self, anchor: &mut Anchor, header: Header) -> Option<()> {
        let steps = self.dice.within(0..3);
        if steps >= 1 {
            anchor.listed.header = header;
        }
        if steps >= 2 {
            anchor.main.block.headers = anchor.path.root(anchor.listed.leaf()).ok()?;
        }
        Some(())
    }
}

/// Moves a unit from the richest of `accounts` to the poorest, which keeps their sum.
pub(super) fn steal(accounts: &mut [&mut Account]) -> Option<()> {
    accounts.sort_by_key(|account| account.balance);
    let [poorest, .., richest] = accounts else { return None };
    richest.balance = richest.balance.checked_sub(Amount(1))?;
    poorest.balance.0 += 1;
    Some(())
}
