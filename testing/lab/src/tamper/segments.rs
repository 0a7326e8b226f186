//! Lies about how a block's segments join.
//!
//! In most, each segment is true by itself: its witness hashes to the root that it names, and it
//! was executed by the rules. Only the chain is false.

use kedge_ledger::{
    Amount, Busy, Hash, Home, Piece, Size, Summary, Transfer, check_pieces, testing::shard,
};
use kedge_proof::{MAX_SEGMENTS, Proof, Segment};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    Attack, Forger, Forgery, Kind,
    history::{Scene, starts},
    kind::{Expected, rejected},
    vault::Vault,
};

pub(super) const KINDS: &[Kind] = &[
    Kind::invalid("segments/dropped", drop_one, REARRANGED),
    Kind::invalid("segments/dropped, and its effects kept", keep_effects, BROKEN),
    Kind::invalid("segments/repeated", repeat, REARRANGED),
    Kind::invalid("segments/repeated, and paid twice", pay_twice, BROKEN),
    Kind::invalid("segments/reordered", reorder, REARRANGED),
    Kind::invalid("segments/of another block", borrow, REARRANGED),
    Kind::invalid("segments/of a rival block", splice, rejected!(BrokenChain | Mismatch(Inputs))),
    Kind::invalid("segments/empty", insert_empty, rejected!(Empty)),
    Kind::invalid("segments/none at all", remove_all, rejected!(Empty)),
    Kind { name: "segments/too many", attack: Attack::Undecodable(cut_too_often) },
    Kind::invalid("segments/too large together", overfill, rejected!(TooLarge)),
    Kind::invalid("segments/first names a root", root_the_first, BROKEN),
    Kind::invalid("segments/later one names no root", uproot, BROKEN),
    Kind::invalid("segments/header ends at a cut", stop_short, STOPPED_SHORT),
    Kind::invalid("cut/false root", false_root, rejected!(PriorRoot)),
    Kind::invalid("cut/false accounts", |it| it.across(rob), BROKEN),
    Kind::invalid("cut/false balances", |it| it.across(inflate), BROKEN),
    Kind::invalid("cut/false channel", |it| it.across(miscount), BROKEN),
    Kind::invalid("cut/false map", |it| it.across(seize), BROKEN),
    Kind::invalid("cut/false height", |it| it.across(misnumber), BROKEN),
    Kind::invalid("cut/stale account", spend_twice, BROKEN),
    Kind::invalid("cut/stale account under the true root", hide_stale, rejected!(PriorRoot)),
    Kind::invalid("cut/bundle taken on both sides", receive_twice, BROKEN),
    Kind::invalid("cut/money lent between two", lend, BROKEN),
    Kind::invalid("cut/piece moved across", move_piece, MOVED),
    Kind::invalid("cut/account shown only before", show_once, rejected!(MissingAccount(_))),
];

const BROKEN: Expected = rejected!(BrokenChain);
/// A segment that changes no state joins up anywhere, and only the header's list of inputs tells.
const REARRANGED: Expected = rejected!(BrokenChain | PriorRoot | Mismatch(Inputs));
const MOVED: Expected = rejected!(MissingAccount(_) | UnusedAccount | BrokenChain);
const STOPPED_SHORT: Expected = rejected!(Mismatch(Buckets | Channels));

impl Forger<'_> {
    /// The honest proof of a block that is in segments, changed, if it stays within the limits.
    fn rearrange(
        mut self,
        change: impl FnOnce(&mut Vec<Segment>, &mut Self) -> Option<()>,
    ) -> Option<Forgery> {
        let mut forgery = Some(self.scene.honest()).filter(|it| it.proof.segments.len() > 1)?;
        change(&mut forgery.proof.segments, &mut self)?;
        let fits = size(&pieces(&forgery.proof)).fits(self.ledger.genesis.limits.block());
        (fits && forgery.proof.segments.len() <= MAX_SEGMENTS).then_some(forgery)
    }

    /// Changes the state at a cut, and goes on from there by the rules.
    fn across(mut self, lie: fn(&mut Self) -> Option<()>) -> Option<Forgery> {
        if self.pieces.is_empty() {
            self.idle();
        }
        lie(&mut self)?;
        self.cut_if_possible()?;
        if self.rest.is_empty() {
            self.idle();
        }
        self.seal()
    }

    /// A state with more than the supply would be rejected whether or not the chain was checked.
    fn cut_if_possible(&mut self) -> Option<()> {
        (self.vault.books.balances <= self.ledger.genesis.supply).then(|| self.cut())
    }

    fn pay_lawfully(&mut self, transfer: Transfer) {
        self.execute(self.ledger.piece([self.ledger.pay(transfer)]));
    }

    /// After segments have changed places, either gives each the sort of root that its place calls
    /// for, or leaves them as they are.
    fn mend_roots(&mut self, segments: &mut [Segment]) {
        if self.random.random() {
            let prior_root = self.scene.prior_root();
            segments.iter_mut().for_each(|it| _ = it.intermediate_root.get_or_insert(prior_root));
            segments[0].intermediate_root = None;
        }
    }
}

fn pieces(proof: &Proof) -> Vec<Piece> {
    proof.segments.iter().flat_map(|segment| segment.pieces.clone()).collect()
}

fn size(pieces: &[Piece]) -> Size {
    pieces.iter().map(Piece::size).sum()
}

/// The segment that starts after these many pieces.
fn segment_after(forgery: &mut Forgery, pieces: usize) -> Option<&mut Segment> {
    let index = starts(&forgery.proof).binary_search(&pieces).ok()?;
    forgery.proof.segments.get_mut(index)
}

fn drop_one(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        segments.remove(forger.random.random_range(0..segments.len()));
        forger.mend_roots(segments);
        Some(())
    })
}

/// A payment moves money, and is among neither the inputs nor the records.
fn keep_effects(forger: Forger) -> Option<Forgery> {
    forger.across(|forger| {
        let transfer = forger.payment()?;
        forger.pay_lawfully(transfer);
        forger.pieces.pop();
        forger.records.pop().map(drop)
    })
}

fn repeat(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let index = forger.random.random_range(0..segments.len());
        segments.insert(index, segments[index].clone());
        forger.mend_roots(segments);
        Some(())
    })
}

/// Two segments make the same payment from the same state, and the header has both records.
fn pay_twice(mut forger: Forger) -> Option<Forgery> {
    let (transfer, before) = (forger.payment()?, forger.vault.clone());
    forger.pay_lawfully(transfer);
    forger.vault = before;
    forger.cut();
    forger.pay_lawfully(transfer);
    forger.seal()
}

fn reorder(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let later = forger.random.random_range(1..segments.len());
        segments.swap(forger.random.random_range(0..later), later);
        forger.mend_roots(segments);
        Some(())
    })
}

/// A true segment of another shard or height, under its own root or that of the one it replaces.
fn borrow(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let is_other = |it: &&Scene| it.prior_root() != forger.scene.prior_root();
        let other = forger.history.scenes.iter().filter(is_other).choose(forger.random)?;
        let mut borrowed = other.proof.segments.choose(forger.random)?.clone();
        let replaced = segments.iter_mut().choose(forger.random)?;
        if forger.random.random() {
            borrowed.intermediate_root = replaced.intermediate_root;
        }
        *replaced = borrowed;
        Some(())
    })
}

/// The block starts as it should, and ends as another valid block on the same prior root does.
fn splice(forger: Forger) -> Option<Forgery> {
    let Forger { history, scene, random, .. } = forger;
    let rival = Forger::new(history, scene, random).keep_the_rules()?.proof.segments;
    let forgery = Forger::new(history, scene, random).rearrange(|segments, forger| {
        segments.truncate(forger.random.random_range(1..segments.len()));
        segments.extend_from_slice(&rival[(1..rival.len()).choose(forger.random)?..]);
        Some(())
    })?;
    (pieces(&forgery.proof) != pieces(&scene.proof)).then_some(forgery)
}

/// It has a true root and a true witness of no account. It would be proved for its fixed cost alone.
fn insert_empty(mut forger: Forger) -> Option<Forgery> {
    if !forger.pieces.is_empty() && !forger.rest.is_empty() {
        forger.cut();
    }
    forger.cut();
    forger.seal()
}

fn remove_all(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    forgery.proof.segments.clear();
    Some(forgery)
}

fn cut_too_often(mut forger: Forger) -> Option<Forgery> {
    for _ in 0..MAX_SEGMENTS {
        forger.idle();
        forger.cut();
    }
    forger.idle();
    forger.seal()
}

/// Every segment is within the limits, and together they are just beyond one of them.
fn overfill(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    forger.cut();
    let mut filler = forger.ledger.piece([]);
    if forger.random.random() {
        filler.busy = vec![Busy::Shard(shard(0)); forger.random.random_range(200..=1000)];
    }
    let limit = forger.ledger.genesis.limits.block();
    while forger.pieces.iter().map(Piece::size).sum::<Size>().fits(limit) {
        forger.execute(filler.clone());
    }
    let forgery = forger.seal_at_any_size();
    forgery.proof.segments.iter().all(|it| size(&it.pieces).fits(limit)).then_some(forgery)
}

/// The root that it names is the prior root, or that of a state of the forger's own.
fn root_the_first(mut forger: Forger) -> Option<Forgery> {
    forger.restart(forger.scene.prior.clone());
    if forger.random.random() {
        rob(&mut forger)?;
        forger.restart(forger.vault.clone());
    }
    let root = forger.vault.root();
    forger.idle();
    let mut forgery = forger.seal()?;
    forgery.proof.segments[0].intermediate_root = Some(root);
    Some(forgery)
}

/// A later segment keeps its true witness, or has one of the state before the block.
fn uproot(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let segment = segments[1..].iter_mut().choose(forger.random)?;
        segment.intermediate_root = None;
        if forger.random.random() {
            let ids = segment.witness.accounts.iter().map(|entry| entry.0);
            segment.witness = forger.scene.prior.witness(ids);
        }
        Some(())
    })
}

/// An intermediate root has the block's height, so it could pass for the root after the block.
fn stop_short(forger: Forger) -> Option<Forgery> {
    let mut forgery = forger.scene.honest();
    let index = (1..forgery.proof.segments.len()).choose(forger.random)?;
    let state = forger.scene.state_before(&forger.ledger.genesis, index);
    let height = forgery.proof.header.height();
    forgery.proof.header.state = Summary { height, ..state.next_summary() };
    Some(forgery)
}

/// Noise, or a root that is true of another point in the block.
fn false_root(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let header = forger.scene.proof.header;
        let mut roots = vec![Hash(forger.random.random()), header.prior_root, header.state.root()];
        roots.extend(segments.iter().filter_map(|it| it.intermediate_root));
        let segment = segments[1..].iter_mut().choose(forger.random)?;
        segment.intermediate_root = roots.choose(forger.random).copied();
        Some(())
    })
}

/// Every total stays right.
fn rob(forger: &mut Forger) -> Option<()> {
    let Transfer { payer, amount, .. } = forger.payment()?;
    let (thief, _) = forger.resident().filter(|(id, _)| *id != payer)?;
    forger.vault.debit(payer, amount);
    forger.vault.credit(thief, amount);
    Some(())
}

/// The books gain money, which is in an account as well or in none.
fn inflate(forger: &mut Forger) -> Option<()> {
    let ((id, _), amount) = (forger.resident()?, Amount(1 << forger.random.random_range(0..8)));
    if forger.random.random() {
        forger.vault.credit(id, amount);
    } else {
        forger.vault.books.balances.0 += amount.0;
    }
    Some(())
}

fn miscount(forger: &mut Forger) -> Option<()> {
    let channels = &mut forger.vault.books.channels;
    let index = (0..channels.len()).choose(forger.random)?;
    match forger.random.random_range(0..4) {
        0 => channels[index].sent.count.0 += 1,
        1 => channels[index].received.count.0 += 1,
        2 => channels[index].sent.amount = channels[index].sent.amount.checked_sub(1)?,
        _ => _ = channels.remove(index),
    }
    Some(())
}

/// Another shard's bucket comes here, with no hand-over.
fn seize(forger: &mut Forger) -> Option<()> {
    let (id, books) = (forger.history.any_account(forger.random), &mut forger.vault.books);
    let home = Some(books.map.home(id.bucket())).filter(|home| home.shard != books.shard)?;
    books.map.learn(id.bucket(), Home { shard: books.shard, epoch: home.epoch.next() });
    Some(())
}

/// The height is raised again as if the segment were a block, or has not been raised yet.
fn misnumber(forger: &mut Forger) -> Option<()> {
    let height = &mut forger.vault.books.height.0;
    *height = height.checked_add_signed(*[-1, 1].choose(forger.random)?)?;
    Some(())
}

/// A payer spends all that it has, and after the cut spends it again with the same nonce. Gives the
/// forgery, how many pieces come before the cut, and the true state there.
fn with_stale_payer(mut forger: Forger) -> Option<(Forgery, usize, Vault)> {
    let transfer = forger.payment()?;
    let stale = forger.vault.accounts[&transfer.payer];
    let transfer = Transfer { amount: stale.balance, ..transfer };
    forger.pay_lawfully(transfer);
    let (earlier, truth) = (forger.pieces.len(), forger.vault.midway());

    forger.vault.credit(transfer.payer, stale.balance);
    forger.vault.accounts.insert(transfer.payer, stale);
    forger.cut_if_possible()?;
    let payee = forger.payee(transfer.payer)?;
    forger.pay_lawfully(Transfer { payee, ..transfer });
    Some((forger.seal()?, earlier, truth))
}

fn spend_twice(forger: Forger) -> Option<Forgery> {
    with_stale_payer(forger).map(|(forgery, ..)| forgery)
}

/// The root, the books and every hash are true, and only the accounts are from before the cut.
fn hide_stale(forger: Forger) -> Option<Forgery> {
    let (mut forgery, earlier, truth) = with_stale_payer(forger)?;
    let segment = segment_after(&mut forgery, earlier)?;
    let accounts = std::mem::take(&mut segment.witness.accounts);
    segment.witness = truth.witness(accounts.iter().map(|entry| entry.0));
    (segment.intermediate_root, segment.witness.accounts) = (Some(truth.root()), accounts);
    Some(forgery)
}

fn receive_twice(mut forger: Forger) -> Option<Forgery> {
    let evidence = forger.due_bundle()?;
    let source = evidence.source;
    let before = forger.vault.books.channel(source).received;
    let piece = forger.ledger.piece([evidence.into()]);
    forger.execute(piece.clone());
    let received = &mut forger.vault.channel_mut(source).received;
    (std::mem::replace(received, before) != before).then_some(())?;
    forger.cut_if_possible()?;
    forger.execute(piece);
    forger.seal()
}

/// A payer overdraws with money that appears at one cut, and is gone from its payee at the next.
fn lend(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment().filter(|it| forger.vault.elsewhere(it.payee).is_none())?;
    let funds = forger.vault.accounts[&transfer.payer].balance;
    forger.idle();
    forger.vault.credit(transfer.payer, Amount(1));
    forger.cut_if_possible()?;
    forger.pay_lawfully(Transfer { amount: Amount(funds.0 + 1), ..transfer });
    forger.vault.debit(transfer.payee, Amount(1));
    forger.cut();
    forger.idle();
    forger.seal()
}

/// The header's inputs stay as they are, and a piece that has an effect is on the wrong side of a root.
fn move_piece(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let (genesis, index) =
            (&forger.ledger.genesis, forger.random.random_range(1..segments.len()));
        let piece = segments[index].pieces.remove(0);
        let checked = check_pieces(genesis, vec![piece.clone()]).remove(0);
        let (records, _) = forger.scene.state_before(genesis, index).execute(genesis, checked)?;
        segments[index - 1].pieces.push(piece);
        (!records.is_empty() && !segments[index].pieces.is_empty()).then_some(())
    })
}

/// An account that the segment before has shown is left out, as if it were still at hand.
fn show_once(forger: Forger) -> Option<Forgery> {
    forger.rearrange(|segments, forger| {
        let index = forger.random.random_range(1..segments.len());
        let ids = |at: usize| Vec::from_iter(segments[at].witness.accounts.iter().map(|it| it.0));
        let (before, own) = (ids(index - 1), ids(index));
        let shared = *own.iter().filter(|id| before.contains(id)).choose(forger.random)?;
        let state = forger.scene.state_before(&forger.ledger.genesis, index);
        segments[index].witness = state.witness(own.into_iter().filter(|&id| id != shared));
        Some(())
    })
}
