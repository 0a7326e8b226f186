"""Shards that lose all five disks, and are rebuilt from the object store."""

import tomllib

from .deployed import Deployed
from .ledger import members
from .verdict import open_bug, promise


def cut_off_from(site, addresses):
    """Once the file `cut` exists, a process with this environment cannot dial those nodes."""
    ports = [int(it.split(":")[1]) + offset for it in addresses for offset in (0, 1)]
    listed = "".join(f",{port}," for port in ports)
    return site.preload("cut_off", CUT_PORTS=listed, CUT_WHILE=site.root / "cut")


@open_bug("K22")
def test_the_old_members_of_a_rebuilt_shard_give_no_stale_balance(site, trigger):
    ledger = Deployed(site, shards=2).init()
    topology = tomllib.loads(ledger.topology.read_text())
    outside = cut_off_from(site, topology["shards"][0])
    inside = cut_off_from(site, topology["main"] + topology["shards"][1])
    others = members("main") + members(1)
    ledger.install(*others, *members(0))
    ledger.start(*others, environment=outside)
    ledger.start(*members(0), environment=inside)
    ledger.ask("bootstrap", "--dir", ledger.folder)
    payer, payee = ledger.open(2)
    ledger.pay(0, payer, 1000)
    ledger.await_store()
    old_member = ledger.node("shard-0-0")

    if trigger:
        (site.root / "cut").touch()
        # Restarts end the connections that are open.
        for name in others:
            ledger.stop(name)
            ledger.start(name, environment=outside)
            ledger.ask("wait", name)
        elsewhere = [*ledger.rebuilding(0), "--committee", ",".join(site.committee())]
        assert site.spawn("rebuild", elsewhere, outside).wait() == 0, site.log("rebuild")
        ledger.machines = site.root / "new-machines"
        ledger.start_rebuilt(0)
    ledger.pay(payer, payee, 1000, "--key", "owner.key")
    answer = old_member.get(f"accounts/{payer}")
    promise(answer.get("balance") != "1000", answer)
