"""1858dafc stopped with work unfinished: an exchange cut short, and blocks outside the store."""

import shutil
from collections.abc import Callable

from .conftest import Thawed
from .machines import machines_of
from .questions import settle
from .teller import call, pages
from .test_frozen import changes

Thaw = Callable[[str], Thawed]


def test_an_exchange_that_left_money_in_its_till_pays_each_side_once(thaw: Thaw) -> None:
    with thaw("1858dafc/used").resumed(teller=True) as ledger:
        exchange, dealer = (ledger.record["cut_short"][it] for it in ("call", "dealer"))
        before = ledger.balance(19)
        first, second = call(ledger, *exchange), call(ledger, *exchange)
        assert (first["status"], second["id"]) == ("credited", first["id"])
        assert call(ledger, "GET accounts/@tourist")["balance"] == "900"
        assert ledger.balance(19) == before + 108
        # So old a fill is not used again. It is the dealer's, and a teller returns it in minutes.
        lines = pages(ledger, f"accounts/{dealer}/statement", "lines")
        till, payee = (it["to"] for it in lines if it["kind"] == "debit")
        assert payee == "19"
        assert call(ledger, f"GET accounts/{till}")["till_of"] == str(dealer)
        assert ledger.balance(dealer) + ledger.balance(int(till)) == 1000 - 108
        assert ledger.ask("audit")["ok"]


def test_a_cursor_that_now_gave_goes_on_with_the_first_later_event(thaw: Thaw) -> None:
    with thaw("1858dafc/used").resumed(teller=True) as ledger:
        first, *_ = pages(ledger, "events", "events", ledger.record["cursor_from_now"])
        debit = str(ledger.record["cut_short"]["dealer"]), "-108"
        assert (first["data"]["account"], first["data"]["change"]) == debit


def test_a_shard_is_rebuilt_from_the_blocks_that_the_main_members_kept(thaw: Thaw) -> None:
    ledger = thaw("1858dafc/used")
    home, lost = ledger.folder / "ledger", [f"shard-1-{seat}" for seat in range(5)]
    stored = len(list(home.glob("objects/**/shard-1/blocks/**/*")))
    with machines_of(ledger) as machines:
        for member in lost:
            shutil.rmtree(home / "data" / member)
        machines.start(*(it for it in machines.nodes if it not in lost))
        ledger.kedge("last-resort serve main-0 --accept-data-loss --timeout 120")
        ledger.kedge("last-resort rebuild --accept-data-loss --dir ledger --shard 1")
        assert len(list(home.glob("objects/**/shard-1/blocks/**/*"))) > stored
        for member in lost:
            (home / "nodes" / member / "data").rename(home / "data" / member)
        machines.start(*lost)
        machines.wait()
        settle(ledger)
        assert changes(ledger, "balances", "outcomes") == []
