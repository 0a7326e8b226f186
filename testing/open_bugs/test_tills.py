"""Exchanges and overdrafts, whose money passes through tills."""

import json

from .caller import terms
from .deployed import Deployed
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import eventually


@open_bug("R12")
def test_an_overdraft_is_repaid_to_the_float_that_lent_it(site, trigger):
    ledger = Dev(site, "--no-teller")
    teller = ledger.custodian()
    lender, customer = teller.open("float:XXX"), teller.open("customer")
    ledger.pay(1, lender, 5000)
    teller.update(customer, limit="1000").ok()
    if trigger:
        ledger.ask("currency", "name", "USD", "--decimals", 2)
        eventually("the teller has the name", lambda: "USD" in str(teller.get("currencies")))
    other = teller.open("float:USD")
    teller.update(customer, limit="0").ok()
    eventually("it is repaid", lambda: teller.balance(lender) + teller.balance(other) == 5000)
    promise(teller.balance(lender) == 5000, f"float:USD got {teller.balance(other)}")


@open_bug("LD9")
def test_a_float_that_was_opened_with_no_currency_does_not_end_overdrafts(site, trigger):
    ledger = Deployed(site, has_store=False).init().boot()
    ledger.ask("currency", "add", "EUR", "--decimals", 2)
    teller = ledger.custodian()
    (site.root / "customers.csv").write_text("name,currency,balance,limit\nalice,EUR,0,50000\n")
    ledger.ask("import", "customers.csv", "--config", "teller")
    if trigger:
        assert not teller.call("POST", "accounts", {"name": "float:EUR"}).is_transient
    teller.call("POST", "accounts", {"name": "float:EUR", "currency": "EUR"})
    answer = teller.update("@alice", limit="0")
    promise(answer.code == 200, answer)


@open_bug("MO10")
def test_a_dealer_can_tell_which_exchange_a_debit_was_for(site, trigger):
    ledger = Dev(site)
    dollars, euros = ledger.open(1000), ledger.open(0, "EUR")
    sell = terms(ledger.open(100, "EUR"), euros, 100, currency="EUR")
    buy = terms(dollars, ledger.open(), 110, currency="USD", reference="deal-31")
    path, body = ("exchanges", {"sell": sell, "buy": buy}) if trigger else ("transfers", buy)
    made = ledger.teller.post(path, body | {"metadata": {"quote": "quote-77"}}).ok()

    dealer = ledger.token("read,events", dollars, euros)
    events = eventually(
        "the debit has its event",
        lambda: [it["data"] for it in dealer.events() if it["type"] == "transfer.debited"],
    )
    lines = eventually(
        "the debit has its line",
        lambda: [it for it in dealer.statement(dollars) if it["kind"] == "debit"],
    )
    shown = json.dumps([lines[0], events[0], dealer.get(f"transfers/{lines[0]['transfer']}")])
    promise(any(f'"{it}"' in shown for it in ("deal-31", "quote-77", made["id"])), shown)
