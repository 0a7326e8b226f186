//! Lies about the prior state, and the tricks by which other systems' Merkle proofs were forged.
//!
//! In most, the forger executes a block on a false state, in which an account is hidden or a
//! phantom holds money. It then tries to dress the true state's hashes up as a witness of that.
//! The false state is the one before the block, or the one at a cut between two segments.

use std::sync::Arc;

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, BUCKETS, BucketId, Hash, Height, Input, Nonce, Order,
    Orders, PublicKey, Reference, Transfer, Witness, testing::account,
};
use kedge_merkle::{MAX_DEPTH, Multiproof};
use rand::{RngExt, seq::IteratorRandom};

use super::{Forger, Forgery, Kind, Random, history::starts, kind::rejected, vault::Vault};

pub(super) const KINDS: &[Kind] = &[
    Kind::invalid("absence/claimed", claim_absent, rejected!(PriorRoot)),
    Kind::invalid("absence/by leaving it out", leave_out, rejected!(MissingAccount(_))),
    Kind::invalid("absence/by a shallower tree", shrink_tree, rejected!(PriorRoot)),
    Kind::invalid("merkle/a whole false state", false_state, rejected!(PriorRoot)),
    Kind::invalid("merkle/leaf never hashed", unhashed_leaf, rejected!(Multiproof(OutsideTree))),
    Kind::invalid("merkle/books never hashed", unhashed_books, rejected!(PriorRoot)),
    Kind::invalid("merkle/leaf not consumed", unconsumed_leaf, rejected!(BucketCount)),
    Kind::invalid("merkle/hash not consumed", extra_hash, rejected!(Multiproof(UnusedHash))),
    Kind::invalid("merkle/hash missing", missing_hash, rejected!(Multiproof(MissingHash))),
    Kind::invalid("merkle/index duplicated", duplicate, rejected!(Multiproof(Unordered))),
    Kind::invalid("merkle/position unbound", relocate, rejected!(PriorRoot)),
    Kind::invalid("merkle/depth unbound", deepen, rejected!(PriorRoot)),
    Kind::invalid("merkle/depth absurd", absurd_depth, rejected!(Multiproof(TooDeep))),
    Kind::invalid("merkle/node as a leaf", node_as_leaf, rejected!(PriorRoot)),
    Kind::invalid("merkle/leaves padded by copying", pad_leaves, rejected!(PriorRoot)),
    Kind::invalid("merkle/inputs padded by copying", pad_inputs, rejected!(Mismatch(Inputs))),
    Kind::invalid("merkle/account not used", unused_account, rejected!(UnusedAccount)),
    Kind::invalid("merkle/impossible state", impossible_state, rejected!(ImpossibleState)),
];

/// A segment that was executed on a false state, and the one account in which that state is false.
struct Lie {
    forgery: Forgery,
    /// The index of the segment.
    segment: usize,
    truth: Vault,
    id: AccountId,
    claimed: Option<Account>,
}

impl Lie {
    /// The segment names the true root, so that only its witness can give it away.
    fn seal(forger: Forger, id: AccountId, claimed: Option<Account>) -> Option<Self> {
        let (truth, earlier) = (forger.start.clone(), forger.earlier);
        let mut forgery = forger.seal()?;
        let segment = starts(&forgery.proof).binary_search(&earlier).ok()?;
        if let Some(root) = &mut forgery.proof.segments[segment].intermediate_root {
            *root = truth.midway().root();
        }
        Some(Self { forgery, segment, truth, id, claimed })
    }

    /// The account is opened again, which wipes out its money and lets its orders be replayed.
    fn hide(mut forger: Forger, id: AccountId) -> Option<Self> {
        let mut prior = forger.start.clone();
        prior.accounts.remove(&id)?;
        forger.resume(prior);
        forger.execute(forger.ledger.piece([forger.ledger.open([id])]));
        Self::seal(forger, id, None)
    }

    /// The account at `id` is said to be `phantom`, and the owner of `signer` spends from it.
    fn conjure(
        mut forger: Forger,
        id: AccountId,
        phantom: Account,
        signer: AccountId,
    ) -> Option<Self> {
        let mut prior = forger.start.clone();
        if prior.elsewhere(id).is_some() || prior.account(id) == Some(phantom) {
            return None;
        }
        prior.accounts.insert(id, Account { balance: Amount::ZERO, ..phantom });
        prior.credit(id, phantom.balance);
        forger.resume(prior);
        // A payee on another shard needs no witness.
        let payee = forger.payee(id).filter(|&payee| forger.start.elsewhere(payee).is_some())?;
        let reference = Reference::default();
        let spend = Transfer::new(id, phantom.nonce, payee, phantom.balance, reference);
        let orders = Orders(vec![Order::Pay(spend)]);
        let signed = forger.ledger.sign(orders, &forger.ledger.keys.owner(signer));
        forger.execute(forger.ledger.piece([Input::Orders(signed)]));
        Self::seal(forger, id, Some(phantom))
    }

    /// The accounts that the segment looks at.
    fn touched(&self) -> impl Iterator<Item = AccountId> {
        self.forgery.proof.segments[self.segment].witness.accounts.iter().map(|entry| entry.0)
    }

    /// Offers the true witness of those accounts, once `dress` has worked the lie into it. It is
    /// given the index of the false account.
    fn dressed(self, dress: impl FnOnce(&mut Witness, usize)) -> Option<Forgery> {
        let mut witness = self.truth.witness(self.touched());
        let index = self.touched().position(|id| id == self.id)?;
        dress(&mut witness, index);
        Some(self.with(witness))
    }

    /// Offers the true hashes, and the false account in place of the true one.
    fn asserted(self) -> Option<Forgery> {
        let claimed = self.claimed;
        self.dressed(|witness, index| witness.accounts[index].1 = claimed)
    }

    fn with(mut self, mut witness: Witness) -> Forgery {
        let segment = &mut self.forgery.proof.segments[self.segment];
        witness.books.height = segment.witness.books.height;
        segment.witness = witness;
        self.forgery
    }
}

/// An account that existed before the segment.
fn veteran(forger: &mut Forger) -> Option<(AccountId, Account)> {
    forger.start.accounts.iter().map(|(id, it)| (*id, *it)).choose(forger.random)
}

fn any_witness<'a>(forgery: &'a mut Forgery, random: &mut Random) -> &'a mut Witness {
    let index = random.random_range(0..forgery.proof.segments.len());
    &mut forgery.proof.segments[index].witness
}

/// Conjures money at `id`, for whoever would own that account.
fn enrich(forger: Forger, id: AccountId) -> Option<Lie> {
    let balance = Amount(forger.random.random_range(1..1 << 40));
    let phantom = Account::new(forger.ledger.keys.owner(id).public(), balance);
    Lie::conjure(forger, id, phantom, id)
}

fn claim_absent(mut forger: Forger) -> Option<Forgery> {
    let (id, _) = veteran(&mut forger)?;
    Lie::hide(forger, id)?.asserted()
}

fn leave_out(mut forger: Forger) -> Option<Forgery> {
    let (hidden, _) = veteran(&mut forger)?;
    let lie = Lie::hide(forger, hidden)?;
    let witness = lie.truth.witness(lie.touched().filter(|&id| id != hidden));
    Some(lie.with(witness))
}

/// The tree keeps its true top, and is said to end before the account's slot.
fn shrink_tree(mut forger: Forger) -> Option<Forgery> {
    let (id, _) = veteran(&mut forger).filter(|(id, _)| id.slot() > 0)?;
    let beyond = id.bucket().account(1 << 27).ok()?;
    let mut witness = forger.start.witness([beyond]);
    let proof = Some(&mut witness.buckets[0].proof).filter(|proof| proof.depth <= 27)?;
    proof.depth = id.slot().ilog2() as u8;
    witness.accounts[0] = (id, None);
    forger.rest.clear();
    Some(Lie::hide(forger, id)?.with(witness))
}

/// The witness agrees with itself, and only the prior root is not its own.
fn false_state(mut forger: Forger) -> Option<Forgery> {
    let (id, _) = veteran(&mut forger)?;
    let lie = if forger.random.random() { Lie::hide(forger, id) } else { enrich(forger, id) };
    Some(lie?.forgery)
}

/// Beyond the tree's depth a slot needs no hash, so a phantom there would cost nothing.
fn unhashed_leaf(mut forger: Forger) -> Option<Forgery> {
    let (neighbour, _) = veteran(&mut forger)?;
    let depth = forger.start.witness([neighbour]).buckets[0].proof.depth;
    let id = neighbour.bucket().account((1 << depth) + neighbour.slot()).ok()?;
    enrich(forger, id)?.asserted()
}

/// What a witness holds besides accounts, and execution relies on.
fn unhashed_books(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    let Witness { books, buckets, .. } = any_witness(&mut forgery, forger.random);
    match forger.random.random_range(0..5) {
        0 => buckets.iter_mut().choose(forger.random)?.total.0 ^= 1,
        1 => books.balances.0 ^= 1,
        2 => books.channels.iter_mut().choose(forger.random)?.received.count.0 ^= 1,
        3 => drop(books.channels.pop()?),
        _ => Arc::make_mut(&mut books.map.0).swap(0, 1),
    }
    Some(forgery)
}

/// The phantom comes after the last bucket that has a proof, in the hope that nobody gets to it.
fn unconsumed_leaf(forger: Forger) -> Option<Forgery> {
    let prior = &forger.start;
    let ids = (BUCKETS as u64 / 2..BUCKETS as u64).map(account);
    let phantom = ids.skip(forger.random.random_range(0..100)).take(8);
    let phantom = phantom.filter(|&id| prior.elsewhere(id).is_none()).last()?;
    let lie = enrich(forger, phantom)?;
    let mut witness = lie.truth.witness(lie.touched().filter(|&id| id != phantom));
    witness.accounts.push((phantom, lie.claimed));
    Some(lie.with(witness))
}

/// The honest proof, with one of its multiproofs changed.
fn with_multiproof(forger: Forger, change: fn(&mut Multiproof) -> Option<()>) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    let Witness { buckets, proof, .. } = any_witness(&mut forgery, forger.random);
    change(buckets.iter_mut().map(|it| &mut it.proof).chain([proof]).choose(forger.random)?)?;
    Some(forgery)
}

fn extra_hash(forger: Forger) -> Option<Forgery> {
    with_multiproof(forger, |proof| {
        proof.siblings.push(proof.siblings.iter().last().unwrap_or(Hash::EMPTY));
        Some(())
    })
}

fn missing_hash(forger: Forger) -> Option<Forgery> {
    with_multiproof(forger, |proof| {
        let kept = proof.siblings.iter().len().checked_sub(1)?;
        proof.siblings = proof.siblings.iter().take(kept).collect();
        Some(())
    })
}

/// The true leaf is there to be hashed, and a false one beside it to be read.
fn duplicate(mut forger: Forger) -> Option<Forgery> {
    let ((id, _), after) = (veteran(&mut forger)?, forger.random.random::<bool>());
    let lie = enrich(forger, id)?;
    let entry = (id, lie.claimed);
    lie.dressed(|witness, index| witness.accounts.insert(index + usize::from(after), entry))
}

/// A true account with its true hashes, said to be in another slot or another bucket.
fn relocate(mut forger: Forger) -> Option<Forgery> {
    let (original, copy) = veteran(&mut forger)?;
    let mut witness = forger.start.witness([original]);
    let id = if forger.random.random() {
        let level = (0..witness.buckets[0].proof.depth).choose(forger.random)?;
        original.bucket().account(original.slot() ^ (1 << level))
    } else {
        let bucket = BucketId::first(64).filter(|&it| it != original.bucket());
        bucket.choose(forger.random)?.account(original.slot())
    };
    witness.accounts[0].0 = id.ok()?;
    forger.rest.clear();
    Some(Lie::conjure(forger, witness.accounts[0].0, copy, original)?.with(witness))
}

/// The tree is said to have a level more, with nothing in its new half.
fn deepen(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    let Witness { accounts, proof, .. } = any_witness(&mut forgery, forger.random);
    proof.depth += 1;
    if !accounts.is_empty() {
        proof.siblings.push(Hash::EMPTY);
    }
    Some(forgery)
}

fn absurd_depth(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    any_witness(&mut forgery, forger.random).proof.depth =
        forger.random.random_range(MAX_DEPTH + 1..=u8::MAX);
    Some(forgery)
}

/// The parent of two leaves is said to be an account, whose bytes are as much of theirs as fit.
fn node_as_leaf(mut forger: Forger) -> Option<Forgery> {
    let (child, _) = veteran(&mut forger)?;
    let prior = &forger.start;
    let hash_at = |slot: u32| {
        let witness = prior.witness([child.bucket().account(slot ^ 1).ok()?]);
        let proof = &witness.buckets[0].proof;
        proof.siblings.iter().next().filter(|_| proof.depth > 0)
    };
    let (left, right) = (hash_at(child.slot() & !1)?, hash_at(child.slot() | 1)?);
    let [balance, nonce] = [0, 1].map(|word| u64::from_le_bytes(right.0.as_chunks().0[word]));
    let node = Account {
        nonce: Nonce(nonce & Account::LAST_NONCE.0),
        ..Account::new(PublicKey(left.0), Amount(balance))
    };

    let mut witness = prior.witness([child]);
    let id = child.bucket().account(child.slot() / 2).ok()?;
    witness.accounts[0] = (id, Some(node));
    let proof = &mut witness.buckets[0].proof;
    proof.depth -= 1;
    proof.siblings = proof.siblings.iter().skip(1).collect();
    forger.rest.clear();
    Some(enrich(forger, id)?.with(witness))
}

/// An account's empty neighbour is said to hold a copy of it.
fn pad_leaves(mut forger: Forger) -> Option<Forgery> {
    let (original, copy) = veteran(&mut forger)?;
    let id = original.bucket().account(original.slot() ^ 1).ok()?;
    let prior = &forger.start;
    if prior.account(id).is_some() || prior.witness([id]).buckets[0].proof.depth == 0 {
        return None;
    }
    Lie::conjure(forger, id, copy, original)?.asserted()
}

/// The last of an odd number of pieces comes twice, under the honest header.
fn pad_inputs(mut forger: Forger) -> Option<Forgery> {
    let scene = forger.scene;
    forger.rest.push_back(scene.pieces.last().filter(|_| scene.pieces.len() % 2 == 1)?.clone());
    let mut forgery = forger.seal()?;
    forgery.proof.header = scene.proof.header;
    Some(forgery)
}

fn unused_account(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    let index = forger.random.random_range(0..forgery.proof.segments.len());
    let witness = &mut forgery.proof.segments[index].witness;
    let extra = forger.history.any_account(forger.random);
    let state = forger.scene.state_before(&forger.ledger.genesis, index);
    *witness = state.witness(witness.accounts.iter().map(|it| it.0).chain([extra]));
    Some(forgery)
}

/// The verifier is told the root of a state on which executing the block could overflow.
fn impossible_state(forger: Forger) -> Option<Forgery> {
    let (mut forgery, mut prior) = (forger.scene.honest(), forger.scene.prior.clone());
    let books = &mut prior.books;
    match forger.random.random_range(0..6) {
        0 => books.height = Height(u64::MAX),
        1 => books.balances = Amount(u64::MAX),
        2 => books.channels.iter_mut().choose(forger.random)?.sent.count.0 = u64::MAX,
        3 => books.channels.iter_mut().choose(forger.random)?.received.amount = u128::MAX,
        4 => books.channels.push(*books.channels.first()?),
        _ => {
            let buckets = &forgery.proof.segments[0].witness.buckets;
            books.balances.0 = buckets.iter().map(|it| it.total.0).sum::<u64>().checked_sub(1)?;
        }
    }
    let witness = &mut forgery.proof.segments[0].witness;
    *witness = prior.witness(witness.accounts.iter().map(|entry| entry.0));
    forgery.prior_root = prior.root();
    forgery.proof.header.prior_root = forgery.prior_root;
    Some(forgery)
}
