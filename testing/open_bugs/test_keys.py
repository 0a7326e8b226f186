"""Reading and cancelling idempotency keys."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("X6")
def test_a_paid_key_is_not_called_cancelled_behind_a_proxy_that_lowers_paths(site, trigger):
    teller = Dev(site).teller
    teller.post("transfers", terms(1, 2, 250), "INV-17").ok()
    as_sent, as_lowered = "INV-17", "inv-17"
    answer = teller.post(f"accounts/1/keys/{as_lowered if trigger else as_sent}/cancel", {})
    assert not answer.is_transient, answer
    promise(answer.get("status") != "cancelled", answer)
