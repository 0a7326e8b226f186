"""Closing the books of a period, or of an account."""

from contextlib import nullcontext

from .caller import terms
from .clocks import now, restart_with_clock
from .dev import Dev
from .ledger import members
from .lost_credit import stall
from .reading import events_until
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually, within


@open_bug("X3")
def test_a_statement_of_an_ended_period_that_looks_whole_gains_no_line(site, trigger):
    ledger = Dev(site)
    ledger.teller.post("transfers", terms(1, 2, 100)).ok()
    whole = ledger.teller.get(f"accounts/1/statement?before={now()}").ok()
    for name in members(0)[:3] if trigger else []:
        restart_with_clock(ledger, name, -3600)

    def gains_a_line():
        """The committee's clock follows its members' only once they have heard each other."""
        period = f"accounts/1/statement?before={now()}"
        first = ledger.teller.get(period).ok()
        ledger.teller.post("transfers", terms(1, 2, 5)).ok()
        looks_whole = first.keys() == whole.keys() and first["more"] == whole["more"]
        return looks_whole and len(ledger.teller.get(period).ok()["lines"]) > len(first["lines"])

    promise(not within(TIMEOUT_S * trigger, gains_a_line), "the period gained a line")


@open_bug("X8")
def test_a_balance_at_a_time_agrees_with_the_statement_up_to_it(site, trigger):
    ledger = Dev(site, shards=2)
    teller, payer, payee = ledger.teller, ledger.open(1000, shard=0), ledger.open(shard=0)
    if trigger:
        stall(ledger, 0)
    payment = terms(payer, payee, 100, wait_for="acknowledged" if trigger else "settled")
    teller.post("transfers", payment, "order-1").ok()
    end = eventually("the period has the payment", lambda: end_of_a_line(teller, payee))
    # The other shard goes on, and so closes the period.
    ledger.pay(1, 3, 1)
    question = {"accounts": [int(payee)], "before": end}
    ledger.node().post("balances", question).ok()
    ledger.restart(*members(0))
    teller.post("transfers", payment | {"wait_for": "settled"}, "order-1").ok()
    answer = ledger.node().post("balances", question).ok()
    promise(answer["standings"][0]["balance"] == "100", answer)


def end_of_a_line(teller, account):
    """The present time, if the account's statement up to it has a payment."""
    end = now()
    lines = teller.get(f"accounts/{account}/statement?before={end}").ok()["lines"]
    return end if lines and lines[-1]["balance"] != "0" else None


@open_bug("X5")
def test_no_credit_follows_the_event_that_an_account_is_closed(site, trigger):
    ledger = Dev(site, shards=2)
    teller, euros = ledger.teller, ledger.open(currency="EUR", shard=1)
    dollars, dealers_dollars = ledger.open(1000, shard=0), ledger.open(shard=0)
    dealers_euros = ledger.open(1000, "EUR", shard=0)
    exchange = {
        "sell": terms(dealers_euros, euros, 100, currency="EUR"),
        "buy": terms(dollars, dealers_dollars, 110, currency="USD"),
        "wait_for": "acknowledged" if trigger else "settled",
    }
    cursor = teller.get("events?from=now").ok()["next"]
    with ledger.paused(*members("main")) if trigger else nullcontext():
        teller.post("exchanges", exchange).ok()
        teller.update(euros, "closing", closed=True, wait_for="acknowledged").ok()
    teller.update(euros, "closing", closed=True).ok()

    def types_until(last):
        def is_last(event):
            return (event["type"], event["data"]["account"]) == (last, euros)

        events = events_until(teller, cursor, is_last)
        return [it["type"] for it in events if it["data"]["account"] == euros]

    types = max(types_until("account.closed"), types_until("transfer.credited"), key=len)
    promise(types[-1] != "transfer.credited", types)
