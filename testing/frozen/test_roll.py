"""The used ledger of 1858dafc rolls to this build under load, and switches through crashes.

`$KEDGE_1858DAFC` names the released program. Without it, this build runs the old folders at their
own level from the start.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import requests

from .ledger import TIMEOUT_S, eventually
from .machines import unswitched
from .questions import settle
from .teller import call, pages
from .used import terms

CALLERS = 4
# These sleep through the switch.
LATE = ["main-4", "shard-0-4", "shard-1-4"]
WITHOUT_LATE = " ".join(f"--without {it}" for it in LATE)
NAMES = ["alice-eur", "dealer-eur", "dealer", "alice", "shop"]


class Market:
    """Each round exchanges money there and back, and pays and refunds, so no balance changes."""

    def __init__(self, ledger):
        self.ledger, self.is_over, self.sent = ledger, Event(), []

    def write(self, line, body, key):
        def attempt():
            with suppress(requests.RequestException):
                return call(self.ledger, line, body, key)

        answer = eventually(f"{key} is answered", attempt)
        assert answer["status"] == "credited", (key, answer)
        self.sent.append(((line, body, key), answer["id"]))
        return answer["id"]

    def trade(self, caller):
        number = 0
        while not self.is_over.is_set():
            number += 1
            key = f"roll-{caller}-{number}"
            sell, buy = terms("@alice-eur", "@dealer-eur", 2, "EUR"), terms("@dealer", "@alice", 3)
            self.write("POST exchanges", {"sell": sell, "buy": buy}, f"{key}-there")
            sell, buy = terms("@alice", "@dealer", 3), terms("@dealer-eur", "@alice-eur", 2, "EUR")
            self.write("POST exchanges", {"sell": sell, "buy": buy}, f"{key}-back")
            sale = self.write("POST transfers", terms("@alice", "@shop", 2), key)
            for part in "ab":
                self.write(f"POST transfers/{sale}/refunds", {"amount": "1"}, f"{key}-{part}")


def switch_through_crashes(machines):
    """The command and a member of each committee crash as soon as a main member is raised."""
    ledger, deadline = machines.ledger, time.monotonic() + TIMEOUT_S
    with ledger.start(f"upgrade {WITHOUT_LATE}") as upgrade:
        while not (raised := [it for it in range(4) if machines.folder_version(f"main-{it}") > 9]):
            assert time.monotonic() < deadline, "the switch did not begin"
        upgrade.kill()
        victims = [f"{committee}-{raised[0]}" for committee in ("main", "shard-0", "shard-1")]
        machines.kill(*victims)
    machines.start(*victims)
    ledger.kedge(f"wait {' '.join(victims)} --timeout {TIMEOUT_S}")
    # The command has nearly always died between the level and the policy, or just before both.
    has_policy = "key window" in ledger.kedge("policy", exit_code={0, 1})
    has_alarm = "run `kedge upgrade` again" in ledger.kedge("status", exit_code={0, 1})
    rerun = ledger.ask(f"upgrade {WITHOUT_LATE}")
    assert rerun["level"] == 6
    assert has_policy or has_alarm or rerun["level_before"] == 4


def test_a_used_ledger_rolls_and_switches_while_exchanges_and_refunds_go_on(thaw):
    ledger = thaw("1858dafc/used")
    new, market = ledger.binary, Market(ledger)
    old = ledger.binary = Path(os.environ.get("KEDGE_1858DAFC", new))

    def balances():
        settle(ledger)
        return [call(ledger, f"GET accounts/@{name}")["balance"] for name in NAMES]

    def go_on():
        goal = len(market.sent) + 2 * CALLERS

        def has_gone_on():
            assert not any(it.done() and it.result() for it in callers)
            return len(market.sent) >= goal

        eventually("more calls are answered", has_gone_on)

    with unswitched(ledger) as machines, ThreadPoolExecutor(CALLERS) as pool:
        before, start = balances(), call(ledger, "GET events?from=now")["next"]
        callers = [pool.submit(market.trade, it) for it in range(CALLERS)]
        try:
            go_on()
            for ledger.binary in [new] if old == new else [new, old, new]:
                for node in machines.nodes:
                    machines.restart(node)
                    go_on()
            machines.stop("teller")
            machines.start_teller()
            assert "at level 4, ready for level 6" in ledger.kedge("status", exit_code={0, 1})
            assert {machines.folder_version(it) for it in machines.nodes} == {9}

            machines.stop(*LATE)
            switch_through_crashes(machines)
            assert {machines.folder_version(it) for it in LATE} == {9}
            machines.start(*LATE)
            machines.wait()
            assert {machines.folder_version(it) for it in machines.nodes} == {11}
            for _ in range(5):
                go_on()
        finally:
            market.is_over.set()
        assert not any(it.result() for it in callers)

        eventually("every balance is as it was", lambda: balances() == before)
        again = pool.map(lambda it: call(ledger, *it[0]), market.sent)
        assert [(it["id"], it["replayed"]) for it in again] == [(it, True) for _, it in market.sent]
        events = [it["data"] for it in pages(ledger, "events", "events", start)]
        refunds = {id_ for (line, _, _), id_ in market.sent if line.endswith("refunds")}
        assert {it["transfer"] for it in events if "refund_of" in it} == refunds
        assert balances() == before
        assert ledger.ask("audit")["ok"]
