"""Backups, and the ledgers that are restored from them."""

from .deployed import Deployed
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
