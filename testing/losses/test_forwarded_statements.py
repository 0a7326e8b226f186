"""Statements with credits that followed a moved account from a shard that was once rebuilt."""

from contextlib import ExitStack

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import BUCKETS, members
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually

IN_FLIGHT = ("--wait", "acknowledged", "--allow-in-flight")


def test_a_forwarded_credit_keeps_its_id_while_the_rebuilt_shard_is_stopped(site: Site) -> None:
    ledger = Deployed(site, shards=3).init().boot()
    teller = ledger.custodian()
    (payer,) = ledger.open(1, shard=1)
    opened = (teller.open(f"customer-{number}") for number in range(100))
    payee = next(it for it in opened if ledger.shard_of(it) == 0)
    ledger.pay(0, payer, 1000)

    def pay_during_move(home: int) -> None:
        """The credit cannot leave until it is final, and then not until the payee has moved."""
        before = teller.balance(payee)
        main = [it for it in ledger.pids if it.startswith("main-")]
        with ExitStack() as payers_shard:
            with ledger.paused(*main):
                ledger.ask("pay", payer, payee, 1, "--key", "owner.key", *IN_FLIGHT)
                payers_shard.enter_context(ledger.paused(*members(1)))
            ledger.ask("move", int(payee) % BUCKETS, "--to", home)
        eventually("the credit has arrived", lambda: teller.balance(payee) > before)

    pay_during_move(2)
    ledger.await_store()
    ledger.lose(*members(1))
    ledger.local(*ledger.rebuilding(1))
    ledger.start_rebuilt(1)
    pay_during_move(0)
    statement = f"accounts/{payee}/statement"
    ids = [it["transfer"] for it in teller.get(statement).ok()["lines"]]
    assert ["-e" in it for it in ids] == [False, True]
    ledger.kill(*members(1))
    assert [it["transfer"] for it in teller.trying_for(60).get(statement).ok()["lines"]] == ids
