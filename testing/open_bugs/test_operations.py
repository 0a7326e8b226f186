"""Operators' commands that are interrupted or run again."""

from .deployed import Deployed
from .verdict import open_bug, promise


@open_bug("OP6")
def test_preparing_two_committees_again_adds_no_more(site, trigger):
    ledger = Deployed(site).init().boot()
    first, second = (",".join(f"127.0.{net}.{it}" for it in range(1, 6)) for net in (11, 12))
    for hosts in [first, second, first, second] if trigger else [first, first, second, second]:
        ledger.run("prepare", "--dir", ledger.folder, "--committee", hosts)
    shards = len(list(ledger.folder.glob("nodes/shard-*-0")))
    assert shards >= 3
    promise(shards == 3, f"there are folders for {shards} shards")
