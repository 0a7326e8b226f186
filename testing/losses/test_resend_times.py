"""The time from which a restore has callers send their requests again."""

import json
import time
from datetime import datetime

from testing.open_bugs.caller import terms
from testing.open_bugs.clocks import clock_ahead
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.test_restores import opened_on
from testing.open_bugs.waiting import eventually


def height_with_balance(ledger, account, balance):
    def anchored():
        found = json.loads(ledger.ask("balance", account, "--anchored", "--json"))
        return int(found["accounts"][0]["balance"]) == balance and found["height"]

    return eventually("the balance is anchored", anchored)


def test_a_restore_undoes_no_entry_from_before_the_time_that_it_prints(site, monkeypatch):
    """Every clock is behind until the outage ends, which stands for its length."""
    outage_s, ended = 3600, site.root / "ended"
    for name, value in (clock_ahead(site, -outage_s) | {"CLOCK_CORRECTED": str(ended)}).items():
        monkeypatch.setenv(name, value)
    old = Deployed(site, shards=2).init().boot()
    teller = old.custodian()
    payer, shop = (opened_on(old, teller, 0, it) for it in ("payer", "shop"))
    guard = opened_on(old, teller, 1, "guard")
    one, other = old.open(2, shard=1)
    old.pay(0, payer, 1000)
    old.ask("pay", 0, one, 1000)
    old.kill(*members(1))
    entry = {"steps": [terms(payer, shop, 150), {"check": guard, "at_most": "600"}]}
    teller.post("entries", entry | {"wait_for": "acknowledged"}, "order-1").ok()
    answered = time.time() - outage_s
    ended.touch()
    # Each shard makes a later payment final, but never while the other runs.
    old.pay(0, shop, 1)
    old.kill(*members(0))
    old.start(*members(1))
    old.pay(one, other, 1, "--key", "owner.key")
    height = height_with_balance(old, other, 1)
    old.start(*members(0))
    paid = teller.post("entries", entry | {"wait_for": "settled"}, "order-1").ok()
    assert paid["status"] == "credited"
    old.ask("backup", "backup", "--at", height)
    old.kill_all()
    new = Deployed(site, "new")
    flags = ["--dir", new.folder, "--force", "--genesis", old.folder / "operator/genesis.bin"]
    said = new.local("restore", "backup", new.topology, *flags, "--json")
    since = json.loads(said)["resend_from"]
    assert "undone" in (new.folder / "settled.csv").read_text()
    late_s = datetime.fromisoformat(since).timestamp() - answered
    assert late_s <= 0, f"callers go back to {late_s:.0f} s after the undone entry was answered"
