"""Payout files."""

from .dev import Dev
from .verdict import open_bug, promise


def pay(ledger, lines, *flags):
    text = "".join(f"{it}\n" for it in ["payer;payee;amount;reference", *lines])
    (ledger.site.root / "file.csv").write_text(text)
    return ledger.attempt("pay", "--file", "file.csv", *flags)


@open_bug("ZK4")
def test_a_line_is_not_paid_again_by_another_payer_though_its_payee_is_busy(site, trigger):
    ledger = Dev(site, "--no-teller")
    assert pay(ledger, ["10;11;500;rent"], "--run=january").returncode == 0
    sales = [f"20;11;1;sale-{it}" for it in range(1100 if trigger else 10)]
    assert pay(ledger, sales, "--run=sales", "--allow-equal-lines").returncode == 0
    before = ledger.node().balance(11)
    done = pay(ledger, ["12;11;500;rent"], "--run=january")
    promise(ledger.node().balance(11) == before, done.stdout)


@open_bug("YG4")
def test_a_payroll_that_pays_nobody_does_not_exit_0_with_no_key_window(site, trigger):
    ledger = Dev(site, "--no-teller", settings=["block.key_window_hours=0"] if trigger else [])
    assert pay(ledger, ["10;11;500;417"], "--run=january").returncode == 0
    before = ledger.node().balance(11)
    done = pay(ledger, ["10;11;500;417"], "--run=february")
    promise(done.returncode or ledger.node().balance(11) == before + 500, done.stdout)
