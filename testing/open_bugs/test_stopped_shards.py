"""A stopped shard must hold up only its own accounts."""

from .caller import terms
from .deployed import Deployed
from .dev import Dev
from .ledger import BUCKETS, members
from .verdict import open_bug, promise


@open_bug("U34")
def test_a_sound_shard_serves_after_a_power_cut_that_left_two_of_another_dead(site, trigger):
    ledger = Deployed(site, shards=2).init().boot()
    payer, payee = ledger.open(2, shard=0)
    ledger.ask("pay", 0, payer, 1000)
    dead = ["shard-1-3", "shard-1-4"] if trigger else ["shard-1-4"]
    returning = [name for name in ledger.pids if name not in dead]
    ledger.kill_all()
    ledger.start(*returning)
    paid = ledger.attempt("pay", payer, payee, 1, "--key", "owner.key", seconds=20)
    promise(paid.returncode == 0, paid.stderr)


@open_bug("K68")
def test_an_account_pays_by_key_while_the_shard_that_it_has_left_is_stopped(site, trigger):
    ledger = Dev(site, shards=2)
    payer, payee = ledger.open(100, shard=1), ledger.open(shard=0)
    ledger.ask("move", int(payer) % BUCKETS, "--to", 0)
    ledger.teller.post("transfers", terms(payer, payee, 1)).ok()
    if trigger:
        ledger.kill(*members(1))
    answer = ledger.teller.trying_for(10).post("transfers", terms(payer, payee, 1, timeout_ms=5000))
    promise(answer.code == 200, answer)


@open_bug("K73")
def test_a_keys_debit_can_be_read_while_its_payees_shard_is_stopped(site, trigger):
    ledger = Dev(site, shards=2)
    payer, payee = ledger.open(100, shard=0), ledger.open(shard=1)
    ledger.teller.post("transfers", terms(payer, payee, 1), "order-1").ok()
    if trigger:
        ledger.kill(*members(1))
    answer = ledger.teller.trying_for(5).get(f"accounts/{payer}/keys/order-1")
    promise(answer.code == 200, answer)


@open_bug("TD2")
def test_two_restarted_members_of_a_former_shard_answer_for_its_keys(site, trigger):
    ledger = Dev(site, shards=2)
    payer, payee = ledger.open(100, shard=1), ledger.open(shard=0)
    ledger.ask("move", int(payer) % BUCKETS, "--to", 0)
    ledger.teller.post("transfers", terms(payer, payee, 1)).ok()
    ledger.stop(*members(1)[2:])
    if trigger:
        ledger.stop(*members(1)[:2])
        ledger.start(*members(1)[:2])
    answer = ledger.teller.trying_for(15).post("transfers", terms(payer, payee, 1, timeout_ms=5000))
    promise(answer.code == 200, answer)


@open_bug("KY12, MO8")
def test_a_payment_that_noted_no_name_is_replayed_by_name_while_that_shard_is_stopped(
    site, trigger
):
    """It was first sent by number. Below level 4, no payment notes a name."""
    ledger = Dev(site, shards=2)
    name = next(it for it in "abcdefghij" if ledger.shard_of(ledger.teller.open(it)) == 1)
    payee, payer = ledger.teller.open(name), ledger.open(100, shard=0)
    payment = terms(payer, payee, 1, wait_for="acknowledged", timeout_ms=5000)
    ledger.teller.post("transfers", payment, "order-1").ok()
    other = ledger.serve("ledger/teller", "other")
    ledger.kill(*members(1))
    if trigger:
        payment["to"] = f"@{name}"
    again = other.trying_for(5).post("transfers", payment, "order-1")
    promise(again.code == 200, again)


@open_bug("K74")
def test_an_empty_page_needs_no_shard_that_its_account_has_moved_to(site, trigger):
    ledger = Dev(site, shards=2)
    ledger.pay(2, 4, 5)
    cursor = ledger.node().get("accounts/2/statement").ok()["next"]
    ledger.ask("move", 2, "--to", 1)
    if trigger:
        ledger.kill(*members(1))
    answer = ledger.node().trying_for(5).get(f"accounts/2/statement?from={cursor}")
    promise(answer.code == 200, answer)


@open_bug("UO2")
def test_a_refunds_cancelled_key_gives_its_outcome_while_the_legs_shard_is_stopped(site, trigger):
    ledger = Dev(site, shards=2)
    payer, payee = ledger.open(100, shard=0), ledger.open(shard=1)
    sale = ledger.teller.post("transfers", terms(payer, payee, 100, wait_for="settled")).ok()
    path, refund = f"transfers/{sale['id']}/refunds", {"amount": "10", "timeout_ms": 3000}
    ledger.teller.post(path, refund, "first").ok()
    ledger.teller.post(f"accounts/{payee}/keys/second/cancel", {}).ok()
    if trigger:
        ledger.kill(*members(0))
    answer = ledger.teller.trying_for(5).post(path, refund, "second")
    promise(answer.code == 200, answer)


@open_bug("X19")
def test_an_account_can_be_closed_while_another_shard_is_stopped(site, trigger):
    ledger = Dev(site, shards=2)
    account = ledger.open(shard=0)
    if trigger:
        ledger.kill(*members(1))
    teller = ledger.teller.trying_for(0) if trigger else ledger.teller
    closed = teller.update(account, closed=True, timeout_ms=8000)
    promise(closed.code == 200, closed)
