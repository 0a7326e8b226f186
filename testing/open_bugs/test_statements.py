"""Statements and their cursors."""

from .dev import Dev
from .verdict import open_bug, promise


@open_bug("U20")
def test_a_statement_refuses_another_accounts_cursor_that_has_no_mark(site, trigger):
    ledger = Dev(site)
    one, other = ledger.open(100), ledger.open(100)
    cursor = ledger.teller.get(f"accounts/{other}/statement").ok()["next"]
    if trigger:
        cursor = cursor.split("@")[0]
    answer = ledger.teller.get(f"accounts/{one}/statement?from={cursor}")
    promise(answer.code == 400, answer)
