"""Shards that lose all five disks, and are rebuilt from the object store."""

from .deployed import Deployed
from .ledger import members
from .verdict import open_bug, promise


@open_bug("U1")
def test_a_payment_that_became_final_while_the_store_was_slow_outlasts_its_shard(site, trigger):
    slow = site.root / "slow"
    fault = site.preload("held_files", HELD_PATHS=site.root / "store", HELD_WHILE=slow)
    ledger = Deployed(site, shards=2).init().boot(fault)
    payer, payee = ledger.open(2, shard=1)
    ledger.ask("pay", 0, payer, 1000)
    ledger.await_store()
    if trigger:
        slow.touch()
    ledger.pay(payer, payee, 100, "--key", "owner.key")
    ledger.lose(*members(1))
    slow.unlink(missing_ok=True)

    rebuilt = ledger.run(*ledger.rebuilding(1))
    assert rebuilt.returncode == 0 or "final" in rebuilt.stderr, rebuilt
    promise(rebuilt.returncode == 0, rebuilt.stderr.splitlines()[-1:])
    ledger.start_rebuilt(1)
    promise(ledger.node().balance(payee) == 100, "the rebuilt shard lacks the payment")
