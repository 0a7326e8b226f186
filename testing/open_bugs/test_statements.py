"""Statements and exports."""

import csv

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("U19")
def test_an_export_shows_a_customers_debt(site, trigger):
    ledger = Dev(site)
    customer = ledger.open(0 if trigger else 1000)
    ledger.fund(ledger.teller.open("float:USD"), 100_000)
    if trigger:
        ledger.teller.update(customer, limit="50000").ok()
    ledger.teller.post("transfers", terms(customer, 1, 300)).ok()
    rows = csv.DictReader(ledger.ask("export", "--all").splitlines())
    row = next(it for it in rows if it["account"] == customer)
    promise(str(ledger.teller.balance(customer)) in row.values(), row)
