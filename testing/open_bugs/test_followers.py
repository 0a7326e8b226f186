"""Readers of events that start from now."""

from .dev import Dev
from .ledger import members
from .verdict import open_bug, promise


@open_bug("UG3")
def test_a_follower_needs_no_idle_shard_though_the_main_shard_has_restarted_since(site, trigger):
    ledger = Dev(site, shards=2)
    for payer in (1, 2, 2):
        ledger.pay(payer, payer + 2, 5)
    time = ledger.teller.get("events?from=now").ok()["time"]
    if trigger:
        ledger.restart(*members("main"))
    ledger.pay(2, 4, 5)
    ledger.kill(*members(1))
    answer = ledger.teller.trying_for(5).get(f"events?from=now@{time}")
    promise(answer.code == 200, answer)
