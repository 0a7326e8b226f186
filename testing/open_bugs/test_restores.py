"""Backups, and the ledgers that are restored from them."""

from .deployed import Deployed
from .ledger import members
from .verdict import open_bug, promise


@open_bug("U24")
def test_a_key_that_was_replaced_after_the_backup_cannot_spend(site, trigger):
    old = Deployed(site).init().boot()
    account, thief = old.open(2)
    old.pay(0, account, 1000)
    old.ask("backup", "before")
    old.ask("account", "rekey", account, "--owner", old.new_key("new.key"), "--key", "owner.key")
    old.ask("backup", "after")
    old.kill_all()

    new = Deployed(site, "new").restore("before" if trigger else "after", old).boot()
    spent = new.attempt("pay", account, thief, 900, "--key", "owner.key")
    promise(new.node().balance(thief) == 0, spent)


@open_bug("U24")
def test_an_account_that_was_frozen_after_the_backup_cannot_spend(site, trigger):
    old = Deployed(site).init().boot()
    account, thief = old.open(2)
    old.pay(0, account, 1000)
    teller = old.custodian()
    old.ask("backup", "before")
    teller.update(account, frozen=True).ok()
    old.ask("backup", "after")
    old.kill_all()

    new = Deployed(site, "new").restore("before" if trigger else "after", old).boot()
    spent = new.attempt("pay", account, thief, 900, "--key", "owner.key")
    promise(new.node().balance(thief) == 0, spent)


def paid_after_the_loss_of(site, lost):
    """Pays 100 on shard 0 after a backup, loses those nodes, and restores the best backup."""
    old = Deployed(site, shards=2, has_store=False).init().boot()
    payer, payee = old.open(2, shard=0)
    old.ask("pay", 0, payer, 1000)
    old.ask("backup", "nightly")
    old.pay(payer, payee, 100, "--key", "owner.key")
    old.lose(*lost)
    old.attempt("backup", "last", seconds=10 if lost else 180)
    old.kill_all()

    best = "last" if (site.root / "last").exists() else "nightly"
    return Deployed(site, "new", has_store=False).restore(best, old).boot().node().balance(payee)


@open_bug("K2")
def test_the_loss_of_the_main_shard_undoes_no_final_payment(site, trigger):
    paid = paid_after_the_loss_of(site, members("main") if trigger else [])
    promise(paid == 100, paid)


@open_bug("U3")
def test_the_loss_of_a_shard_with_no_store_undoes_no_final_payment_of_another(site, trigger):
    paid = paid_after_the_loss_of(site, members(1) if trigger else [])
    promise(paid == 100, paid)
