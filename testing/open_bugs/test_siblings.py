"""Two ledgers that have the same money."""

from .deployed import Deployed
from .verdict import open_bug, promise


@open_bug("X11")
def test_two_ledgers_from_one_backup_do_not_both_pay_its_money(site, trigger):
    old = Deployed(site).init().boot()
    payer, payee = old.open(2)
    old.pay(0, payer, 1000)
    old.ask("backup", "backup")
    old.kill_all()
    paid = 0
    for name in ["first", "second"] if trigger else ["first"]:
        new = Deployed(site, name).restore("backup", old).boot()
        new.pay(payer, payee, 1000, "--key", "owner.key")
        paid += new.node().balance(payee)
    promise(paid == 1000, f"an account that had 1000 has paid {paid}")
