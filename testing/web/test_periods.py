"""Closed periods, on a shard whose members are restarted with wrong clocks."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from ledger import KEDGE, ROOT, Ledger, eventually
from requests import Response

FLAGS = ["--shards", "1", "--no-teller"]
SetClocks = Callable[[int], None]


@pytest.fixture
def set_clocks(ledger: Ledger, tmp_path: Path) -> Iterator[SetClocks]:
    """Restarts three members, one at a time, with their clocks so many seconds off."""
    library = tmp_path / "clock.so"
    source = ROOT / "testing/web/wrong_clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    started: dict[str, subprocess.Popen[bytes]] = {}

    def restart(offset_s: int) -> None:
        wrong = os.environ | {"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(offset_s)}
        for name in ("shard-0-0", "shard-0-1", "shard-0-2"):
            if name in started:
                started[name].kill()
                started[name].wait()
            else:
                ledger.kill(name)
            started[name] = subprocess.Popen(ledger.nodes[name]["argv"], env=wrong)

    yield restart
    for process in started.values():
        process.kill()
        process.wait()


def ask(ledger: Ledger, line: str) -> Any:
    return json.loads(ledger.kedge(*line.split(), "--json", "--timeout", 100))


def instant(time_us: int) -> datetime:
    return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=time_us)


def has_alarm(ledger: Ledger) -> bool:
    return "time of statements" in json.dumps(ledger.status())


def test_balances_at_a_time_say_up_to_when_they_have_every_record(ledger: Ledger) -> None:
    payer = ledger.open(0, funds=100)
    for nonce in range(10):
        assert payer.pay(nonce, 4, 1)["state"] == "credited"
    lines = ledger.get("/v1/accounts/4/statement").json()["lines"]
    times = [it["record"]["time_us"] for it in lines]

    def balances_before(end_us: int) -> Any:
        end = instant(end_us)
        answer = ledger.post("/v1/balances", {"accounts": [4], "before": end.isoformat()}).json()
        return "whole_before_us" in answer and answer

    for end_us in (it + 1 for it in times):
        answer = eventually(partial(balances_before, end_us))
        paid = int(answer["standings"][0]["balance"]) - int(lines[0]["balance"]) + 1
        assert answer["whole_before_us"] == min([end_us, *times[paid:]])
        by_command = ask(ledger, f"balance 4 --before {instant(end_us).isoformat()}")
        whole_ms = answer["whole_before_us"] // 1000
        assert datetime.fromisoformat(by_command["whole_before"]) == instant(whole_ms * 1000)


def test_a_closed_period_outlasts_slow_and_fast_clocks_and_the_operator_ends_a_fast_spell(
    ledger: Ledger, set_clocks: SetClocks
) -> None:
    def pay() -> datetime:
        ask(ledger, "pay 1 2 5 --wait final")
        newest = ask(ledger, "statement 1 --newest-first --limit 1")["lines"][0]
        return datetime.fromisoformat(newest["time"])

    def period() -> tuple[list[str], Any]:
        lines = ask(ledger, f"statement 1 --before {end.isoformat()}")["lines"]
        balances = ask(ledger, f"balance 1 --before {end.isoformat()}")["accounts"]
        return [it["place"] for it in lines], balances

    def is_closed(time: datetime) -> Any:
        page = ledger.get("/v1/accounts/1/statement", params={"before": time.isoformat()})
        return page.json().get("is_closed")

    def csv(time: datetime) -> Response:
        response: Response = ledger.get(
            "/v1/accounts/1/statement.csv", params={"before": time.isoformat()}
        )
        return response

    def statement(time: datetime, *flags: str) -> subprocess.CompletedProcess[str]:
        command = [KEDGE, "statement", "1", "--before", time.isoformat(), *flags]
        cluster = ["--cluster", str(ledger.folder / "cluster.toml")]
        return subprocess.run(command + cluster, capture_output=True, text=True, check=False)

    pay()
    end = datetime.now(UTC)
    eventually(lambda: is_closed(end))
    closed = period()
    assert len(closed[0]) == 1
    tomorrow = end + timedelta(days=1)
    for time, name in [(end, "statement-1.csv"), (tomorrow, "statement-1-so-far.csv")]:
        assert name in eventually(partial(csv, time)).headers["Content-Disposition"]
    assert "not closed" in statement(tomorrow, "--csv", "--timeout=100").stderr
    eventually(lambda: ask(ledger, f"statement 1 --before {end.isoformat()}")["is_closed"])

    set_clocks(-3600)
    eventually(lambda: has_alarm(ledger))
    pay()
    now = datetime.now(UTC)
    assert is_closed(now) is False
    assert ask(ledger, f"statement 1 --before {now.isoformat()}")["is_closed"] is False
    assert "not closed" in statement(now, "--timeout=100").stdout
    refused = statement(now, "--csv", "--timeout=2")
    assert refused.returncode and not refused.stdout
    assert "retry_after_ms" in csv(now).json()
    accept = [KEDGE, "accept-clocks", "0", "--cluster", ledger.folder / "cluster.toml"]
    refusal = subprocess.run(accept, capture_output=True, text=True, check=False)
    assert "set the wrong ones first" in refusal.stderr

    set_clocks(3600)
    eventually(lambda: (pay() - datetime.now(UTC)).total_seconds() > 1800)
    set_clocks(0)
    eventually(lambda: has_alarm(ledger))
    assert pay() > datetime.now(UTC) and period() == closed
    ask(ledger, "accept-clocks 0")
    assert end < pay() < datetime.now(UTC) and period() == closed
    assert not has_alarm(ledger)
