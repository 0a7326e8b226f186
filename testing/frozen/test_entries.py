"""What a released ledger makes of entries and changing holds, before its switch and after it."""

from collections.abc import Callable

from .conftest import Thawed
from .ledger import eventually
from .machines import unswitched
from .teller import call
from .used import terms


def test_a_hold_of_level_4_changes_after_the_switch_and_then_expires_with_no_teller(
    thaw: Callable[[str], Thawed],
) -> None:
    ledger = thaw("1858dafc/used")
    entry = {"steps": [{"from": "@alice", "to": "@alice~promo", "up_to": "5"}]}
    promo = {"parent": "@alice", "name": "promo"}

    def place(key: str, **fields: int) -> str:
        return call(ledger, "POST holds", terms("@alice", "@shop", 10) | fields, key)["id"]

    def on_hand() -> int:
        return int(ledger.ask("balance @alice")["accounts"][0]["balance"])

    def status(hold: str) -> str:
        return call(ledger, f"GET holds/{hold}")["status"]

    with unswitched(ledger) as machines:
        hold, brief, other = place("hold"), place("brief", expires_in_s=1), place("other")
        for path, body in [
            ("entries", entry),
            ("accounts", promo),
            (f"holds/{hold}/adjust", {"amount": "20"}),
            (f"holds/{hold}/capture", {"amount": "1", "keep": True}),
        ]:
            refusal = call(ledger, f"POST {path}", body, "early")
            assert (refusal["status"], "needs level 5" in refusal["detail"]) == (400, True)
        assert call(ledger, "GET accounts/@alice~promo")["reason"] == "no_such_account"
        assert (
            call(ledger, f"POST holds/{other}/capture", {"by": "@shop"}, "by")["status"]
            == "credited"
        )
        eventually("a teller releases a hold", lambda: status(brief) == "expired")

        ledger.ask("upgrade")
        assert call(ledger, "POST accounts", promo)["name"] == "promo"
        assert call(ledger, "POST entries", entry, "early")["status"] == "credited"
        funds = on_hand()
        adjusted = call(
            ledger, f"POST holds/{hold}/adjust", {"amount": "20", "expires_in_s": 2}, "more"
        )
        assert (adjusted["id"], adjusted["amount"]) == (hold, "20")
        machines.stop("teller")
        eventually("the ledger releases a hold", lambda: on_hand() == funds + 10)
        assert ledger.ask("audit")["ok"]
