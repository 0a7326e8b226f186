"""Payout files."""

from .dev import Dev
from .verdict import open_bug, promise


@open_bug("YE4")
def test_a_payroll_that_pays_nobody_does_not_exit_0(site, trigger):
    ledger = Dev(site, "--no-teller")
    (site.root / "staff.csv").write_text("payer;payee;amount;reference\n10;11;500;417\n")
    ledger.ask("pay", "--file", "staff.csv", *([] if trigger else ["--run=january"]))
    before = ledger.node().balance(11)
    done = ledger.attempt("pay", "--file", "staff.csv", "--run=february", "--after-checking=10/1")
    promise(done.returncode or ledger.node().balance(11) == before + 500, done.stdout)
