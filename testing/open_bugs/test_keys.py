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


def captured_by_its_payee(teller, key):
    """Account 3 captures a hold of account 2. Gives the hold's id."""
    hold = teller.post("holds", terms(2, 3, 100)).ok()["id"]
    assert teller.post(f"holds/{hold}/capture", {"by": "3"}, key).ok()["status"] == "credited"
    return hold


@open_bug("YE1")
def test_a_payees_paid_key_is_not_called_cancelled_under_the_payer_and_the_hold(site, trigger):
    teller = Dev(site).teller
    hold = captured_by_its_payee(teller, "order-7")
    about = {"account": "2", "key": "order-7"} | ({"hold": hold} if trigger else {})
    answer = teller.post("keys/cancel", about)
    assert not answer.is_transient, answer
    promise(answer.get("status") != "cancelled", answer)


@open_bug("YE2")
def test_a_refund_that_was_never_sent_is_not_called_credited(site, trigger):
    """The shop uses its order's number for the capture, and would use it for the refund too."""
    teller = Dev(site).teller
    captured_by_its_payee(teller, "order-7" if trigger else "another")
    answer = teller.post("keys/cancel", {"account": "3", "key": "order-7"})
    assert not answer.is_transient, answer
    promise(answer.get("status") != "credited", answer)
