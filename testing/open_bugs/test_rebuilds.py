"""Shards that lose all five disks, and are rebuilt from the object store."""

import os
import shutil
import signal
import tomllib

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .released import Released
from .verdict import open_bug, promise
from .waiting import eventually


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


@open_bug("TK2")
def test_a_credited_payment_does_not_come_back_after_a_rebuild_at_level_3(site, trigger):
    ledger = Released(site)
    teller = ledger.serve("ledger/teller", "teller")
    opened = (teller.open(f"customer-{it}") for it in range(100))
    payer, payee = (next(it for it in opened if ledger.shard_of(it) == at) for at in (0, 1))
    issuer = teller.get("currencies").ok()["currencies"][0]["issuer"]
    teller.post("transfers", terms(issuer, payer, 400, wait_for="settled")).ok()
    teller.post("transfers", terms(issuer, payee, 1, wait_for="settled")).ok()

    def signal_the_source(how):
        for name in members(0) if trigger else []:
            os.kill(ledger.pids[name], how)

    # The block of the credit is never proved.
    ledger.ask("proof-cost", 600_000, "--shard", 1)
    paid = teller.post("transfers", terms(payer, payee, 400), "invoice").ok()
    assert (paid["status"], paid["is_final"]) == ("credited", True)
    ledger.kill(*members(1))
    for name in members(1):
        shutil.rmtree(ledger.data(name))
    ledger.ask("last-resort", "rebuild", "--accept-data-loss", "--dir", "ledger", "--shard", 1)
    for name in members(1):
        (ledger.folder / "nodes" / name / "data").rename(ledger.data(name))
    signal_the_source(signal.SIGSTOP)
    ledger.start(*members(1))
    ledger.ask("wait", *members(1))
    if not trigger:
        eventually("the credit has come again", lambda: teller.balance(payee) == 401)
    teller.update(payee, closed=True, wait_for="acknowledged").ok()
    signal_the_source(signal.SIGCONT)
    again = teller.post("transfers", terms(payer, payee, 400), "invoice").ok()
    promise(again["status"] == "credited", again)
