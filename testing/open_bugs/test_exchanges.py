"""What statements and events say of an exchange."""

from .caller import terms
from .dev import Dev
from .reading import events_until
from .verdict import open_bug, promise


@open_bug("X5")
def test_no_credit_follows_the_event_that_an_account_is_closed(site, trigger):
    ledger = Dev(site, shards=2)
    teller, dollars, dealer = ledger.teller, ledger.open(1000, shard=0), ledger.open(shard=0)
    dealers_euros = ledger.open(1000, "EUR", shard=0)
    cursor = teller.get("events?from=now").ok()["next"]

    def types_until(last, account):
        def is_last(event):
            return (event["type"], event["data"]["account"]) == (last, account)

        events = events_until(teller, cursor, is_last)
        return [it["type"] for it in events if it["data"]["account"] == account]

    def last_event(proof_ms):
        """The credit stays on its way for as long as the payer's shard takes to prove it."""
        euros = ledger.open(currency="EUR", shard=1)
        ledger.ask("proof-cost", proof_ms, "--shard", 0)
        exchange = {
            "sell": terms(dealers_euros, euros, 10, currency="EUR"),
            "buy": terms(dollars, dealer, 11, currency="USD"),
            "wait_for": "acknowledged" if trigger else "settled",
        }
        teller.post("exchanges", exchange, euros).ok()
        teller.update(euros, "closing", closed=True, wait_for="acknowledged").ok()
        ledger.ask("proof-cost", 1, "--shard", 0)
        teller.update(euros, "closing", closed=True).ok()
        if teller.post("exchanges", exchange | {"wait_for": "settled"}, euros).code != 200:
            return "account.closed"
        closed, credited = (
            types_until(it, euros) for it in ("account.closed", "transfer.credited")
        )
        return max(closed, credited, key=len)[-1]

    # A slow machine can be too late with the closing, and then gets longer.
    proofs_ms = [500, 1000, 2000, 4000, 8000, 16000] if trigger else [500]
    promise("transfer.credited" not in map(last_event, proofs_ms), "the last event is a credit")


@open_bug("X4")
def test_a_statement_names_the_dealer_of_an_exchange_that_needed_a_till(site, trigger):
    ledger = Dev(site)
    dollars, euros = ledger.open(1000), ledger.open(currency="EUR")
    dealer = ledger.issuer("EUR") if trigger else ledger.open(1000, "EUR")
    exchange = {
        "sell": terms(dollars, ledger.open(), 11, currency="USD"),
        "buy": terms(dealer, euros, 10, currency="EUR"),
    }
    assert ledger.teller.post("exchanges", exchange).ok()["status"] == "credited"
    line = ledger.teller.get(f"accounts/{euros}/statement").ok()["lines"][-1]
    promise(dealer in line.values(), (dealer, line))
