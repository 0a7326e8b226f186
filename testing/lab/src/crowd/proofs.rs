//! Making each played shard's chain of proofs, with the ledger's own transition function.
//!
//! Payers and payees are drawn uniformly, which gives the largest witness and the most distinct
//! keys. The blocks send receipts and receive none, since receiving takes anchors that do not exist yet.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::BufWriter,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kedge_ledger::{
    Account, AccountId, Amount, BucketMap, Format, Header, Input, MAJORITY, NodeId, Order, Orders,
    Piece, Quorum, Sealed, Seat, SecretKey, ShardId, Signed, State, Timestamp, check_pieces,
    testing::{account, transfer},
};
use kedge_proof::{Proof, Segment};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::layout::{Layout, Plan, Secrets};
use crate::progress_bar;

/// What every account starts with.
pub(super) const BALANCE: Amount = Amount(1_000_000);
pub(super) const BLOCKS_A_SECOND: u64 = 2;
const CROSS_SHARE: f64 = 0.3;
/// A busy leader proposes a piece every 2 ms, for half a second.
const PIECES: usize = 250;

/// A proof, and the parts of it that its prover needs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Finished {
    pub(super) header: Header,
    pub(super) endorsements: Quorum,
    pub(super) proof: Bytes,
}

/// The nth account of every shard has the nth key. No two in a block share one, as in a real ledger,
/// and a shard costs no keys of its own.
pub(super) struct Owners {
    keys: Vec<SecretKey>,
    shards: usize,
}

impl Owners {
    pub(super) fn derive(plan: &Plan, secrets: Secrets) -> Self {
        let key = |nth| SecretKey::derive(&secrets.0, account(nth));
        Self { keys: (0..plan.accounts).into_par_iter().map(key).collect(), shards: plan.shards }
    }

    pub(super) fn origin(&self, shard: ShardId) -> State {
        let open = |(nth, key): (usize, &SecretKey)| {
            (self.account(shard.index(), nth), Account::new(key.public(), BALANCE))
        };
        State::origin(shard, BucketMap::dealt(self.shards), self.keys.iter().enumerate().map(open))
            .expect("the shards divide the buckets, so these accounts are this shard's")
    }

    fn account(&self, shard: usize, nth: usize) -> AccountId {
        account((nth * self.shards + shard) as u64)
    }
}

/// Writes the proofs of those of `player`'s shards that have none.
pub(super) fn make(layout: &Layout, player: usize) -> Result<()> {
    let mut shards = layout.plan.shards_of(player);
    shards.retain(|&shard| !layout.proofs(shard).exists());
    if shards.is_empty() {
        return Ok(());
    }
    let owners = Owners::derive(&layout.plan, layout.secrets);
    let blocks = layout.plan.seconds * BLOCKS_A_SECOND;
    let progress = progress_bar(shards.len() as u64 * blocks);
    shards.into_par_iter().with_max_len(1).try_for_each(|shard| {
        let mut maker = Maker::new(layout, &owners, shard);
        let chain = (0..blocks).map(|_| maker.block().inspect(|_| progress.inc(1)));
        let chain = chain.collect::<Result<Vec<_>>>()?;
        let draft = layout.proofs(shard).with_extension("draft");
        let mut writer = BufWriter::new(File::create(&draft)?);
        chain.serialize(&mut writer)?;
        writer.into_inner()?.sync_all()?;
        Ok(fs::rename(draft, layout.proofs(shard))?)
    })
}

pub(super) fn load(layout: &Layout, shard: ShardId) -> Result<Vec<Finished>> {
    let bytes = fs::read(layout.proofs(shard));
    Ok(borsh::from_slice(&bytes.with_context(|| format!("shard {shard} has no proofs yet"))?)?)
}

struct Maker<'a> {
    layout: &'a Layout,
    owners: &'a Owners,
    shard: ShardId,
    state: State,
    nonces: BTreeMap<usize, u64>,
    random: ChaCha8Rng,
}

impl<'a> Maker<'a> {
    fn new(layout: &'a Layout, owners: &'a Owners, shard: ShardId) -> Self {
        let (state, random) = (owners.origin(shard), ChaCha8Rng::seed_from_u64(shard.get()));
        Self { layout, owners, shard, state, nonces: BTreeMap::new(), random }
    }

    fn block(&mut self) -> Result<Finished> {
        let (genesis, transfers) = (&*self.layout.genesis, self.layout.plan.transfers);
        let count = PIECES.min(transfers);
        let piece = |nth: usize| {
            let share = nth * transfers / count..(nth + 1) * transfers / count;
            Piece {
                time: Timestamp(0),
                busy: Vec::new(),
                inputs: share.map(|_| self.pay()).collect(),
            }
        };
        for piece in check_pieces(genesis, (0..count).map(piece).collect()) {
            let executed = self.state.execute(genesis, piece)?;
            ensure!(
                executed.voids.is_empty() && executed.sealed.is_none(),
                "the block is too large"
            );
        }
        let Sealed { block, witness, .. } =
            self.state.seal(genesis).context("the block is empty")?;

        let header = block.header;
        let key = |seat| self.layout.secrets.key(NodeId::Shard(self.shard, seat));
        let endorse = |seat| (seat, key(seat).sign(genesis.id(), &header));
        let endorsements = Quorum(Seat::first(MAJORITY).map(endorse).collect());
        let segments = vec![Segment::whole(block.pieces, witness)];
        let proof = Proof { header, endorsements: endorsements.clone(), enrolment: None, segments };
        Ok(Finished { header, endorsements, proof: proof.encode().into() })
    }

    fn pay(&mut self) -> Input {
        let (owners, here) = (self.owners, self.shard.index());
        let [from, to] = [(); 2].map(|()| self.random.random_range(..owners.keys.len()));
        let is_cross = self.random.random_bool(CROSS_SHARE);
        let hops = if is_cross { self.random.random_range(1..owners.shards) } else { 0 };
        let (payer, payee) =
            (owners.account(here, from), owners.account((here + hops) % owners.shards, to));
        let nonce = *self.nonces.entry(from).and_modify(|nonce| *nonce += 1).or_insert(0);
        let orders = Orders(vec![Order::Pay(transfer(payer.get(), nonce, payee.get(), 1))]);
        Input::Orders(Signed::new(self.layout.genesis.id(), orders, &owners.keys[from]))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::shard;
    use kedge_proof::verify;

    use super::*;

    #[test]
    fn a_played_shard_has_a_chain_of_proofs_that_verify_from_the_genesis() {
        let (folder, here) = (tempfile::tempdir().unwrap(), vec!["127.0.0.1".to_owned()]);
        let plan = Plan {
            shards: 2,
            verifiers: 5,
            accounts: 20,
            transfers: 30,
            seconds: 2,
            hosts: here.clone(),
            players: here,
            port: 11_000,
        };
        Layout::create(folder.path(), plan).unwrap();
        let layout = Layout::open(folder.path()).unwrap();
        make(&layout, 0).unwrap();

        let mut state = layout.genesis.origins[1];
        for Finished { proof, .. } in load(&layout, shard(1)).unwrap() {
            state = verify(&layout.genesis, state.root(), Proof::decode(&proof).unwrap())
                .unwrap()
                .state;
        }
        assert!(state.height.0 == 4 && (1..120).contains(&state.sent), "{state:?}");
    }
}
