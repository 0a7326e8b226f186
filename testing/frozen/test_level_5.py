"""What the ledger of 4a168be5 keeps to before its switch, and what it gains by it."""

import shutil
from collections.abc import Callable
from datetime import UTC, datetime

import pytest

from .conftest import Thawed
from .entries import LONG_BATCH, SUB_ACCOUNTS
from .ledger import Json, eventually
from .machines import unswitched
from .stories import HEALED
from .teller import call
from .test_frozen import changes
from .used import terms

Thaw = Callable[[str], Thawed]

OF_LEVEL_6: list[tuple[str, Json]] = [
    ("PATCH accounts/@shop", {"remote_debits": True}),
    ("PATCH accounts/@shop", {"min": "0"}),
    ("PATCH accounts/@shop", {"max": "900000"}),
    ("POST entries", {"steps": [terms("@alice", "11", 1), {"update": "@alice", "max": "900000"}]}),
    ("POST entries", {"steps": [terms("@alice", "11", 1), terms("@shop", "12", 2)]}),
    ("GET accounts?parent=@alice", None),
]


def test_what_the_release_cannot_read_waits_for_the_switch(thaw: Thaw) -> None:
    ledger = thaw("4a168be5/used")
    sell, buy = terms("@alice-eur", "@dealer-eur", 10, "EUR"), terms("@dealer", "@alice", 11)

    def dealer_opts_in(key: str) -> bool:
        made = call(ledger, "POST exchanges", {"sell": sell, "buy": buy}, key)
        assert made["status"] == "credited"
        return bool(call(ledger, "GET accounts/@dealer").get("remote_debits"))

    def token_version() -> str:
        return ledger.kedge("token read --expires-in never").removeprefix("kedge_")[:2]

    with unswitched(ledger) as machines:
        assert changes(ledger, "teller") == []
        for nth, (line, body) in enumerate(OF_LEVEL_6):
            refusal = call(ledger, line, body, f"new-{nth}")
            assert "needs level 6" in refusal.get("detail", ""), (line, body, refusal)
        assert "run `kedge upgrade` first" in ledger.refusal("allow-debts")
        assert not dealer_opts_in("through-a-till")
        assert token_version() == "01"
        assert {machines.folder_version(it) for it in machines.nodes} == {10}

        assert ledger.ask("upgrade")["level_before"] == 5
        eventually("the teller knows", lambda: "detail" not in call(ledger, *OF_LEVEL_6[-1]))
        for nth, (line, body) in enumerate(OF_LEVEL_6):
            answer = call(ledger, line, body, f"new-{nth}")
            # This teller's lanes may not lend.
            assert answer.get("reason") == ("no_credit" if body == {"min": "0"} else None), answer
        listed = [f"@alice~{it['name']}" for it in answer["accounts"]]
        assert listed == SUB_ACCOUNTS[:2]
        assert dealer_opts_in("as-an-entry")
        assert token_version() == "03"
        ledger.kedge("allow-debts")
        assert [it["seat"] for it in ledger.ask("status")["spares"]] == [HEALED]

        hold = ledger.record["changed_hold"]
        if datetime.now(UTC) < datetime.fromisoformat(hold["expires_at"]):
            capture = call(ledger, f"POST holds/{hold['id']}/capture", {}, "the-rest")
            assert capture["legs"][0]["amount"] == hold["amount"]
        assert ledger.ask("audit")["ok"]


class Overdrawn(Exception):
    """A closed account has paid with lent money."""


@pytest.mark.xfail(reason="OU11", raises=Overdrawn, strict=True)
def test_an_account_that_was_closed_before_the_switch_draws_no_overdraft(thaw: Thaw) -> None:
    ledger = thaw("4a168be5/used")
    with unswitched(ledger):
        account = call(ledger, "POST accounts", {"name": "leaver"}, "leaver")["id"]
        lent = call(ledger, f"PATCH accounts/{account}", {"limit": "9", "lender": "@alice"}, "loan")
        assert lent["limit"] == "9"
        assert call(ledger, f"PATCH accounts/{account}", {"closed": True}, "closing")["closed"]
        ledger.ask("upgrade")
        if call(ledger, "POST transfers", terms(account, "11", 9), "late")["status"] == "credited":
            raise Overdrawn


def test_a_shard_is_rebuilt_from_the_objects_of_the_release(thaw: Thaw) -> None:
    """They have a long batch that is signed whole, as no later build signs one."""
    ledger = thaw("4a168be5/used")
    members = [f"shard-1-{seat}" for seat in range(5)]
    with unswitched(ledger) as machines:
        before = ledger.balance(23)
        ledger.ask("upgrade")
        machines.kill(*members)
        for member in members:
            shutil.rmtree(machines.home / "data" / member)
        ledger.kedge("last-resort rebuild --accept-data-loss --dir ledger --shard 1")
        for member in members:
            (machines.home / "nodes" / member / "data").rename(machines.home / "data" / member)
        machines.start(*members)
        machines.wait()
        for key in (f"stored-{LONG_BATCH - 2}", f"logged-{LONG_BATCH - 2}"):
            assert call(ledger, "POST transfers", terms("7", "23", 1), key)["replayed"]
        assert ledger.balance(23) == before
        assert ledger.ask("audit")["ok"]
