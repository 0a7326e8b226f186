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
EUROS = [f"@euro-{it}" for it in range(8)]
#: Each lends in its currency.
FLOATS = {"USD": "@float:USD", "EUR": "@float:EUR"}
#: What a journal would take for a posting, a directive, a date or a tag.
METADATA = [
    "x\n    accounts:1  5 USD\n    equity:genesis",
    {"note": "\r\ninclude absent.journal\n", "date": "date:2999-99-99, [2001-01-01]"},
    ["; é \u2028 \U0001f4b6 %0A", 2**63],
]
REFERENCES = ["a;b  = 5", "date:1/1", "(x) | y"]


def open_accounts(run):
    issuers = {it["code"]: it["issuer"] for it in run.send("GET", "/v1/currencies")["currencies"]}
    issuers["USD"] = "20"

    def open_one(account, currency):
        run.send("POST", "/v1/accounts", {"name": account[1:], "currency": currency})
        funds = {"from": issuers[currency], "to": account, "amount": "90000", "currency": currency}
        assert run.send("POST", "/v1/transfers", funds)["status"] == "credited"

    with ThreadPoolExecutor(10) as pool:
        list(pool.map(open_one, [*FLOATS.values(), *EUROS], [*FLOATS, *["EUR"] * len(EUROS)]))


class Trader:
    """Keeps the answers that say how a transfer ended."""

    def __init__(self, run, seed):
        self.run, self.seed, self.dice, self.answers = run, seed, random.Random(seed), []

    def send(self, path, method="POST", **body):
        answer = self.run.send(
            method, f"/v1/{path}", body | {"metadata": self.dice.choice(METADATA)}
        )
        self.answers += [answer] if "legs" in answer else []
        return answer

    def leg(self, to):
        amount, reference = str(self.dice.randrange(2, 900)), self.dice.choice(REFERENCES)
        return {"to": to, "amount": amount, "reference": reference}

    def parties(self, currency=None):
        currency = currency or self.dice.choice(["USD", "EUR"])
        payer, *payees = self.dice.sample({"USD": DOLLARS, "EUR": EUROS}[currency], 3)
        return {"from": payer, "currency": currency}, [self.leg(it) for it in payees]

    def pay(self):
        source, legs = self.parties()
        odd = {0: {"to": str(5000 + self.dice.randrange(3))}, 1: {"amount": str(10**15)}}
        change = odd.get(self.dice.randrange(8))
        legs = [legs[0] | change] if change else legs[: self.dice.randint(1, 2)]
        self.send("transfers", **source, legs=legs)

    def pay_nobody(self):
        """One of these two lives on another shard than the payer, so its money comes back."""
        for payee in ("5000", "5001"):
            self.send("transfers", **self.parties()[0], legs=[self.leg(payee)])

    def sell(self):
        source, legs = self.parties()
        hold = self.send("holds", **source, to=legs[0]["to"], amount="2000")
        sale = self.send(f"holds/{hold['id']}/capture", legs=legs)
        self.send(f"transfers/{sale['id']}/refunds", leg=1, amount="1")

    def hold(self):
        """The release races with the expiry."""
        source, legs = self.parties()
        hold = self.send("holds", **source, **legs[0], expires_in_s=1)
        self.send(f"holds/{hold['id']}/release")

    def exchange(self):
        sell, buy = (source | legs[0] for source, legs in map(self.parties, ("EUR", "USD")))
        self.send("exchanges", sell=sell, buy=buy | {"from": FLOATS["USD"]})

    def overdraw(self):
        source, legs = self.parties()
        name = f"debtor-{self.seed}-{len(self.answers)}"
        debtor = self.send("accounts", name=name, currency=source["currency"])["id"]
        self.send(f"accounts/{debtor}", "PATCH", limit="1000")
        self.send("transfers", **source | {"from": debtor}, **legs[0])
        self.send(f"accounts/{debtor}", "PATCH", limit="0")


def trade(run, seed, is_done):
    """Each trader starts at another kind of deal, so that even a short run has them all."""
    trader = Trader(run, seed)
    deals = [trader.sell, trader.hold, trader.exchange, trader.overdraw, trader.pay_nobody]
    for deal in itertools.islice(itertools.cycle(deals), seed, None):
        if is_done.is_set():
            break
        deal()
        trader.pay()
        trader.pay()
        time.sleep(0.1)
    return trader.answers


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
        open_accounts(run)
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
    assert {"transfer.returned", "currency.issued", "hold.placed", "hold.released"} <= kinds.keys()
    assert {"credit_line.debited", "credit_line.credited"} <= kinds.keys()
    paid = [it for it in books.answers if it["status"] == "credited"]
    assert {it.get("kind") for it in paid} == {None, "capture", "refund", "exchange"}
    assert {"USD", "EUR"} <= {it.get("currency") for it in paid}
    checked = hledger(books.events, books.exports, "check")
    assert checked.returncode == 0, checked.stderr


def test_a_consumer_that_lived_through_the_faults_has_what_a_later_reader_gets(books):
    assert books.events == books.printed


def test_each_answer_has_its_events_with_its_metadata_and_each_debit_comes_first(books):
    told = {}
    for event in (it for it in books.events if it["type"].startswith("transfer.")):
        data, kind = event["data"], event["type"].removeprefix("transfer.")
        about = data.get("metadata"), data.get("refund_of")
        told.setdefault((data["transfer"], data["leg"]), []).append((kind, *about))
    for answer in books.answers:
        about = answer["metadata"], answer.get("refund_of")
        if answer["status"] == "declined":
            assert told[answer["id"], answer["leg"]] == [("declined", *about)]
            continue
        for index, leg in enumerate(answer["legs"]):
            wanted = [(kind, *about) for kind in ("debited", leg["status"])]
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
