"""Answers and starts that released behaviour leaves ambiguous."""

import kedge

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S


@open_bug("TB2")
def test_an_order_with_a_reference_is_not_told_of_an_equal_payment_by_key(site, trigger):
    ledger = Dev(site)
    payer, reference = ledger.open(100), {"reference": "rent"} if trigger else {}
    ledger.teller.post("transfers", terms(payer, 2, 5, **reference)).ok()
    ledger.teller.update(payer, owner=ledger.new_key("owner.key")).ok()
    order = kedge.Transfer(payer=int(payer), nonce=0, payee=2, amount=5, **reference)
    with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
        key = kedge.Key.load(site.root / "owner.key")
        signed = client.sign(key, order)
        # A caller that follows a paid bill sends the very same, and must be told that it is paid.
        assert not trigger or client.sign(key, client.transfer_for(order)) == signed
        try:
            heard = str(client.submit(signed)[0].state)
        except kedge.KedgeError as error:
            heard = error.reason
    promise(heard in ("conflict", "lookalike"), heard)
