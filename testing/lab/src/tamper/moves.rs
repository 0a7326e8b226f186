//! Lies about buckets that move, told by the shard that they leave or by the one that adopts them.

use std::{collections::BTreeMap, sync::Arc};

use kedge_ledger::{
    Account, AccountId, Amount, Evidence, Header, Input, Move, MoveOrder, Record, Signed, bundles,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    Attack, Forger, Forgery, Kind,
    forger::list,
    kind::{Expected, rejected},
    vault::Vault,
};

pub(super) const KINDS: &[Kind] = &[
    Kind::crooked("hand-over/account altered", |it| hand_over_falsely(it, alter)),
    Kind::crooked("hand-over/account repeated", |it| hand_over_falsely(it, repeat)),
    Kind::crooked("hand-over/account lost", |it| hand_over_falsely(it, lose)),
    Kind::crooked("hand-over/account kept as well", keep_an_account),
    Kind::invalid("hand-over/not the operator's", hand_over_unbidden, VOID),
    Kind::invalid("hand-over/order of another epoch", hand_over_out_of_turn, VOID),
    Kind { name: "hand-over/valid but not committed", attack: Attack::Uncommitted(hand_over) },
    Kind::invalid("adoption/account altered", |it| adopt_falsely(it, alter), NOT_AS_SENT),
    Kind::invalid("adoption/account repeated", |it| adopt_falsely(it, repeat), NOT_AS_SENT),
    Kind::invalid("adoption/account lost", |it| adopt_falsely(it, lose), NOT_AS_SENT),
    Kind { name: "adoption/valid but not committed", attack: Attack::Uncommitted(adopt) },
    Kind::invalid("segments/hand-over in the first", |it| cut_after(it, departure), INDIVISIBLE),
    Kind::invalid("segments/hand-over in a later one", |it| cut_before(it, departure), INDIVISIBLE),
    Kind::invalid("segments/adoption in the first", |it| cut_after(it, adoption), INDIVISIBLE),
    Kind::invalid("segments/adoption in a later one", |it| cut_before(it, adoption), INDIVISIBLE),
];

/// The forger may own up to the true records, and hide the move in its state.
const VOID: Expected = rejected!(Mismatch(Records | Map));
/// The lie is in the witness as well, or only in the state after the block.
const NOT_AS_SENT: Expected = rejected!(HandOver(_) | Mismatch(Buckets));
const INDIVISIBLE: Expected = rejected!(Indivisible);

type Accounts = BTreeMap<AccountId, Account>;
/// Changes a bucket, starting from this account, and leaves its total as it was.
type Lie = fn(&mut Forger, &mut Accounts, AccountId) -> Option<()>;

fn alter(forger: &mut Forger, accounts: &mut Accounts, id: AccountId) -> Option<()> {
    match forger.random.random_range(0..3) {
        0 => accounts.get_mut(&id)?.owner = forger.history.rogue.public(),
        1 => accounts.get_mut(&id)?.nonce.0 ^= 1,
        _ => {
            let balance = std::mem::take(&mut accounts.get_mut(&id)?.balance);
            neighbour(accounts, id).filter(|_| balance > Amount::ZERO)?.balance.0 += balance.0;
        }
    }
    Some(())
}

/// The copy has no money, so that only a root can tell.
fn repeat(forger: &mut Forger, accounts: &mut Accounts, id: AccountId) -> Option<()> {
    let copy = id.bucket().account(forger.random.random_range(0..64)).ok()?;
    let account = Account { balance: Amount::ZERO, ..accounts[&id] };
    accounts.insert(copy, account).is_none().then_some(())
}

fn lose(_: &mut Forger, accounts: &mut Accounts, id: AccountId) -> Option<()> {
    let lost = accounts.remove(&id)?;
    neighbour(accounts, id).map(|heir| heir.balance.0 += lost.balance.0)
}

fn neighbour(accounts: &mut Accounts, id: AccountId) -> Option<&mut Account> {
    accounts.iter_mut().find(|it| *it.0 != id && it.0.bucket() == id.bucket()).map(|it| it.1)
}

/// Starts the block afresh, and gives an account whose bucket is to go, and the order for that.
fn begin(forger: &mut Forger) -> Option<(AccountId, Input)> {
    forger.restart(forger.scene.prior.clone());
    let (id, here) = (forger.resident()?.0, forger.vault.books.shard);
    let others = forger.ledger.genesis.registry.shards().filter(|&shard| shard != here);
    let to = others.choose(forger.random)?;
    Some((id, forger.ledger.move_to(to, &forger.vault.books.map, [id.bucket()])))
}

fn hand_over(mut forger: Forger) -> Option<Forgery> {
    let (_, order) = begin(&mut forger)?;
    forger.seal_with(order)
}

fn hand_over_falsely(mut forger: Forger, lie: Lie) -> Option<Forgery> {
    let (id, order) = begin(&mut forger)?;
    let mut accounts = forger.vault.accounts.clone();
    lie(&mut forger, &mut accounts, id)?;
    forger.vault.accounts = accounts;
    forger.seal_with(order)
}

fn keep_an_account(mut forger: Forger) -> Option<Forgery> {
    let (id, order) = begin(&mut forger)?;
    let kept = Account { balance: Amount::ZERO, ..forger.vault.accounts[&id] };
    forger.force(order)?;
    forger.vault.accounts.insert(id, kept);
    forger.seal()
}

fn hand_over_unbidden(forger: Forger) -> Option<Forgery> {
    hand_over_on(forger, |forger, body| forger.ledger.sign(body, &forger.history.rogue))
}

fn hand_over_out_of_turn(forger: Forger) -> Option<Forgery> {
    hand_over_on(forger, |forger, mut body| {
        body.buckets[0].1.0 += 1;
        forger.ledger.sign(body, &forger.ledger.keys.operator())
    })
}

/// The bucket leaves as a true order would have it, and the block shows another.
fn hand_over_on(mut forger: Forger, sign: fn(&Forger, Move) -> Signed<Move>) -> Option<Forgery> {
    let (_, Input::Move(order)) = begin(&mut forger)? else { return None };
    let signed = sign(&forger, order.signed.body.clone());
    forger.force(Input::Move(order))?;
    forger.pieces.clear();
    forger.rest.clear();
    forger.show(Input::Move(Arc::new(MoveOrder { signed, enrolment: None })));
    forger.seal()
}

/// Another shard's bucket, handed over to this one by a block that is anchored: one of its accounts,
/// this shard with those accounts at hand, and the bundle.
fn arrival(forger: &mut Forger) -> Option<(AccountId, Vault, Input)> {
    let (mut prior, ledger) = (forger.scene.prior.clone(), forger.ledger);
    let here = prior.books.shard;
    let others = forger.history.scenes.iter().filter(|it| it.prior.books.shard != here);
    let other = others.choose(forger.random)?;
    let (mut source, id) =
        (other.prior.clone(), *other.prior.accounts.keys().choose(forger.random)?);
    let bucket = id.bucket();
    prior.arriving = source.accounts.clone();
    prior.arriving.retain(|id, _| id.bucket() == bucket);
    let money = prior.arriving.values().map(|it| u128::from(it.balance)).sum::<u128>();
    // The two blocks are from any two times, so the money may have come here since.
    (money + u128::from(prior.books.balances) <= ledger.genesis.supply.into()).then_some(())?;

    source.channel_mut(here).sent = prior.books.channel(source.books.shard).received;
    let order = ledger.move_to(here, &source.books.map, [bucket]);
    let (records, _) = source.execute(&ledger.genesis, ledger.piece([order]))?;
    let claim = bundles(&records, &ledger.genesis.limits).pop()?;
    let outbox = list(std::slice::from_ref(&claim));
    let anchor = ledger.clone().anchor_one(Header { outbox: outbox.root(), ..other.proof.header });
    Some((id, prior, Evidence { claim, path: outbox.path(0), anchor }.into()))
}

fn adopt(mut forger: Forger) -> Option<Forgery> {
    let (_, prior, bundle) = arrival(&mut forger)?;
    forger.restart(prior);
    forger.execute(forger.ledger.piece([bundle]));
    assert!(matches!(forger.records[..], [Record::Adopted(..)]), "the bundle is genuine, and due");
    let payment = forger.ledger.pay(forger.payment()?);
    forger.seal_with(payment)
}

fn adopt_falsely(mut forger: Forger, lie: Lie) -> Option<Forgery> {
    let (id, mut prior, bundle) = arrival(&mut forger)?;
    forger.restart(prior.clone());
    forger.execute(forger.ledger.piece([bundle]));
    forger.rest.clear();
    let mut accounts = forger.vault.accounts.clone();
    lie(&mut forger, &mut accounts, id)?;
    forger.vault.accounts = accounts.clone();

    let shows_it = forger.random.random();
    let mut forgery = forger.seal()?;
    if shows_it {
        accounts.retain(|it, _| it.bucket() == id.bucket());
        prior.arriving = accounts;
        let witness = &mut forgery.proof.segments[0].witness;
        *witness = prior.witness(witness.accounts.iter().map(|it| it.0));
    }
    Some(forgery)
}

/// Starts the block afresh, and gives an input that moves a bucket.
type Mover = fn(&mut Forger) -> Option<Input>;

fn departure(forger: &mut Forger) -> Option<Input> {
    begin(forger).map(|(_, order)| order)
}

fn adoption(forger: &mut Forger) -> Option<Input> {
    let (_, prior, bundle) = arrival(forger)?;
    forger.restart(prior);
    Some(bundle)
}

/// The block would be valid if it were proved whole.
fn cut_after(mut forger: Forger, mover: Mover) -> Option<Forgery> {
    let input = mover(&mut forger)?;
    forger.execute(forger.ledger.piece([input]));
    forger.cut();
    forger.idle();
    forger.seal()
}

/// The move comes first in its segment. It follows nothing at all, or else a payment, after which
/// it would be too late for a hand-over in a whole block.
fn cut_before(mut forger: Forger, mover: Mover) -> Option<Forgery> {
    let input = mover(&mut forger)?;
    let payment = forger.payment().filter(|_| forger.random.random());
    forger.execute(forger.ledger.piece(payment.map(|it| forger.ledger.pay(it))));
    forger.cut();
    forger.execute(forger.ledger.piece([input]));
    forger.seal()
}
