"""Statements and their cursors."""

from .deployed import Deployed
from .ledger import BUCKETS, members
from .verdict import open_bug, promise


def paid_after_a_move(site, homes):
    """A payee moves between these homes, and is then paid from shard 1, which was once rebuilt."""
    ledger = Deployed(site, shards=max(homes) + 1).init().boot()
    teller = ledger.custodian()
    (payer,) = ledger.open(1, shard=1)
    opened = (teller.open(f"customer-{number}") for number in range(100))
    payee = next(it for it in opened if ledger.shard_of(it) == homes[0])
    ledger.ask("pay", 0, payer, 1000)
    ledger.ask("pay", payer, 0, 1, "--key", "owner.key")
    ledger.await_store()
    ledger.lose(*members(1))
    ledger.local(*ledger.rebuilding(1))
    ledger.start_rebuilt(1)
    for home in homes[1:]:
        ledger.ask("move", int(payee) % BUCKETS, "--to", home)
    ledger.ask("pay", payer, payee, 1, "--key", "owner.key")
    return ledger, teller, payee


@open_bug("K75")
def test_a_credit_from_a_second_home_is_shown_while_that_rebuilt_shard_is_stopped(site, trigger):
    ledger, teller, payee = paid_after_a_move(site, homes=(0, 1, 0))
    newest = f"accounts/{payee}/statement?order=desc&limit=1"
    teller.get(newest).ok()
    if trigger:
        ledger.kill(*members(1))
    answer = teller.trying_for(5).get(newest)
    promise(answer.code == 200, answer)
