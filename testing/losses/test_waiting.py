"""Every kind of caller waits through every kind of loss, while buckets move."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from testing.losses.callers import AMOUNT, Callers
from testing.open_bugs.caller import terms
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import stall
from testing.open_bugs.waiting import eventually

FUNDS = 100
PATIENT = ["committee.excuse_closed_ms", "committee.excuse_silent_ms", "limits.unanchored_ms"]
SHARD = members(0)


def rebuild(ledger):
    """Like the others below, it loses what is acknowledged while it yields."""
    ledger.await_store()
    yield
    ledger.lose(*SHARD)
    ledger.local(*ledger.rebuilding(0))
    ledger.start_rebuilt(0)


def start(ledger):
    ledger.kill(*SHARD[:2])
    yield
    ledger.lose(*SHARD[2:])
    ledger.start(*SHARD)
    ledger.last_resort("start", SHARD[0])


def stand_in(ledger):
    ledger.kill(*SHARD[:2])
    yield
    ledger.lose(*SHARD[2:])
    ledger.start(*SHARD[:2])
    eventually("two members answer", lambda: set(SHARD[:2]) <= set(ledger.status()))
    seat = ["--dir", ledger.folder, "--node", SHARD[2]]
    ledger.ask("last-resort", "stand-in", *seat, "--old-machine-is-off", "--accept-data-loss")
    ledger.install(SHARD[2])
    ledger.start(SHARD[2])
    ledger.last_resort("start", SHARD[0])


def serve(ledger):
    snapshots = ledger.snapshot(*SHARD)
    yield
    ledger.kill(*members("main"))
    ledger.lose(*SHARD)
    for name in SHARD:
        (snapshots / name).rename(ledger.data(name))
    ledger.start(*SHARD)
    ledger.last_resort("serve", SHARD[0])
    ledger.start(*members("main"))
    ledger.ask("wait", *members("main"))
    ledger.last_resort("start", SHARD[0])


every_loss = pytest.mark.parametrize("loss", [rebuild, start, stand_in, serve])


@pytest.fixture
def ledger(site):
    return Deployed(site, shards=2, settings=[f"{it}=3600000" for it in PATIENT]).init().boot()


@every_loss
def test_no_caller_is_told_of_a_lost_payment_or_pays_twice(ledger, programs, loss):
    callers, node = Callers(ledger, programs), ledger.node()
    # Even accounts are on shard 0. Each caller pays once within it, and once to the other shard.
    calls = [it for it in callers.by_nonce() + callers.by_key() for _ in range(2)]
    payments = [(call, 1000 + 2 * at, 1100 + at) for at, call in enumerate(calls)]
    payers, payees = [it[1] for it in payments], [it[2] for it in payments]
    owner = ledger.local("key", "show", "teller.key")
    ledger.ask("open", *payers, *payees, 1200, 1201, "--owner", owner)

    with ThreadPoolExecutor(3 * len(payments)) as threads:
        for payer in payers:
            ledger.ask("pay", 0, payer, FUNDS, "--wait", "acknowledged")
        ledger.pay(0, 1200, 1)
        stall(ledger, 0)
        steps = loss(ledger)
        next(steps)
        waits = [threads.submit(*it) for it in payments]
        eventually("all are debited", lambda: {*map(node.balance, payers)} == {FUNDS - AMOUNT})
        moved = payers[::3]
        list(threads.map(lambda it: ledger.attempt("move", it, "--to", 1, seconds=3), moved))
        next(steps, None)

        # Other payments take the lost nonces, heights and tickets, on both shards.
        def pay_another(payer):
            callers.teller.post("transfers", terms(payer, 1200 + payer // 2 % 2, 1)).ok()

        moves = threads.map(lambda it: ledger.ask("move", it, "--to", 1), moved)
        list(threads.map(pay_another, payers))
        list(moves)
        told = [it.result() for it in waits]

    def has_settled():
        return sum(map(node.balance, payers + payees)) == (FUNDS - 1) * len(payers)

    eventually("nothing is in flight", has_settled)
    for (call, _, payee), is_told_paid in zip(payments, told, strict=True):
        # A caller with a key sends it again. One with a nonce must leave that to its user.
        allowed = [AMOUNT] if is_told_paid else [0, AMOUNT] if call in callers.by_key() else [0]
        assert node.balance(payee) in allowed, (call.__name__, payee, told)
        assert call in callers.by_key() or not is_told_paid, (call.__name__, payee)
    ledger.ask("audit")


@every_loss
def test_an_import_that_waits_through_a_loss_funds_each_customer_once(ledger, loss):
    teller, node = ledger.custodian(), ledger.node()
    balances = {f"customer-{it}": 100 + it for it in range(100, 124)}
    lines = [f"{name},{balance}\n" for name, balance in balances.items()]
    (ledger.site.root / "customers.csv").write_text("name,balance\n" + "".join(lines))
    command, issued = ["import", "customers.csv", "--config", "teller"], node.balance(0)

    def check():
        assert {name: teller.balance(f"@{name}") for name in balances} == balances
        assert node.balance(0) == issued - sum(balances.values())

    with ThreadPoolExecutor() as threads:
        stall(ledger, 0)
        steps = loss(ledger)
        next(steps)
        importing = threads.submit(ledger.attempt, *command, seconds=15)
        eventually("the issuer is debited", lambda: node.balance(0) < issued)
        next(steps, None)
        ledger.ask("move", 0, "--to", 1)
        if importing.result().returncode == 0:
            check()
    ledger.ask(*command)
    check()
    ledger.ask("audit")
