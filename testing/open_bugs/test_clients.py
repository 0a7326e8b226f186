"""Payments by nonce, from the command and the Python client."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("K65")
def test_a_declined_payment_by_key_leaves_its_payers_nonce_to_a_wallet(site, trigger):
    # Unless a custodian owns it, a trial account is its own lane.
    ledger = Dev(site, *([] if trigger else ["--custodial"]))
    declined = ledger.teller.post("transfers", terms(1, 2, 10**18))
    assert declined.code == 402, declined
    paid = ledger.attempt("pay", 1, 3, 7, "--nonce", 0)
    assert paid.returncode in (0, 4), paid
    promise(paid.returncode == 0, paid.stderr)
