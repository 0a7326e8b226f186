"""A teller or a relay whose clock is wrong goes by the ledger's."""

import os
import subprocess
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import pytest
from ledger import ROOT, eventually
from test_events import EVENT_SOURCE, follow, messages, page, read
from test_resends import MAIN, second_teller
from test_webhooks import configure, receiver

FLAGS = ["--custodial"]


@pytest.fixture(params=[-8 * 86400, 3600])
def environment(request, tmp_path):
    source, library = ROOT / "testing/web/wrong_clock.c", tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | {"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(request.param)}


@pytest.fixture
def wrong(environment, ledger, teller, tmp_path):
    with second_teller(ledger, teller.token, tmp_path / "log", environment) as running:
        yield running


def test_a_hold_lasts_as_long_as_was_asked_and_the_past_is_not_called_the_future(wrong):
    body = {"from": "2", "to": "4", "amount": "1", "expires_in_s": 600, "timeout_ms": 60_000}
    before = datetime.now(UTC) - timedelta(seconds=1)
    hold = wrong.call("POST", "/v1/holds", {"Idempotency-Key": wrong.url}, json=body).json()
    made = datetime.fromisoformat(hold["expires_at"]) - timedelta(seconds=600)
    assert before < made < before + timedelta(minutes=10)
    assert wrong.call("GET", "/v1/events", params={"from": before.isoformat()}).ok


def test_an_event_source_that_is_told_to_come_back_starts_at_the_ledgers_time(
    ledger, teller, wrong
):
    with ledger.paused(*MAIN):
        _, start = messages(follow(wrong, "now", EVENT_SOURCE))
    paid = teller.pay(6, 8, 1).json()["id"]
    assert [it["data"]["transfer"] for it in read(teller, start["id"])] == [paid] * 2


def test_counting_back_needs_no_shard_for_the_time_once_the_teller_has_had_it(
    ledger, teller, tmp_path
):
    with second_teller(ledger, teller.token, tmp_path / "log") as fresh:
        # A hold gives it the time before anyone reads events.
        body = {"from": "2", "to": "4", "amount": "1", "timeout_ms": 60_000}
        assert fresh.call("POST", "/v1/holds", {"Idempotency-Key": fresh.url}, json=body).ok

        def is_served():
            # A first read gets the roster, which needs a shard.
            page(fresh, "beginning", limit=1)
            with ledger.paused(*(it for it in ledger.nodes if it.startswith("shard-"))):
                # Whenever the last block becomes final, it is before this moment.
                return page(fresh, "now@2100-01-01").ok

        eventually(is_served)


def test_an_event_source_starts_at_the_ledgers_time_while_no_node_answers(ledger, teller, wrong):
    before = datetime.now(UTC)
    # A hold makes sure that the teller has once had the time.
    body = {"from": "2", "to": "4", "amount": "1", "timeout_ms": 60_000}
    assert wrong.call("POST", "/v1/holds", {"Idempotency-Key": wrong.url}, json=body).ok
    with ledger.paused(*ledger.nodes):
        _, start = messages(follow(wrong, "now", EVENT_SOURCE))
    began = datetime.fromisoformat(start["id"].removeprefix("now@"))
    assert abs(began - before) < timedelta(minutes=10)
    assert teller.pay(6, 8, 1).ok


def test_an_event_source_misses_nothing_at_a_teller_that_has_never_had_the_time(
    ledger, teller, environment, tmp_path
):
    with ExitStack() as stack:
        with ledger.paused(*ledger.nodes):
            starting = second_teller(ledger, teller.token, tmp_path / "log", environment)
            wrong = stack.enter_context(starting)
            _, start = messages(follow(wrong, "now", EVENT_SOURCE))
        paid = wrong.pay(6, 8, 1).json()["id"]
        for reader in (wrong, teller):
            assert paid in [it["data"].get("transfer") for it in read(reader, start["id"])]


@pytest.mark.parametrize("environment", [86400], indirect=True)
def test_an_event_source_that_must_go_on_waiting_has_its_cursor_renewed(
    ledger, teller, environment, tmp_path
):
    with ExitStack() as stack:
        with ledger.paused(*ledger.nodes):
            starting = second_teller(ledger, teller.token, tmp_path / "log", environment)
            wrong = stack.enter_context(starting)
            _, start = messages(follow(wrong, "now", EVENT_SOURCE))
            _, again = messages(follow(wrong, "now", EVENT_SOURCE | {"Last-Event-ID": start["id"]}))
        assert again["id"] != start["id"]
        paid = wrong.pay(6, 8, 1).json()["id"]
        for reader in (wrong, teller):
            assert paid in [it["data"].get("transfer") for it in read(reader, again["id"])]


def test_an_event_source_misses_nothing_when_its_tellers_clock_is_corrected(
    ledger, teller, environment, tmp_path
):
    environment["CLOCK_CORRECTED"] = str(tmp_path / "corrected")
    with ExitStack() as stack:
        with ledger.paused(*ledger.nodes):
            starting = second_teller(ledger, teller.token, tmp_path / "log", environment)
            wrong = stack.enter_context(starting)
            _, start = messages(follow(wrong, "now", EVENT_SOURCE))
        (tmp_path / "corrected").touch()
        paid = wrong.pay(6, 8, 1).json()["id"]
        assert paid in [it["data"].get("transfer") for it in read(wrong, start["id"])]


# A receiver refuses a message whose time is five minutes off.
@pytest.mark.parametrize("environment", [-60, 60], indirect=True)
@pytest.mark.parametrize("is_dated_alike", [True, False])
def test_a_relay_starts_at_the_ledgers_time_of_its_file(
    ledger, teller, environment, is_dated_alike, tmp_path
):
    with receiver() as shop:
        command = configure(tmp_path, ledger, shop={"url": shop.url})
        written = time.time() + is_dated_alike * int(environment["CLOCK_OFFSET_S"])
        os.utime(tmp_path / "webhooks.toml", (written, written))
        paid = teller.pay(6, 8, 1).json()["id"]
        with subprocess.Popen(command, env=environment) as process:
            try:
                eventually(lambda: any(it["data"].get("transfer") == paid for it in shop.accepted))
            finally:
                process.kill()
