"""Old blocks, on members' disks and in the object store."""

import re

from .caller import terms
from .deployed import Deployed
from .dev import Dev
from .ledger import members
from .verdict import open_bug, promise
from .waiting import eventually

# Small files and quick blocks, so that seconds show what takes weeks at the defaults.
SMALL_FILES = [
    "block.interval_ms=20",
    "disk.checkpoint_log_bytes=4000",
    "disk.upkeep_ms=50",
    "store.archive_segment_heights=4",
    "store.index_file_heights=8",
]
EVICTING = [
    *SMALL_FILES,
    "block.key_window_hours=0",
    "objects.local_blocks=4",
    "objects.sync_ms=300",
]


def evict_first_block(ledger):
    def is_evicted():
        ledger.pay(3, 4, 1)
        return not list(ledger.folder.glob("data/shard-0-*/*-000000000001-*"))

    eventually("the first block is only in the store", is_evicted)


@open_bug("K1")
def test_history_outlasts_damage_to_evicted_blocks(site, trigger):
    ledger = Dev(site, "--no-teller", settings=EVICTING)
    ledger.pay(1, 2, 7)
    evict_first_block(ledger)
    before = ledger.ask("events", "--from", "beginning")
    objects = list(ledger.folder.glob("objects/*/shard-0/blocks/*/00000000000[1-4]*"))
    assert objects
    for file in objects if trigger else []:
        file.write_bytes(bytes(file.stat().st_size))
    ledger.restart(*members(0))
    after = ledger.attempt("events", "--from", "beginning", seconds=10)
    promise(after.stdout.strip() == before, after.stderr)


def lose_a_file_of_blocks(ledger):
    """Every member loses the same few blocks, and the operator signs that."""
    ledger.stop(*members(0))
    for name in members(0):
        sorted(ledger.data(name).glob("archive-*"))[2].unlink()
    ledger.start(*members(0))
    alarm = r"no member has records (\d+) to (\d+)"
    lost = eventually("the alarm is raised", lambda: re.search(alarm, str(ledger.alarms())))
    ledger.ask("accept-loss", "shard-0", *lost.groups())
    ledger.ask("wait", *members(0))


@open_bug("RV16")
def test_new_disks_after_a_signed_loss_do_not_stop_payments_by_key(site, trigger):
    ledger = Deployed(site, settings=SMALL_FILES, has_store=False).init().boot()
    teller = ledger.custodian()
    payment = terms(teller.open("payer"), teller.open("payee"), 1, timeout_ms=5000)
    ledger.pay(0, payment["from"], 1000)
    for _ in range(60):
        teller.post("transfers", payment).ok()
    ledger.ask("wait")
    if trigger:
        lose_a_file_of_blocks(ledger)
    for name in members(0)[:4]:
        ledger.lose(name)
        ledger.start(name)
        ledger.ask("wait", name)
    answer = teller.trying_for(10).post("transfers", payment)
    promise(answer.code == 200, answer)
