"""Statements and their cursors."""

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
