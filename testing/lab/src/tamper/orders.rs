//! Lies about what owners and the operator ordered, and about what came of it.

use kedge_ledger::{
    Amount, Checked, Decline, Input, Opening, Openings, Order, Orders, Piece, PublicKey, Record,
    Reference, Signature, Signed, Transfer,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{Attack, Forger, Forgery, Kind, kind::rejected};

pub(super) const KINDS: &[Kind] = &[
    Kind::crooked("orders/amount changed", change_amount),
    Kind::crooked("orders/payee changed", change_payee),
    Kind::crooked("orders/signature forged", forge_signature),
    Kind::crooked("orders/signature reused", reuse_signature),
    Kind::crooked("orders/signed by a stranger", sign_as_stranger),
    Kind::crooked("orders/signed for another ledger", sign_for_twin),
    Kind::crooked("orders/batch cut or extended", alter_batch),
    Kind::crooked("orders/repeated", repeat),
    Kind::crooked("orders/paid after its cancel", pay_after_cancel),
    Kind::crooked("orders/nonces reordered", reorder_nonces),
    Kind::crooked("orders/nonce skipped", skip_nonce),
    Kind::crooked("orders/overdrawn", overdraw),
    Kind::crooked("orders/of nothing", pay_nothing),
    Kind::crooked("orders/falsely declined", decline),
    Kind::crooked("orders/misapplied", misapply),
    Kind::crooked("orders/effect dropped", drop_effect),
    Kind::crooked("orders/input dropped", drop_input),
    Kind::invalid("orders/records reordered", reorder_records, rejected!(Mismatch(Records))),
    Kind::invalid("accounts/minted", mint, rejected!(Mismatch(Buckets))),
    Kind::invalid("accounts/robbed", rob, rejected!(Mismatch(Buckets))),
    Kind::invalid("accounts/taken over", take_over, rejected!(Mismatch(Buckets))),
    Kind::crooked("accounts/opened by a stranger", open_as_stranger),
    Kind::crooked("accounts/opened with a weak key", open_with_weak_key),
    Kind::crooked("accounts/opened on the wrong shard", open_elsewhere),
    Kind::crooked("accounts/opened again", reopen),
    Kind { name: "uncommitted/transfer dropped", attack: Attack::Uncommitted(censor) },
    Kind { name: "uncommitted/transfers reordered", attack: Attack::Uncommitted(reorder) },
    Kind { name: "uncommitted/transfer added", attack: Attack::Uncommitted(add) },
];

impl Forger<'_> {
    /// Has the payer sign `signed`, and carries out `claimed` under that signature.
    fn substitute(self, signed: &[Transfer], claimed: &[Transfer]) -> Option<Forgery> {
        let genuine = self.ledger.sign(orders(signed), &self.ledger.keys.owner(signed[0].payer));
        self.seal_with(Input::Orders(Signed { body: orders(claimed), ..genuine }))
    }

    /// Carries out each of `transfers` in turn, with its payer's genuine signature.
    fn pay_all(mut self, transfers: &[Transfer]) -> Option<Forgery> {
        transfers.iter().try_for_each(|&transfer| self.force(self.ledger.pay(transfer)))?;
        self.seal()
    }
}

fn orders(transfers: &[Transfer]) -> Orders {
    Orders(transfers.iter().copied().map(Order::Pay).collect())
}

/// The same payment again, with the next nonce.
fn sequel(transfer: Transfer) -> Transfer {
    Transfer { nonce: transfer.nonce.next(), ..transfer }
}

fn change_amount(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.payment()?;
    let amount = Amount(signed.amount.0 + forger.random.random_range(1..=signed.amount.0));
    forger.substitute(&[signed], &[Transfer { amount, ..signed }])
}

fn change_payee(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.payment()?;
    let payee = forger.payee(signed.payee)?;
    forger.substitute(&[signed], &[Transfer { payee, ..signed }])
}

fn forge_signature(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    let signer = forger.ledger.keys.owner(transfer.payer).public();
    let own = forger.ledger.sign(orders(&[transfer]), &forger.history.rogue);
    let signature = match forger.random.random_range(0..3) {
        0 => own.signature,
        1 => Signature([0; 64]),
        _ => Signature(forger.random.random()),
    };
    forger.seal_with(Input::Orders(Signed { signer, signature, ..own }))
}

fn reuse_signature(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.payment()?;
    forger.force(forger.ledger.pay(signed))?;
    forger.substitute(&[signed], &[sequel(signed)])
}

fn sign_as_stranger(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.ledger.sign(orders(&[forger.payment()?]), &forger.history.rogue);
    forger.seal_with(Input::Orders(signed))
}

fn sign_for_twin(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    let key = forger.ledger.keys.owner(transfer.payer);
    let signed = Signed::new(forger.history.twin.id(), orders(&[transfer]), &key);
    forger.seal_with(Input::Orders(signed))
}

fn alter_batch(mut forger: Forger) -> Option<Forgery> {
    let first = forger.payment()?;
    let (both, cuts) = ([first, sequel(first)], forger.random.random());
    if cuts { forger.substitute(&both, &[first]) } else { forger.substitute(&[first], &both) }
}

fn repeat(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.pay_all(&[transfer, transfer])
}

fn pay_after_cancel(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.force(forger.ledger.orders([Order::Cancel(transfer.id())]))?;
    forger.pay_all(&[transfer])
}

fn reorder_nonces(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.pay_all(&[sequel(transfer), transfer])
}

fn skip_nonce(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.pay_all(&[sequel(transfer)])
}

fn overdraw(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    let funds = forger.vault.accounts[&transfer.payer].balance;
    let amount = Amount(funds.0 + (1 << forger.random.random_range(0..8)));
    forger.pay_all(&[Transfer { amount, ..transfer }])
}

fn pay_nothing(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.pay_all(&[Transfer { amount: Amount::ZERO, ..transfer }])
}

fn decline(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    let excuses = [Decline::InsufficientFunds, Decline::NoSuchPayee, Decline::DestinationBusy];
    forger.show(forger.ledger.pay(transfer));
    forger.vault.accounts.get_mut(&transfer.payer)?.nonce = transfer.nonce.next();
    forger.records.push(Record::Declined(transfer, excuses.into_iter().choose(forger.random)?));
    forger.seal()
}

/// The input is genuine, and something else is done.
fn misapply(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.payment()?;
    let done = match forger.random.random_range(0..3) {
        0 => Transfer { amount: Amount(signed.amount.0 + 1), ..signed },
        1 => Transfer { payee: forger.payee(signed.payee)?, ..signed },
        _ => Transfer { reference: Reference(forger.random.random()), ..signed },
    };
    forger.show(forger.ledger.pay(signed));
    forger.obey(Order::Pay(done))?;
    forger.seal()
}

fn drop_effect(mut forger: Forger) -> Option<Forgery> {
    let input = forger.ledger.pay(forger.payment()?);
    forger.show(input);
    forger.seal()
}

fn drop_input(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.obey(Order::Pay(transfer))?;
    forger.seal()
}

fn reorder_records(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let later = (1..forger.records.len()).choose(forger.random)?;
    forger.records.swap(forger.random.random_range(0..later), later);
    forger.seal()
}

/// The books show the new money, or else they hide it.
fn mint(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let ((id, _), balances) = (forger.resident()?, forger.vault.books.balances);
    forger.vault.credit(id, Amount(1 << forger.random.random_range(0..40)));
    if forger.random.random() {
        forger.vault.books.balances = balances;
    }
    forger.seal()
}

/// Every total stays right.
fn rob(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let Transfer { payer, amount, .. } = forger.payment()?;
    let (thief, _) = forger.resident().filter(|(id, _)| *id != payer)?;
    forger.vault.debit(payer, amount);
    forger.vault.credit(thief, amount);
    forger.seal()
}

/// Replaces the owner, or winds the nonce back so that old orders can be played again.
fn take_over(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let (id, mut account) = forger.resident()?;
    match account.nonce.0.checked_sub(1) {
        Some(earlier) => account.nonce.0 = earlier,
        None => account.owner = forger.history.rogue.public(),
    }
    forger.vault.accounts.insert(id, account);
    forger.seal()
}

fn open_as_stranger(mut forger: Forger) -> Option<Forgery> {
    let rogue = &forger.history.rogue;
    let opening = Opening { account: forger.vacancy()?, owner: rogue.public() };
    let mut signed = forger.ledger.sign(Openings(vec![opening]), rogue);
    if forger.random.random() {
        signed.signer = forger.ledger.genesis.operator;
    }
    forger.seal_with(Input::Openings(signed))
}

fn open_with_weak_key(mut forger: Forger) -> Option<Forgery> {
    let opening = Opening { account: forger.vacancy()?, owner: PublicKey([0; 32]) };
    let signed = forger.ledger.sign(Openings(vec![opening]), &forger.ledger.keys.operator());
    forger.seal_with(Input::Openings(signed))
}

fn open_elsewhere(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let id = forger.history.any_account(forger.random);
    forger.vault.elsewhere(id)?;
    let input = forger.ledger.open([id]);
    forger.seal_with(input)
}

fn reopen(mut forger: Forger) -> Option<Forgery> {
    let input = forger.ledger.open([forger.resident()?.0]);
    forger.seal_with(input)
}

fn is_orders(input: &Checked) -> bool {
    matches!(input.sound(), Ok(Input::Orders(_)))
}

fn censor(mut forger: Forger) -> Option<Forgery> {
    let piece = forger.rest.front_mut()?;
    piece.inputs.remove(piece.inputs.iter().position(is_orders)?);
    forger.seal()
}

fn reorder(mut forger: Forger) -> Option<Forgery> {
    let has_orders = |piece: &Piece<Checked>| piece.inputs.iter().any(is_orders);
    let later = forger.rest.iter().rposition(has_orders)?;
    forger.rest.swap(forger.rest.iter().position(has_orders)?, later);
    forger.seal()
}

fn add(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment()?;
    forger.pay_all(&[transfer])
}
