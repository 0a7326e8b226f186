"""Reading and cancelling idempotency keys."""

from .caller import terms
from .clocks import skip_to
from .dev import Dev
from .ledger import members
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually, within

PRUNING = [
    "block.interval_ms=50",
    "block.key_window_hours=1",
    "disk.retention_blocks=4",
    "disk.upkeep_ms=50",
    "store.archive_segment_heights=4",
]


@open_bug("X6")
def test_a_paid_key_is_not_called_cancelled_behind_a_proxy_that_lowers_paths(site, trigger):
    teller = Dev(site).teller
    teller.post("transfers", terms(1, 2, 250), "INV-17").ok()
    as_sent, as_lowered = "INV-17", "inv-17"
    answer = teller.post(f"accounts/1/keys/{as_lowered if trigger else as_sent}/cancel", {})
    assert not answer.is_transient, answer
    promise(answer.get("status") != "cancelled", answer)


def captured_by_its_payee(teller, payer):
    hold = teller.post("holds", terms(payer, 3, 100)).ok()["id"]
    assert teller.post(f"holds/{hold}/capture", {"by": "3"}, "settle").ok()["status"] == "credited"
    return hold


def add_blocks(teller, count, prefix):
    for number in range(count):
        teller.post("transfers", terms(91, 92, 1, wait_for="final"), f"{prefix}-{number}").ok()


@open_bug("YE3")
def test_a_payees_paid_key_is_not_called_cancelled_a_window_after_its_first_use(site, trigger):
    ledger = Dev(site, settings=PRUNING)
    teller = ledger.teller
    for payer in (4, 5) if trigger else ():
        captured_by_its_payee(teller, payer)
    add_blocks(teller, 60, "early")
    skip_to(ledger, 55 * 60)
    hold = captured_by_its_payee(teller, 6)
    skip_to(ledger, 90 * 60)
    add_blocks(teller, 8, "late")
    # The window also counts blocks. With this interval, an hour is 32 of them.
    for name in members(0):
        ledger.arguments[name] += ["--set", "block.interval_ms=120000"]
    skip_to(ledger, 90 * 60)
    early = {"account": "91", "key": "early-0"}
    eventually("the first keys have lapsed", lambda: teller.post("keys/read", early).code != 200)
    about = {"account": "3", "key": "settle"}
    assert teller.post("keys/read", about | {"hold": hold}).ok()["status"] == "credited"

    def is_called_cancelled():
        """Each member prunes in its own time."""
        answer = teller.post("keys/cancel", about | {"wait_for": "acknowledged"})
        assert answer.code in (200, 409), answer
        return answer.get("status") == "cancelled"

    promise(not within(TIMEOUT_S * trigger, is_called_cancelled), "a paid capture is `cancelled`")
