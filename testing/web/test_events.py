"""The stream of events, at the teller of `kedge dev` and on the command line.

Even accounts live on shard 0. testing/books reads the stream through faults and moves.
"""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from ledger import KEDGE, PATIENCE, eventually
from test_teller import Teller, legs, summary


def limited(ledger, teller, *words):
    command = [KEDGE, "teller", "token", "--config", ledger.folder / "teller", *words]
    return Teller(teller.url, subprocess.check_output(command, text=True).strip())


def page(teller, start, **parameters):
    return teller.call("GET", "/v1/events", params={"from": start, **parameters})


def read(teller, start, **parameters):
    events, more = [], True
    while more:
        found = page(teller, start, **parameters).json()
        events, start, more = events + found["events"], found["next"], found["more"]
    return events


def read_some(teller, start, count):
    return eventually(lambda: len(events := read(teller, start)) >= count and events)


def now(teller):
    """A cursor after everything that earlier tests did."""
    paid = teller.pay(90, 92, 1).json()
    assert (paid["status"], paid["is_final"]) == ("credited", True)
    return page(teller, "now").json()["next"]


def follow(teller, start, headers=None):
    return teller.call("GET", "/v1/events/stream", headers, params={"from": start}, stream=True)


def messages(response):
    """Each message's fields. A comment's name is empty."""
    assert response.headers["Content-Type"] == "text/event-stream"
    fields = {}
    for line in response.iter_lines():
        if line:
            name, _, value = line.decode().partition(": ")
            fields[name] = value
        else:
            yield fields
            fields = {}


def outline(events):
    return [(it["type"], it["data"]["account"], it["data"].get("change")) for it in events]


def test_pages_the_stream_and_the_command_give_the_same_events_with_the_callers_ids(ledger, teller):
    start, metadata = now(teller), {"note": 'a\n\ndata: "b"\r\u2028é'}
    stream = follow(teller, "now")
    paid = teller.pay(2, legs=legs((4, 10), (3, 20)), metadata=metadata).json()
    read_some(teller, start, 4)
    declined = teller.pay(2, 4, 10**12).json()
    returned = teller.pay(2, 5001, 7).json()
    events = read_some(teller, start, 7)
    assert outline(events) == [
        ("transfer.debited", "2", "-10"),
        ("transfer.credited", "4", "10"),
        ("transfer.debited", "2", "-20"),
        ("transfer.credited", "3", "20"),
        ("transfer.declined", "2", None),
        ("transfer.debited", "2", "-7"),
        ("transfer.returned", "2", "7"),
    ]
    ids = 4 * [paid["id"]] + [declined["id"]] + 2 * [returned["id"]]
    assert [it["data"]["transfer"] for it in events] == ids
    credit = events[3]["data"]
    assert (credit["metadata"], credit["leg"], credit["currency"]) == (metadata, 1, "USD")
    assert events[4]["data"]["reason"] == declined["reason"]

    assert read(teller, start, limit=1) == events
    assert read(teller, "beginning", limit=10_000)[-7:] == events
    # A new process finds the credit's metadata though it starts after the debit.
    printed = ledger.kedge("events", "--from", events[2]["id"])
    assert [json.loads(line) for line in printed.split("\n")] == events[3:]
    with stream:
        sent = (it for it in messages(stream) if "data" in it)
        for event, message in zip(events, sent, strict=False):
            assert (message["id"], json.loads(message["data"])) == (event["id"], event)
    with follow(teller, "now", {"Last-Event-ID": events[0]["id"]}) as again:
        assert next(it for it in messages(again) if "data" in it)["id"] == events[1]["id"]


def test_a_time_and_ranges_of_buckets_select_events(teller):
    start, time = now(teller), datetime.now(UTC).isoformat()
    teller.pay(6, 7, 1)
    events = read_some(teller, start, 2)
    assert read(teller, time) == events
    assert [read(teller, start, buckets=it) for it in ("0-6", "7-4095")] == [events[:1], events[1:]]


def test_a_token_needs_the_action_and_sees_only_its_accounts_until_it_expires(ledger, teller):
    start = now(teller)
    teller.pay(8, legs=legs((9, 1), (10, 2), (12, 3)))
    events = read_some(teller, start, 6)
    for path in ("/v1/events", "/v1/events/stream"):
        reader = limited(ledger, teller, "read,pay")
        assert summary(reader.call("GET", path)) == (403, "forbidden")
    own = [it for it in events if it["data"]["account"] in ("9", "10")]
    narrow = limited(ledger, teller, "events", "--accounts", "9-10")
    assert len(own) == 2
    assert read(narrow, start, buckets="0-4095") == own

    brief = limited(ledger, teller, "events", "--accounts", "10", "--expires-in", "9s")
    with follow(brief, start) as stream:
        sent = list(messages(stream))
    assert [json.loads(it["data"]) for it in sent if "data" in it] == own[:1]
    # The heartbeat's cursor is past the events that this token cannot see.
    assert sent[-1][""] == "heartbeat"
    assert read(teller, sent[-1]["id"]) == []


def test_a_start_that_would_skip_events_is_refused(teller):
    cursor = now(teller)
    mistyped = cursor[:30] + ("1" if cursor[30] == "0" else "0") + cursor[31:]
    for start in (cursor[:-1], mistyped, "", "12.3", "2999-01-01"):
        assert summary(page(teller, start)) == (400, "malformed")
        assert summary(follow(teller, start)) == (400, "malformed")
    for parameters in ({"limit": 0}, {"limit": 10_001}, {"buckets": "9-1"}, {"after": cursor}):
        assert summary(page(teller, cursor, **parameters)) == (400, "malformed")
    foreign = "ev1_0707070707070707000000000102000300000000000400000005016999"
    assert summary(page(teller, foreign)) == (409, "restored_ledger")


def test_readers_past_a_tokens_share_are_refused_while_others_read_and_pay(ledger, teller):
    command = [KEDGE, "teller", "token", "events", "--config", ledger.folder / "teller"]
    streams, shares = [], []
    while not shares or shares[-1]:
        greedy = Teller(teller.url, subprocess.check_output(command, text=True).strip())
        before = len(streams)
        while (stream := follow(greedy, "now")).ok:
            streams.append(stream)
            assert len(streams) <= 256
        assert summary(stream) == (429, "overloaded")
        shares.append(len(streams) - before)
    assert (shares[0] <= 128, shares[1] > 60, len(streams) > 250) == (True, True, True)
    assert teller.pay(14, 15, 1).json()["status"] == "credited"
    for stream in streams:
        stream.close()
    eventually(lambda: page(teller, "now").ok)


def test_a_stopped_shard_holds_up_only_the_readers_that_need_its_blocks(ledger, teller):
    before = now(teller)
    teller.pay(17, 19, 1)
    after = now(teller)
    with ledger.paused("shard-1-0", "shard-1-1", "shard-1-2"):
        later = now(teller)
        assert len(ledger.kedge("events", "--from", after).split("\n")) == 2
        with pytest.raises(subprocess.CalledProcessError) as failure:
            ledger.kedge("events", "--from", before, "--timeout", 1)
        assert failure.value.stdout == ""
    assert len(read(teller, before)) == 6
    assert read(teller, later) == []


EVENT_SOURCE = {"Accept": "text/event-stream"}


def test_an_event_source_from_now_gets_its_cursor_in_a_message_with_data(teller):
    start = now(teller)
    with follow(teller, "now", EVENT_SOURCE) as stream:
        assert teller.pay(90, 92, 1).ok
        first = next(it for it in messages(stream) if "data" in it)
    assert first.get("event") == "start"
    assert read(teller, first["id"]) == read(teller, start)


def test_without_the_main_shard_a_reader_with_a_cursor_waits_and_one_from_now_fails(ledger, teller):
    start = now(teller)
    command = [KEDGE, "events", "--from", "now", "--follow", "--timeout", "1"]
    command += ["--cluster", ledger.folder / "cluster.toml"]
    with ledger.paused(*(f"main-{seat}" for seat in range(5))), ThreadPoolExecutor() as pool:
        fresh = pool.submit(follow, teller, "now", EVENT_SOURCE)
        resumed = pool.submit(follow, teller, "now", EVENT_SOURCE | {"Last-Event-ID": start})
        assert subprocess.run(command, check=False, timeout=PATIENCE).returncode == 1
        assert fresh.result().status_code == 503
        assert [set(it) for it in messages(resumed.result())] == [{"", "retry"}]


def test_the_command_names_its_cursor_for_now_and_prints_all_that_follows(ledger, teller):
    assert teller.call("POST", "/v1/accounts", json={"name": "till-7"}).ok
    command = [KEDGE, "events", "--from", "now", "--follow", "--account", "@till-7"]
    command += ["--cluster", ledger.folder / "cluster.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            assert b"--from ev1_" in process.stderr.readline()
            paid = teller.pay(90, "@till-7", 1).json()["id"]
            event = json.loads(process.stdout.readline())
        finally:
            process.kill()
    assert (event["type"], event["data"]["transfer"]) == ("transfer.credited", paid)


def test_a_token_for_a_name_gets_only_that_accounts_events(ledger, teller):
    bank = teller.call("POST", "/v1/accounts", json={"name": "bank-1"}).json()["id"]
    narrow, start = limited(ledger, teller, "events", "--accounts", "@bank-1,3"), now(teller)
    assert teller.pay(90, bank, 1).ok
    assert outline(read_some(narrow, start, 1)) == [("transfer.credited", bank, "1")]
    with pytest.raises(subprocess.CalledProcessError):
        limited(ledger, teller, "events", "--accounts", "@nobody")


def test_cursors_that_released_tellers_gave_for_now_miss_nothing_since(teller):
    time = datetime.now(UTC).isoformat().replace("+00:00", "Z")
    paid = teller.pay(90, 92, 1).json()["id"]
    for cursor in (f"now@{time}", f"teller_{time}_81_5_7_0"):
        assert paid in [it["data"].get("transfer") for it in read(teller, cursor)]


def test_metadata_that_is_too_deep_for_other_parsers_is_shown_as_text(teller):
    start, text = now(teller), "[" * 100 + "]" * 100
    assert teller.pay(90, 92, 1, metadata=json.loads(text)).ok
    assert [it["data"]["metadata"] for it in read_some(teller, start, 2)] == [text] * 2
