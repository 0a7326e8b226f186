"""Payout files while the object store is down."""

import pytest

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import BUCKETS, members
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually

EVICTING = [
    "block.interval_ms=50",
    "disk.upkeep_ms=100",
    "objects.local_blocks=8",
    "objects.sync_ms=300",
    "store.archive_segment_heights=4",
]

# An index has only the hashes of names that are so long.
DECEMBER, JANUARY = "the-payroll-of-december", "the-payroll-of-january"


@pytest.mark.parametrize("moves", [False, True])
def test_a_named_payout_file_is_paid_once_while_the_store_is_down(site: Site, moves: bool) -> None:
    ledger = Deployed(site, shards=2, settings=EVICTING).init().boot()
    payer, other, first, second = ledger.open(4, shard=0)
    for account in (payer, other):
        ledger.pay(0, account, 5000)

    def payroll(run: str, spelling: str, *flags: str, by: int = payer) -> list[str]:
        lines = [f"{by};{it};500;{spelling}/{it}\n" for it in (first, second)]
        (site.root / "file.csv").write_text("payer;payee;amount;reference\n" + "".join(lines))
        return ["pay", "--file", "file.csv", f"--run={run}", "--key", "owner.key", *flags]

    ledger.ask(*payroll(DECEMBER, "dec"))
    ledger.ask(*payroll(JANUARY, "jan", f"--after={DECEMBER}"))
    ledger.ask(*payroll("bonus", "bonus", by=other))
    assert f"add --after={JANUARY}" in ledger.attempt(*payroll("february", "feb")).stderr
    height = max(int(ledger.status_of(it)["sealed"]) for it in members(0))
    if moves:
        ledger.ask("move", payer % BUCKETS, "--to", 1)

    def is_evicted() -> bool:
        ledger.pay(0, second, 1)
        counters = (ledger.status_of(it)["counters"] for it in members(0))
        return all(it.get("blocks_evicted", 0) > height for it in counters)

    eventually("every member has evicted those files", is_evicted)
    ledger.take_store_down(site.root / "aside")
    ledger.ask(*payroll(JANUARY, "JAN", f"--after={DECEMBER}"))
    for spelling in ("feb", "FEB"):
        ledger.ask(*payroll("february", spelling, f"--after={JANUARY}"))
    assert ledger.node().balance(first) == 2000
