"""Readers of events that start from now."""

from .dev import Dev
from .ledger import members
from .verdict import open_bug, promise


@open_bug("UG3")
def test_a_follower_that_counts_back_from_now_needs_no_idle_shard(site, trigger):
    ledger = Dev(site, shards=2)
    time = ledger.teller.get("events?from=now").ok()["time"]
    ledger.pay(2, 4, 5)
    if trigger:
        ledger.kill(*members(1))
    answer = ledger.teller.trying_for(5).get(f"events?from={time}")
    promise(answer.code == 200, answer)
