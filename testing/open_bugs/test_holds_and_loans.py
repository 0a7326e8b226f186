"""Overdrafts."""

from .dev import Dev
from .verdict import open_bug, promise


@open_bug("R12")
def test_a_float_is_not_repaid_what_an_import_has_lent(site, trigger):
    ledger = Dev(site)
    lender = ledger.teller.open("float:USD")
    limit = 1000 if trigger else 0
    (site.root / "old.csv").write_text(f"name,currency,balance,limit\nalice,USD,5,{limit}\n")
    ledger.ask("import", "old.csv", "--config", ledger.folder / "teller")
    ledger.teller.update("@alice", limit="0").ok()
    promise(ledger.teller.balance(lender) == 0, "the float has what the issuer lent")
