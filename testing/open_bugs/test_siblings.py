"""Two ledgers that have the same money."""

from .deployed import Deployed
from .verdict import open_bug, promise


@open_bug("X11")
def test_an_old_ledger_that_comes_back_does_not_pay_beside_the_restored_one(site, trigger):
    old = Deployed(site, has_store=not trigger).init().boot()
    payer, payee = old.open(2)
    old.pay(0, payer, 1000)
    old.ask("backup", "backup")
    names = list(old.pids)
    old.kill_all()
    new = Deployed(site, "new").restore("backup", old).boot()
    new.pay(payer, payee, 1000, "--key", "owner.key")
    old.start(*names)
    flags = ["--wait", "final", "--key", "owner.key"]
    again = old.attempt("pay", payer, payee, 1000, *flags, seconds=180 if trigger else 15)
    promise(again.returncode != 0, "an account that had 1000 has paid 2000")
