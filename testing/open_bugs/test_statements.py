"""Statements and their cursors."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("U20")
def test_a_node_refuses_another_accounts_cursor_that_has_no_mark(site, trigger):
    ledger = Dev(site)
    for _ in range(2):
        ledger.pay(1, 2, 5)
    node = ledger.node()
    own, other = (node.get(f"accounts/{it}/statement?limit=1").ok()["next"] for it in (1, 2))
    # So the call that must be refused is also one that must be taken.
    assert own.split("@")[0] == other.split("@")[0]
    cursor = other.split("@")[0] if trigger else other
    answer = node.get(f"accounts/1/statement?from={cursor}")
    promise(answer.code == 400, answer)


@open_bug("U19")
def test_a_statements_line_shows_what_its_customer_owns(site, trigger):
    ledger = Dev(site)
    teller, customer = ledger.teller, ledger.open(0 if trigger else 500)
    if trigger:
        ledger.fund(teller.open("float:USD"), 1000)
        teller.update(customer, limit="500").ok()
    teller.post("transfers", terms(customer, 2, 3)).ok()
    line = teller.get(f"accounts/{customer}/statement").ok()["lines"][-1]
    promise(int(line.get("own_balance", line["balance"])) == teller.balance(customer), line)
