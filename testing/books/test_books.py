"""hledger, which knows nothing of Kedge, checks the events of a run with faults against the balances."""

import csv
import itertools
import json
import random
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import unquote

import pytest
from ledger import KEDGE, Ledger, eventually
from run import Run

from journal import journal

DOLLARS = [str(it) for it in range(1, 13)]
#: What a journal would take for a posting, a directive, a date or a tag.
METADATA = [
    "x\n    accounts:1  5 USD\n    equity:genesis",
    {"note": "\r\ninclude absent.journal\n", "date": "date:2999-99-99, [2001-01-01]"},
    ["; é \u2028 \U0001f4b6 %0A", 2**63],
]
REFERENCES = ["a;b  = 5", "date:1/1", "(x) | y"]


def trade(run, seed, is_done):
    """Gives the answers that say how a transfer ended."""
    dice, answers = random.Random(seed), []
    while not is_done.is_set():
        payer, *payees = dice.sample([*DOLLARS], 3)
        legs = [
            {"to": to, "amount": str(dice.randrange(1, 900)), "reference": dice.choice(REFERENCES)}
            for to in payees[: dice.randint(1, 2)]
        ]
        odd = {0: {"to": str(5000 + dice.randrange(3))}, 1: {"amount": str(10**15)}}
        if change := odd.get(dice.randrange(12)):
            legs = [legs[0] | change]
        body = {"from": payer, "legs": legs, "metadata": dice.choice(METADATA)}
        answers.append(run.send("POST", "/v1/transfers", body))
        time.sleep(0.1)
    return answers


def hurt(run):
    """Gives an anchored height from just after each fault."""
    faults = [
        lambda: run.crash_leader("shard-0"),
        lambda: run.command("move", 1, "--to", 2),
        lambda: run.crash_leader("main"),
        lambda: run.stop_shard(2, 1.5),
        lambda: run.command("move", 1, "--to", 0),
        lambda: run.command("move", 5, "--to", 1),
    ]
    for index, fault in enumerate(faults):
        time.sleep(0.5)
        fault()
        run.crash_teller(index % 2)
        yield json.loads(run.command("audit", "--json"))["height"]


def export(run, height):
    """Leaves out the teller's thousands of lanes, as long as they are empty."""
    rows = csv.DictReader(run.command("export", "--all", "--at", height).splitlines())
    return [it for it in rows if it["balance"] != "0" or it["role"] != "officer"]


@pytest.fixture(scope="module")
def books(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ledger")
    with (
        Ledger.run(folder, "--shards", "3"),
        ThreadPoolExecutor(9) as pool,
        Run(KEDGE, folder) as run,
    ):
        is_done = threading.Event()
        run.callback(is_done.set)
        consumer = pool.submit(run.consume)
        traders = [pool.submit(trade, run, seed, is_done) for seed in range(8)]
        heights = [0, *hurt(run)]
        is_done.set()
        answers = [answer for trader in traders for answer in trader.result()]

        def at_rest():
            """The ledger's height and events, once no credit is on its way or waits for its proof."""
            before = json.loads(run.command("audit", "--json"))["height"]
            time.sleep(1)
            printed = [json.loads(it) for it in run.command("events").rstrip("\n").split("\n")]
            return printed[-1]["data"]["anchored_height"] <= before and (before, printed)

        height, printed = eventually(at_rest)
        eventually(lambda: consumer.done() or run.cursor >= printed[-1]["id"])
        exports = {it: export(run, it) for it in [*heights, height]}
    consumer.result()
    assert run.connections > 3
    return SimpleNamespace(events=run.events, printed=printed, exports=exports, answers=answers)


def hledger(events, exports, *words):
    text = "\n".join(journal(events, exports)) + "\n"
    command = ["hledger", "--file", "-", *words]
    return subprocess.run(command, input=text, capture_output=True, text=True, check=False)


def test_hledger_accepts_the_events_at_every_height_that_was_exported(books):
    kinds = Counter(it["type"] for it in books.events if "change" in it["data"])
    print(kinds, sorted(books.exports))
    assert kinds["transfer.credited"] > 50
    assert {"transfer.returned", "currency.issued"} <= kinds.keys()
    checked = hledger(books.events, books.exports, "check")
    assert checked.returncode == 0, checked.stderr


def test_a_consumer_that_lived_through_the_faults_has_what_a_later_reader_gets(books):
    assert books.events == books.printed


def test_each_answer_has_its_events_with_its_metadata_and_each_debit_comes_first(books):
    told = {}
    for event in (it for it in books.events if it["type"].startswith("transfer.")):
        data, kind = event["data"], event["type"].removeprefix("transfer.")
        told.setdefault((data["transfer"], data["leg"]), []).append((kind, data.get("metadata")))
    for answer in books.answers:
        if answer["status"] == "declined":
            assert told[answer["id"], answer["leg"]] == [("declined", answer["metadata"])]
            continue
        for index, leg in enumerate(answer["legs"]):
            wanted = [(kind, answer["metadata"]) for kind in ("debited", leg["status"])]
            assert told[answer["id"], index] == wanted


def test_hledger_refuses_the_journal_if_an_event_of_any_kind_is_dropped_or_doubled(books):
    moving = {it["type"]: at for at, it in enumerate(books.events) if "change" in it["data"]}

    def check(case):
        at, copies = case
        events = books.events[:at] + copies * [books.events[at]] + books.events[at + 1 :]
        return hledger(events, books.exports, "check")

    with ThreadPoolExecutor(4) as pool:
        for checked in pool.map(check, itertools.product(moving.values(), (0, 2))):
            assert (checked.returncode, "balance assertion" in checked.stderr) == (1, True)


def test_users_text_comes_back_from_hledger_as_it_was_sent(books):
    assert hledger(books.events, books.exports, "tags").stdout.split() == ["metadata", "reference"]
    for tag, sent in ("metadata", METADATA), ("reference", REFERENCES):
        values = hledger(books.events, books.exports, "tags", tag, "--values").stdout.split()
        read = [json.loads(unquote(it)) for it in values]
        assert sorted(json.dumps(it, sort_keys=True) for it in read) == sorted(
            json.dumps(it, sort_keys=True) for it in sent
        )
