"""Payout files."""

from .deployed import Deployed
from .dev import Dev
from .ledger import members
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually

EVICTING = [
    "block.interval_ms=50",
    "disk.upkeep_ms=100",
    "objects.local_blocks=8",
    "objects.sync_ms=300",
    "store.archive_segment_heights=4",
]


@open_bug("YE6")
def test_a_named_payout_file_is_paid_while_the_store_is_down(site, trigger):
    ledger = Deployed(site, settings=EVICTING).init().boot()
    payer, first, second = ledger.open(3)
    ledger.pay(0, payer, 5000)

    def payroll(month):
        lines = [f"{payer};{it};500;{month}/{it}\n" for it in (first, second)]
        (site.root / f"{month}.csv").write_text("payer;payee;amount;reference\n" + "".join(lines))
        return ["pay", "--file", f"{month}.csv", f"--run={month}", "--key", "owner.key"]

    ledger.ask(*payroll("january"))
    ledger.pay(0, second, 1)
    height = max(int(ledger.status_of(it)["sealed"]) for it in members(0))
    for _ in range(40):
        ledger.pay(0, second, 1)

    def is_evicted():
        ledger.pay(0, second, 1)
        return all(ledger.status_of(it)["counters"]["blocks_evicted"] > height for it in members(0))

    eventually("every member has evicted January", is_evicted)
    if trigger:
        ledger.take_store_down(site.root / "aside")
    done = ledger.attempt(
        *payroll("february"), "--after=january", seconds=15 if trigger else TIMEOUT_S
    )
    promise(done.returncode == 0, done.stderr)


@open_bug("YE4")
def test_a_payroll_that_pays_nobody_does_not_exit_0(site, trigger):
    ledger = Dev(site, "--no-teller")
    (site.root / "staff.csv").write_text("payer;payee;amount;reference\n10;11;500;417\n")
    ledger.ask("pay", "--file", "staff.csv", *([] if trigger else ["--run=january"]))
    before = ledger.node().balance(11)
    done = ledger.attempt("pay", "--file", "staff.csv", "--run=february")
    promise(done.returncode or ledger.node().balance(11) == before + 500, done.stdout)
