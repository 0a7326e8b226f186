"""A payee's key, once the key window has passed since its first use."""

from testing.open_bugs.caller import Caller, terms
from testing.open_bugs.clocks import skip_to
from testing.open_bugs.dev import Dev
from testing.open_bugs.ledger import members
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually

PRUNING = [
    "block.interval_ms=50",
    "block.key_window_hours=1",
    "disk.retention_blocks=4",
    "disk.upkeep_ms=50",
    "store.archive_segment_heights=4",
]


def captured_by_its_payee(teller: Caller, payer: int) -> str:
    hold: str = teller.post("holds", terms(payer, 3, 100)).ok()["id"]
    assert teller.post(f"holds/{hold}/capture", {"by": "3"}, "settle").ok()["status"] == "credited"
    return hold


def add_blocks(teller: Caller, count: int, prefix: str) -> None:
    for number in range(count):
        teller.post("transfers", terms(91, 92, 1, wait_for="final"), f"{prefix}-{number}").ok()


def test_a_payees_paid_key_is_not_called_cancelled_a_window_after_its_first_use(site: Site) -> None:
    ledger = Dev(site, settings=PRUNING)
    teller = ledger.teller
    # The third renews a notice, which the late call must renew again.
    for payer in (4, 5, 7):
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
    answer = teller.post("keys/cancel", about | {"wait_for": "acknowledged"})
    assert (answer.code, answer.get("reason")) == (409, "key_reused"), answer
