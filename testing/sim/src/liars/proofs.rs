//! False proofs and segments that hang together: the forger executes them, and redoes every hash.

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Books, BucketId, BucketSummary, BucketWitness, Genesis,
    Header, Input, OpenBlock, Order, Orders, Piece, PriorState, Reference, Signed, Summary,
    ThisThread, Transfer, Witness, check_pieces,
};
use kedge_proof::{Proof, Segment, is_divisible};

use super::{Forger, forgeries::steal};
use crate::coverage::Injected;

/// Some accounts, present or absent, as a witness lists them.
type Listed = [(AccountId, Option<Account>)];

/// A witness that is believed without a check.
struct Believed<'a>(&'a Witness);

impl Forger {
    /// Forges some part of `proof`. The header is redone too, if the lie changes it.
    pub(super) fn proof(&mut self, proof: &mut Proof) -> Option<Injected> {
        let Proof { header, segments, .. } = proof;
        let (index, last) = (self.dice.index(segments.len()), segments.len() - 1);
        let told = match self.dice.within(0..6) {
            0 => return self.rearrange(segments, index),
            1 => self.change_inputs(&mut segments[last])?,
            2 if index > 0 => {
                let (earlier, later) = segments.split_at_mut(index);
                make_stale(&mut later[0], &earlier[index - 1].witness)?
            }
            _ => self.change_state(&mut segments[index])?,
        };
        *header = execute(&self.genesis, segments, header)?;
        Some(told)
    }

    /// Forges one segment, as a prover that has no others can.
    pub(super) fn segment(&mut self, segment: &mut Segment) -> Option<Injected> {
        let other = self.last_segment.replace(segment.clone());
        let told = match (self.dice.within(0..3), other) {
            (0, Some(other)) if other != *segment => {
                *segment = other;
                return Some(Injected::ForgedByOtherSegment);
            }
            (1, _) => self.change_inputs(segment)?,
            _ => self.change_state(segment)?,
        };
        let mut block = OpenBlock::after(&segment.witness.books);
        execute_segment(&self.genesis, &mut block, segment)?;
        Some(told)
    }

    /// Every segment is genuine, and one is missing, repeated, out of order or of another proof.
    fn rearrange(&mut self, segments: &mut Vec<Segment>, index: usize) -> Option<Injected> {
        let other = self.last_segment.replace(segments[index].clone());
        match self.dice.within(0..4) {
            0 => drop(segments.remove(index)),
            1 => segments.insert(index, segments[index].clone()),
            2 if index > 0 => segments.swap(index - 1, index),
            _ => segments[index] = other?,
        }
        Some(Injected::ForgedByOtherSegment)
    }

    /// Drops the last input, or slips in a transfer that its payer signed and nobody committed.
    fn change_inputs(&mut self, segment: &mut Segment) -> Option<Injected> {
        let Segment { pieces, witness, .. } = segment;
        if self.dice.percent(50) {
            pieces.last_mut()?.inputs.pop()?;
            return Some(Injected::ForgedByDroppedInput);
        }
        let (payer, account) = witness.accounts.iter().find_map(|&(id, it)| Some((id, it?)))?;
        let (payee, nonce) = (self.dice.pick(&witness.accounts).0, account.nonce);
        let transfer = Transfer::new(payer, nonce, payee, Amount(1), Reference::default());
        let orders = Orders(vec![Order::Pay(transfer)]);
        let signed = Signed::new(self.genesis.id(), orders, &self.keys.owner(payer));
        let time = pieces.first()?.time;
        pieces.insert(0, Piece { time, busy: Vec::new(), inputs: vec![Input::Orders(signed)] });
        Some(Injected::ForgedByAddedTransfer)
    }

    /// Starts the segment from a state in which a unit has been stolen, or minted.
    fn change_state(&mut self, segment: &mut Segment) -> Option<Injected> {
        let (mut books, mut accounts) =
            (segment.witness.books.clone(), segment.witness.accounts.clone());
        let mut existing = Vec::from_iter(accounts.iter_mut().filter_map(|it| it.1.as_mut()));
        let told = if self.dice.percent(70) && steal(&mut existing).is_some() {
            Injected::ForgedByTheft
        } else {
            let account = existing.pop()?;
            account.balance = account.balance.checked_add(Amount(1))?;
            books.balances = books.balances.checked_add(Amount(1))?;
            Injected::ForgedByMinting
        };
        restart(segment, books, &accounts).map(|()| told)
    }
}

/// Shows the accounts that an earlier segment shares with this one as they were before that.
fn make_stale(segment: &mut Segment, earlier: &Witness) -> Option<Injected> {
    let stale = |&(id, account)| (id, Believed(earlier).account(id).or(account));
    let accounts = Vec::from_iter(segment.witness.accounts.iter().map(stale));
    let mut books = segment.witness.books.clone();
    books.balances = adjusted(books.balances, &segment.witness.accounts, &accounts)?;
    restart(segment, books, &accounts).map(|()| Injected::ForgedByStaleAccount)
}

/// Gives the segment a witness with these books and accounts, and the root that it hashes to.
fn restart(segment: &mut Segment, books: Books, accounts: &Listed) -> Option<()> {
    is_divisible(&segment.pieces).then_some(())?;
    let (witness, summary) = restate(&segment.witness, books, accounts, |_| true)?;
    segment.witness = witness;
    segment.intermediate_root = segment.intermediate_root.map(|_| summary.root());
    Some(())
}

/// The header that the segments give, if each is believed about the state that it starts from.
fn execute(genesis: &Genesis, segments: &mut [Segment], honest: &Header) -> Option<Header> {
    let first = &segments[0].witness;
    let (_, prior) = restate(first, first.books.clone(), &first.accounts, |_| true)?;
    let (mut block, mut state) = (OpenBlock::after(&first.books), None);
    for segment in segments {
        // Accounts that hold more than the earlier segments left in the shard could be debited past
        // its total. No header follows from that, so the false segments go under the honest one.
        if total_of(&segment.witness.accounts) > u128::from(block.books().balances) {
            return Some(*honest);
        }
        block.begin_segment();
        state = Some(execute_segment(genesis, &mut block, segment)?);
    }
    let lists = block.header(&ThisThread, genesis, prior.root(), honest.checkpoint);
    Some(Header { state: state?, ..lists })
}

/// Cuts the witness down to the accounts that the pieces look at, and gives the state after them.
fn execute_segment(
    genesis: &Genesis,
    block: &mut OpenBlock,
    segment: &mut Segment,
) -> Option<Summary> {
    let witness = &segment.witness;
    is_divisible(&segment.pieces).then_some(())?;
    for piece in check_pieces(genesis, segment.pieces.clone()) {
        block.execute(genesis, &Believed(witness), piece).ok()?;
    }
    let touched = block.touched();
    let find = |id| touched.iter().find(|it| it.id == id);
    let changed = |&(id, before)| (id, find(id).map_or(before, |it| it.after()));
    let after = Vec::from_iter(witness.accounts.iter().map(changed));
    let (_, summary) = restate(witness, block.books().clone(), &after, |_| true)?;
    let is_used = |id| find(id).is_some();
    segment.witness = restate(witness, witness.books.clone(), &witness.accounts, is_used)?.0;
    Some(summary)
}

/// The witness of the accounts that are kept, in a state that has other values for all of them.
fn restate(
    witness: &Witness,
    books: Books,
    accounts: &Listed,
    is_kept: impl Fn(AccountId) -> bool,
) -> Option<(Witness, Summary)> {
    let groups = by_bucket(&witness.accounts).zip(by_bucket(accounts));
    let (mut buckets, mut positions, mut bucket_leaves) = (Vec::new(), Vec::new(), Vec::new());
    for ((old, new), bucket) in groups.zip(&witness.buckets) {
        let position = new[0].0.bucket().position();
        let leaves = Account::leaves_at(new.iter().map(|&(id, it)| (id.slot(), it)));
        let slots = Vec::from_iter(new.iter().filter(|it| is_kept(it.0)).map(|it| it.0.slot()));
        let (proof, root) = bucket.proof.narrow(&leaves, slots.clone()).ok()?;
        let total = adjusted(bucket.total, old, new)?;
        let summary = BucketSummary { root, total };
        bucket_leaves.push((position, BucketSummary::leaf_of(summary.occupied())));
        if !slots.is_empty() {
            buckets.push(BucketWitness { total, proof });
            positions.push(position);
        }
    }
    let (proof, root) = witness.proof.narrow(&bucket_leaves, positions).ok()?;
    let summary = books.summary(root);
    let accounts = accounts.iter().copied().filter(|it| is_kept(it.0)).collect();
    Some((Witness { books, accounts, buckets, proof }, summary))
}

fn by_bucket(accounts: &Listed) -> impl Iterator<Item = &Listed> {
    accounts.chunk_by(|left, right| left.0.bucket() == right.0.bucket())
}

/// What a total that includes the `old` accounts becomes with the `new` ones.
fn adjusted(total: Amount, old: &Listed, new: &Listed) -> Option<Amount> {
    (u128::from(total) + total_of(new)).checked_sub(total_of(old))?.try_into().ok().map(Amount)
}

fn total_of(accounts: &Listed) -> u128 {
    accounts.iter().filter_map(|it| it.1).map(|it| u128::from(it.balance)).sum()
}

impl Accounts for Believed<'_> {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.0.accounts.iter().find(|it| it.0 == id)?.1
    }
}

impl PriorState for Believed<'_> {
    fn bucket(&self, _: BucketId) -> BucketSummary {
        unreachable!("only a move asks for a bucket, and no block with one is executed here")
    }
}
