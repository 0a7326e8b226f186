"""Payments by nonce that need an evicted block while the object store is down."""

import kedge

from .deployed import Deployed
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


def evict_all(ledger, idle):
    """Pays the account `idle` until no member has the blocks that were there before."""
    height = max(int(ledger.status_of(it)["sealed"]) for it in members(0))

    def is_evicted():
        ledger.pay(0, idle, 1)
        counters = (ledger.status_of(it)["counters"] for it in members(0))
        return all(it.get("blocks_evicted", 0) > height for it in counters)

    eventually("every member has evicted those blocks", is_evicted)


@open_bug("YJ1")
def test_a_python_bill_is_paid_while_the_store_is_down(site, trigger):
    ledger = Deployed(site, shards=1, settings=EVICTING).init().boot()
    payer, payee, idle = ledger.open(3, shard=0)
    ledger.pay(0, payer, 5000)
    key = kedge.Key.load(site.root / "owner.key")

    def pay(month, timeout_s=TIMEOUT_S):
        bill = kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=1, reference=month)
        with kedge.Client(ledger.folder / "cluster.toml", timeout=timeout_s) as client:
            client.submit(client.sign(key, client.transfer_for(bill)), wait_for="final")

    pay("january")
    evict_all(ledger, idle)
    if trigger:
        ledger.take_store_down(site.root / "aside")
    try:
        pay("february", 10 if trigger else TIMEOUT_S)
    except kedge.KedgeError as error:
        promise(False, repr(error))


@open_bug("YJ2")
def test_a_half_paid_file_is_finished_while_the_store_is_down(site, trigger):
    settings = [*EVICTING, "block.key_window_hours=0"]
    ledger = Deployed(site, shards=1, settings=settings).init().boot()
    payer, first, second, idle = ledger.open(4, shard=0)
    ledger.pay(0, payer, 5000)

    def pay(payees, timeout_s=TIMEOUT_S):
        lines = "".join(f"{payer};{it};500;wage/{it}\n" for it in payees)
        (site.root / "file.csv").write_text("payer;payee;amount;reference\n" + lines)
        flags = ["--file=file.csv", "--run=january", "--key=owner.key"]
        return ledger.attempt("pay", *flags, seconds=timeout_s)

    assert pay([first]).returncode == 0
    evict_all(ledger, idle)
    if trigger:
        ledger.take_store_down(site.root / "aside")
    done = pay([first, second], 5 if trigger else TIMEOUT_S)
    promise(done.returncode == 0, done.stderr)
