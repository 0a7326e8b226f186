"""A payee's key, once the key window has passed since its first use."""

from testing.losses.test_payouts import EVICTING
from testing.open_bugs.caller import Caller, terms
from testing.open_bugs.clocks import skip_to
from testing.open_bugs.deployed import Deployed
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


def test_a_shared_key_captures_while_the_store_is_down(site: Site) -> None:
    ledger = Deployed(site, settings=EVICTING).init().boot()
    teller = ledger.custodian()
    shop = teller.open("shop")

    def settle(name: str) -> None:
        payer = teller.open(name)
        ledger.pay(0, int(payer), 100)
        hold = teller.post("holds", terms(payer, shop, 100)).ok()["id"]
        teller.post(f"holds/{hold}/capture", {"by": shop}, "settle").ok()

    for name in ("ann", "bob", "cat"):
        settle(name)
    height = max(int(ledger.status_of(it)["sealed"]) for it in members(0))

    def is_evicted() -> bool:
        ledger.pay(0, int(shop), 1)
        counters = (ledger.status_of(it)["counters"] for it in members(0))
        return all(it.get("blocks_evicted", 0) > height for it in counters)

    eventually("every member has evicted the notices", is_evicted)
    before = teller.balance(shop)
    ledger.take_store_down(site.root / "aside")
    settle("dan")
    assert teller.balance(shop) == before + 100
