"""What the object store has kept, once every machine is lost."""

import shutil

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.waiting import eventually

EVICTING = [
    "block.interval_ms=50",
    "disk.checkpoint_log_bytes=8192",
    "disk.upkeep_ms=100",
    "objects.base_blocks=8",
    "objects.local_blocks=4",
    "objects.sync_ms=500",
    "store.archive_segment_heights=4",
    "store.index_file_heights=8",
]


def test_a_silent_main_shard_does_not_vouch_for_a_shard_whose_store_is_down(site):
    ledger = Deployed(site).init()
    shutil.copytree(ledger.folder, site.root / "copy")
    ledger.boot().open(1)
    ledger.await_store()
    ledger.kill_all()
    ledger.folder = site.root / "copy"
    ledger.store.rename(site.root / "away")
    ledger.install(*members(0))
    ledger.start(*members(0))
    done = ledger.attempt("bootstrap", "--dir", ledger.folder, "--never-started")
    assert "Mend the store" in done.stderr
    assert not any(it["leading"] for it in ledger.status().values())


def test_a_restore_keeps_a_freeze_whose_stored_block_has_rotted(site):
    old = Deployed(site, settings=EVICTING).init().boot()
    account, thief = old.open(2)
    teller = old.custodian()
    old.ask("backup", "before")
    teller.update(account, frozen=True, wait_for="final").ok()
    statuses = old.status()
    height = max(statuses[it]["anchored"] for it in members(0) if it in statuses)

    def has_parity():
        old.pay(0, thief, 1)
        return list(old.store.glob(f"*/shard-0/parity/*/{height:012}"))

    eventually("the block has parity", has_parity)
    old.kill_all()
    block = next(old.store.glob(f"*/shard-0/blocks/*/{height:012}?*"))
    block.write_bytes(block.read_bytes()[:-1])
    new = Deployed(site, "new").restore("before", old)
    assert f"{account},frozen" in (new.folder / "restricted.csv").read_text()
