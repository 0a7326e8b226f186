"""The used ledger of 4a168be5 rolls to this build under load, and switches through crashes.

`$KEDGE_4A168BE5` names the released program. Without it, this build runs the old folders at their
own level from the start.
"""

import os
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path
from threading import Event

import requests

from .conftest import Thawed
from .entries import LONG_BATCH
from .ledger import TIMEOUT_S, Json, Ledger, eventually
from .machines import Machines, unswitched
from .questions import settle
from .teller import call, pages
from .used import terms

# These sleep through the switch.
LATE = ["main-4", "shard-0-3", "shard-1-4"]
WITHOUT_LATE = " ".join(f"--without {it}" for it in LATE)
NAMES = ["alice-eur", "dealer-eur", "dealer", "alice", "alice~savings", "shop", "bob", "float:USD"]
ACCOUNTS = ["7", "23", *(f"@{it}" for it in NAMES)]
# The versions of a data folder at levels 5 and 6.
OLD_FOLDER, NEW_FOLDER = 10, 11


class Market:
    """Each kind of trade has a caller of its own, and each round leaves every balance as it was."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger, self.is_over = ledger, Event()
        self.sent: list[tuple[tuple[str, Json, str], list[str]]] = []
        self.rounds: Counter[str] = Counter()
        self.trades = [self.exchange, self.sale, self.entry, self.hold, self.overdraft, self.batch]

    def write(self, line: str, body: Json, key: str, status: str = "credited") -> str:
        def attempt() -> list[Json] | None:
            with suppress(requests.RequestException):
                answers = outcomes(call(self.ledger, line, body, key))
                return None if any(it.get("http_status", 0) >= 429 for it in answers) else answers
            return None

        answers = eventually(f"{key or line} is answered", attempt)
        assert {it.get("status", "") for it in answers} == {status}, (key, answers)
        self.sent.append(((line, body, key), [it["id"] for it in answers]))
        return str(answers[0]["id"])

    def go_on(self, trade: Callable[[str], None]) -> None:
        for number in count():
            if self.is_over.is_set():
                return
            trade(f"{trade.__name__}-{number}")
            self.rounds[trade.__name__] += 1

    def exchange(self, key: str) -> None:
        sell, buy = terms("@alice-eur", "@dealer-eur", 2, "EUR"), terms("@dealer", "@alice", 3)
        self.write("POST exchanges", {"sell": sell, "buy": buy}, f"{key}-there")
        sell, buy = terms("@alice", "@dealer", 3), terms("@dealer-eur", "@alice-eur", 2, "EUR")
        self.write("POST exchanges", {"sell": sell, "buy": buy}, f"{key}-back")

    def sale(self, key: str) -> None:
        sale = self.write("POST transfers", terms("@alice", "@shop", 2), key)
        for part in "ab":
            self.write(f"POST transfers/{sale}/refunds", {"amount": "1"}, f"{key}-{part}")

    def entry(self, key: str) -> None:
        savings = {"from": "@alice~savings", "to": "@shop", "up_to": "4"}
        steps = [terms("@alice", "@alice~savings", 4), savings, terms("@alice", "@shop", 9)]
        steps[2] |= {"less": [1]}
        self.write("POST entries", {"steps": steps}, key)
        self.write("POST transfers", terms("@shop", "@alice", 9), f"{key}-back")

    def hold(self, key: str) -> None:
        hold = self.write("POST holds", terms("@alice", "@shop", 5), key, "held")
        self.write(f"POST holds/{hold}/adjust", {"amount": "8"}, f"{key}-more", "held")
        self.write(f"POST holds/{hold}/capture", {"amount": "3", "keep": True}, f"{key}-first")
        self.write(f"POST holds/{hold}/capture", {"amount": "4"}, f"{key}-last")
        self.write("POST transfers", terms("@shop", "@alice", 7), f"{key}-back")

    def overdraft(self, key: str) -> None:
        for limit in ("5100", "5000"):
            self.write("PATCH accounts/@bob", {"limit": limit}, f"{key}-{limit}", "")

    def batch(self, key: str) -> None:
        """It is long enough to be signed by its hash after the switch."""
        there_and_back = [terms("7", "23", 1), terms("23", "7", 1)] * (LONG_BATCH // 2)
        transfers = [it | {"key": f"{key}-{nth}"} for nth, it in enumerate(there_and_back)]
        self.write("POST transfers/batch", {"transfers": transfers}, "")
        self.is_over.wait(1)


def outcomes(answer: Json) -> list[Json]:
    return list(answer.get("transfers", [answer]))


def switch_through_crashes(machines: Machines) -> None:
    """The command and a member of each committee crash as soon as a main member is raised."""
    ledger, deadline = machines.ledger, time.monotonic() + TIMEOUT_S

    def raised() -> list[int]:
        return [it for it in range(3) if machines.folder_version(f"main-{it}") == NEW_FOLDER]

    with ledger.start(f"upgrade {WITHOUT_LATE}") as upgrade:
        while not (seats := raised()):
            assert time.monotonic() < deadline, "the switch did not begin"
        upgrade.kill()
        victims = [f"{committee}-{seats[0]}" for committee in ("main", "shard-0", "shard-1")]
        machines.kill(*victims)
    machines.start(*victims)
    ledger.kedge(f"wait {' '.join(victims)} --timeout {TIMEOUT_S}")
    assert ledger.ask(f"upgrade {WITHOUT_LATE}")["level"] == 6


def test_a_used_ledger_rolls_and_switches_while_every_kind_of_trade_goes_on(
    thaw: Callable[[str], Thawed],
) -> None:
    ledger = thaw("4a168be5/used")
    new, market = ledger.binary, Market(ledger)
    old = ledger.binary = Path(os.environ.get("KEDGE_4A168BE5", new))

    def balances() -> list[Json]:
        settle(ledger)
        accounts = [call(ledger, f"GET accounts/{it}") for it in ACCOUNTS]
        return [(it["balance"], it["held"], it["limit"]) for it in accounts]

    def until(goal: Callable[[], bool]) -> None:
        def is_reached() -> bool:
            assert not any(it.done() and it.result() for it in callers)
            return goal()

        eventually("more calls are answered", is_reached)

    def some_calls() -> None:
        goal = len(market.sent) + len(callers)
        until(lambda: len(market.sent) >= goal)

    def a_whole_round_of_each_trade() -> None:
        goal = {it.__name__: market.rounds[it.__name__] + 2 for it in market.trades}
        until(lambda: market.rounds >= Counter(goal))

    def restart_the_teller() -> None:
        machines.stop("teller")
        machines.start_teller()

    def replay() -> None:
        """Whichever build runs must find what the other has stored."""
        sent = list(market.sent)
        with ThreadPoolExecutor(4) as senders:
            again = list(senders.map(lambda it: outcomes(call(ledger, *it[0])), sent))
        assert [[it["id"] for it in found] for found in again] == [ids for _, ids in sent]
        assert all(it["replayed"] for found in again for it in found)
        events = [it["data"] for it in pages(ledger, "events", "events", start)]
        refunds = {ids[0] for (line, _, _), ids in sent if line.endswith("refunds")}
        assert {it["transfer"] for it in events if "refund_of" in it} >= refunds
        print(f"{ledger.binary.name}: {len(sent)} calls replay, after {dict(market.rounds)}")

    with unswitched(ledger) as machines, ThreadPoolExecutor(len(market.trades)) as pool:
        before, start = balances(), call(ledger, "GET events?from=now")["next"]
        callers = [pool.submit(market.go_on, it) for it in market.trades]
        try:
            for ledger.binary in [new] if old == new else [new, old, new]:
                for node in machines.nodes:
                    some_calls()
                    machines.restart(node)
                if old != new:
                    a_whole_round_of_each_trade()
                    restart_the_teller()
                    a_whole_round_of_each_trade()
                    replay()
            assert "at level 5, ready for level 6" in ledger.kedge("status", exit_code={0, 1})
            assert {machines.folder_version(it) for it in machines.nodes} == {OLD_FOLDER}

            machines.stop(*LATE)
            switch_through_crashes(machines)
            assert {machines.folder_version(it) for it in LATE} == {OLD_FOLDER}
            machines.start(*LATE)
            machines.wait()
            assert {machines.folder_version(it) for it in machines.nodes} == {NEW_FOLDER}
            a_whole_round_of_each_trade()
        finally:
            market.is_over.set()
        assert not any(it.result() for it in callers)

        eventually("every balance is as it was", lambda: balances() == before)
        replay()
        assert balances() == before
        assert ledger.ask("audit")["ok"]
