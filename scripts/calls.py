#!/usr/bin/env python3
"""Times the calls other than the plain payment, and checks every answer and every balance.

    scripts/calls.py --kedge target/release/kedge history events payouts clients entries holds

Each part has a new ledger of two shards. A row gives its units, their rate, the CPU time of one at the
teller, the nodes and the caller, and the first two together as a multiple of the row's yardstick: a
plain payment, a balance read or a batch. To compare two builds, run it with each in turn. `entries` and
`holds` need level 5. `clients` needs the Python client installed and the TypeScript one built, or those
of the other build in --clients. It needs Linux and `taskset`.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from calls_rig import BALANCE, FIRST_DRAWN, PATIENCE_S, Call, Cost, Json, Rig

# How many calls are open at once, in every row that is compared with another.
WIDTH = 256
AMOUNT = 1000

PYTHON_PROGRAM = """
import asyncio, sys, time, uuid
from concurrent.futures import ThreadPoolExecutor
from kedge import AsyncTeller, Leg, Teller, TransferRequest
url, token, mode, count, width = *sys.argv[1:4], int(sys.argv[4]), int(sys.argv[5])
wait, todo = {"wait_for": "acknowledged"}, iter(range(count))
def check(n, paid):
    assert (paid.payer, paid.legs[0].payee, paid.legs[0].amount) == (1 + n % 999, 2000 + n % 998, 1)
async def main():
    async with AsyncTeller(url, token) as teller:
        async def work():
            for n in todo:
                check(n, await teller.pay(1 + n % 999, 2000 + n % 998, 1, key=str(uuid.uuid4()), **wait))
        await asyncio.gather(*(work() for _ in range(width)))
def pay(_):
    for n in todo:
        check(n, teller.pay(1 + n % 999, 2000 + n % 998, 1, key=str(uuid.uuid4()), **wait))
def pay_batch(first):
    numbers = range(first, first + 1000)
    batch = [TransferRequest(1 + n % 999, [Leg(2000 + n % 998, 1)], key=str(uuid.uuid4())) for n in numbers]
    list(map(check, numbers, teller.pay_batch(batch, **wait)))
began = time.monotonic()
if mode == "asyncio":
    asyncio.run(main())
else:
    with Teller(url, token) as teller, ThreadPoolExecutor(width) as pool:
        list(pool.map(pay, range(width)) if mode == "threads" else pool.map(pay_batch, range(0, count, 1000)))
print(time.monotonic() - began)
"""
TYPESCRIPT_PROGRAM = """
const [url, token, mode, count, width, path] = process.argv.slice(1), { Teller } = await import(path);
const teller = new Teller({ url, token }), wait = { waitFor: "acknowledged" }, began = performance.now();
const payment = (n) => ({ key: crypto.randomUUID(), from: 1 + n % 999, to: 2000 + n % 998, amount: 1n });
let next = 0;
await Promise.all(Array.from({ length: Number(width) }, async () => {
  while (next < count) {
    const due = Array.from({ length: mode === "batches" ? 1000 : 1 }, () => payment(next++));
    const paid = mode === "batches" ? await teller.payBatch(due, wait) : [await teller.pay(due[0], wait)];
    if (!due.every((it, at) => paid[at].from === it.from && paid[at].legs[0].to === it.to)) throw paid;
  }
}));
console.log((performance.now() - began) / 1000);
"""


def pays(*legs: tuple[str, object]) -> Callable[[Json], bool]:
    """Whether a transfer has just these payees and amounts, and has moved the money."""
    expected = [(payee, str(amount)) for payee, amount in legs]
    return lambda it: (
        it["status"] in ("credited", "in_flight")
        and [(leg["to"], leg["amount"]) for leg in it["legs"]] == expected
    )


def has(**fields: object) -> Callable[[Json], bool]:
    return lambda it: all(it.get(name) == value for name, value in fields.items())


def payment(rig: Rig) -> Call:
    payer, payee = rig.accounts(2)
    body = {"key": rig.key(), "from": payer, "to": payee, "amount": str(AMOUNT)}
    gains = [(payer, -AMOUNT), (payee, AMOUNT)]
    return Call("/v1/transfers", body, pays((payee, AMOUNT)), gains=gains)


def batch(rig: Rig, count: int = 1000) -> Call:
    items = [payment(rig) for _ in range(count)]

    def is_right(answer: Json) -> bool:
        return all(it.is_right(paid) for it, paid in zip(items, answer["transfers"], strict=True))

    gains = [gain for it in items for gain in it.gains]
    body = {"transfers": [it.body for it in items]}
    return Call("/v1/transfers/batch", body, is_right, count, gains)


def refund(rig: Rig, paid: Json) -> Call:
    payer, payee = paid["from"], paid["legs"][0]["to"]

    def is_right(it: Json) -> bool:
        return pays((payer, AMOUNT))(it) and has(refund_of=paid["id"])(it)

    path, gains = f"/v1/transfers/{paid['id']}/refunds", [(payer, AMOUNT), (payee, -AMOUNT)]
    return Call(path, {"key": rig.key()}, is_right, gains=gains)


def hold(rig: Rig, **terms: object) -> Call:
    body = {**(payment(rig).body or {}), **terms}
    return Call("/v1/holds", body, has(status="held", amount=str(AMOUNT), to=body["to"]))


def capture(rig: Rig, held: Json, amount: int, **terms: object) -> Call:
    body = {"key": rig.key(), "amount": str(amount), **terms}
    gains = [(held["from"], -amount), (held["to"], amount)]
    return Call(f"/v1/holds/{held['id']}/capture", body, pays((held["to"], amount)), gains=gains)


def plain_payments(rig: Rig) -> Cost:
    return rig.time("plain payment", [payment(rig) for _ in range(20_000)], None, WIDTH)


def history(rig: Rig, _options: argparse.Namespace) -> None:
    """Refunds and reads by id, of what was done in small, middling and large blocks."""
    plain = plain_payments(rig)
    rig.check_books()
    reads = [
        Call(f"/v1/accounts/{it}", None, has(balance=str(BALANCE + rig.gains[int(it)])))
        for it in rig.accounts(30_000)
    ]
    balance = rig.time("balance read", reads, None, WIDTH)
    for size, batches, width in ((4, 750, 16), (100, 400, 24), (1000, 300, 32)):
        holds = rig.make([hold(rig) for _ in range(600)])
        calls = [batch(rig, size) for _ in range(batches)] + [capture(rig, it, 7) for it in holds]
        rig.random.shuffle(calls)
        began = time.monotonic()
        paid = [it for answer in rig.make(calls, width) for it in answer.get("transfers", [])]
        of_blocks = f"made at {len(paid) / (time.monotonic() - began):.0f}/s"
        rig.check_books()
        reads = [
            Call(f"/v1/transfers/{it['id']}", None, has(id=it["id"], legs=[credited(it)]))
            for it in rig.random.choices(paid, k=15_000)
        ]
        rig.time(f"read of a transfer {of_blocks}", reads, balance, WIDTH)
        reads = [
            Call(f"/v1/holds/{it['id']}", None, is_captured(it))
            for it in rig.random.choices(holds, k=8000)
        ]
        rig.time(f"read of an ended hold {of_blocks}", reads, balance, WIDTH)
        refunds = [refund(rig, it) for it in rig.random.sample(paid, min(len(paid), 8000))]
        rig.time(f"refund of a payment {of_blocks}", refunds, plain, WIDTH)


def is_captured(held: Json) -> Callable[[Json], bool]:
    """A teller that is short of time leaves the payee out."""
    is_ended = has(id=held["id"], status="captured", amount=held["amount"], captured="7")
    return lambda it: is_ended(it) and it.get("to", held["to"]) == held["to"]


def credited(paid: Json) -> Json:
    return {**paid["legs"][0], "status": "credited"}


def events(rig: Rig, _options: argparse.Namespace) -> None:
    """The stream of a ledger that took 10,000 payments a second, without refunds and with 1%."""
    paid = [it for answer in rig.make([batch(rig)]) for it in answer["transfers"]]
    like = None
    for refunded in ([], paid):
        rig.check_books()
        [start] = rig.make([Call("/v1/events?from=now", None, has(events=[]))])
        began, expected = time.monotonic(), set()
        for tick in range(100):
            time.sleep(max(0, began + tick / 10 - time.monotonic()))
            calls = [batch(rig), *(refund(rig, it) for it in refunded[tick::100])]
            answers = rig.make(calls)
            made = answers[0]["transfers"] + answers[1:]
            expected |= {(it["id"], it.get("refund_of")) for it in made}
        rig.check_books()
        rig.restart_teller()
        with rig.row(f"event stream, {len(refunded)} refunds", like) as cost:
            lines, cost.units = read_stream(rig, start["next"], 2 * len(expected)), 2 * len(expected)
        found = [json.loads(it[5:]) for it in lines if it.startswith(b"data:")]
        for kind in ("transfer.debited", "transfer.credited"):
            of_kind = [it["data"] for it in found if it["type"] == kind]
            assert {(it["transfer"], it.get("refund_of")) for it in of_kind} == expected
        if like:
            print(f"{'':46} {cost.rate / like.rate:.2f} of the rate without refunds")
        like = cost


def read_stream(rig: Rig, cursor: str, count: int) -> list[bytes]:
    """The lines of a stream up to the end of so many events."""
    url, parts = f"{rig.url}/v1/events/stream?from={cursor}", [b""]
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {rig.token}"})
    with urllib.request.urlopen(request, timeout=PATIENCE_S) as stream:
        while count > 0:
            parts.append(stream.read1(1 << 20))
            assert parts[-1], "the stream has ended"
            count -= (parts[-2][-2:] + parts[-1]).count(b"}\n\n")
    return b"".join(parts).splitlines()


def payouts(rig: Rig, _options: argparse.Namespace) -> None:
    """Files of 50,000 lines, beside batches of as many payments."""
    like = rig.time("batch", [batch(rig) for _ in range(100)], None, 8)
    earlier: list[str] = []
    for payers in (1, 1000, FIRST_DRAWN - 1):
        file, lines = rig.folder / f"{payers}.csv", 50_000
        rows = [(1 + it % payers, rig.accounts(1)[0], 1 + it % 9, rig.key()) for it in range(lines)]
        with file.open("w") as out:
            csv.writer(out).writerows([("payer", "payee", "amount", "reference"), *rows])
        for payer, payee, amount, _ in rows:
            rig.gains.update({payer: -amount, int(payee): amount})
        flags = [f"--run={payers}", "--allow-equal-lines", *earlier]
        earlier.append(f"--after={payers}")
        with rig.row(f"line of a payout file, {payers} payers", like) as cost:
            results, cost.units = rig.run("pay", "--file", file, *flags), lines
        assert results.count("credited") == lines, results[:500]


def clients(rig: Rig, options: argparse.Namespace) -> None:
    """One process that pays as fast as it can."""
    python = [sys.executable, "-c", PYTHON_PROGRAM]
    typescript = ["node", "--input-type=module", "-e", TYPESCRIPT_PROGRAM]
    module = (options.clients / "typescript/dist/index.js").resolve()
    environment = os.environ | {"PYTHONPATH": str(options.clients / "python/src")}
    for name, program, mode, count, width in (
        ("Python", python, "asyncio", 10_000, 200),
        ("Python", python, "threads", 5000, 100),
        ("Python", python, "batches", 50_000, 4),
        ("TypeScript", typescript, "promises", 30_000, 200),
        ("TypeScript", typescript, "batches", 100_000, 4),
    ):
        command = [*program, *map(str, (rig.url, rig.token, mode, count, width, module))]
        with rig.row(f"{name}, {mode}, {width} at once") as cost:
            cost.units, cost.seconds = count, float(subprocess.check_output(command, env=environment))
        for number in range(count):
            rig.gains.update({1 + number % 999: -1, 2000 + number % 998: 1})


def entries(rig: Rig, _options: argparse.Namespace) -> None:
    """Sub-accounts, and entries within one bucket. The unit of an entry is its leg."""
    plain = plain_payments(rig)
    for count in (1000, 10_000):
        parents, label = rig.accounts(count), f"of{count}"
        opens = [
            Call("/v1/accounts", {"parent": it, "name": label}, has(parent=it, name=label))
            for it in parents
        ]
        rig.time(f"opening of {count} sub-accounts", opens, plain, WIDTH)
        children = [it["id"] for it in rig.make(opens)]
        rig.restart_teller()
        funds = [
            Call(
                "/v1/transfers",
                {"key": rig.key(), "from": parent, "to": f"{parent}~{label}", "amount": "100000"},
                pays((child, 100_000)),
                gains=[(parent, -100_000)],
            )
            for parent, child in zip(parents, children, strict=True)
        ]
        rig.time(f"payment to {count} sub-accounts by label", funds, plain, WIDTH)
        for legs in (2, 16):
            calls = [entry(rig, rig.random.choice(parents), label, legs) for _ in range(count)]
            rig.time(f"leg of {count} entries of {legs}", calls, plain, WIDTH)


def entry(rig: Rig, parent: str, label: str, legs: int) -> Call:
    """It pays from a sub-account first, and then from its parent."""
    first, *others = rig.accounts(legs)
    steps: list[Json] = [{"from": f"{parent}~{label}", "to": first, "up_to": "3"}]
    steps += [{"from": parent, "to": it, "amount": "10", "less": [0]} for it in others]
    if parent in others:
        return entry(rig, parent, label, legs)
    paid = [(first, 3), *((it, 7) for it in others)]
    gains = [*paid, (parent, -7 * len(others))]
    return Call("/v1/entries", {"key": rig.key(), "steps": steps}, pays(*paid), legs, gains)


def holds(rig: Rig, _options: argparse.Namespace) -> None:
    """Holds that are adjusted and captured in parts, and many that expire together."""
    plain = plain_payments(rig)
    for count in (1000, 10_000):
        places = [hold(rig) for _ in range(count)]
        rig.time(f"hold, of {count}", places, plain, WIDTH)
        held = rig.make(places)
        adjustments = [
            Call(f"/v1/holds/{it['id']}/adjust", {"key": rig.key(), "amount": "30"}, has(amount="30"))
            for it in held
        ]
        rig.time(f"adjustment, of {count}", adjustments, plain, WIDTH)
        rig.make(adjustments)
        for name, keep in (("capture of a part", True), ("last capture", False)):
            captures = [capture(rig, it, 10, keep=keep) for it in held]
            done = rig.time(f"{name}, of {count}", captures, plain, WIDTH)
            rig.make(captures[done.units + done.failed :])
    for count in (5000, 50_000):
        end = time.time() + 4 + count / 4000
        for _ in range(count // 1000):
            seconds = round(end - time.time())
            assert seconds > 1, "the holds could not be placed before their time"
            held = rig.make([hold(rig, expires_in_s=seconds) for _ in range(1000)])
        time.sleep(end - 1 - time.time())
        with rig.row(f"expiry, of {count} within 2 s", plain) as cost:
            time.sleep(2)
            last = Call(f"/v1/holds/{held[-1]['id']}", None, has(id=held[-1]["id"]))
            while rig.make([last])[0]["status"] != "expired":
                assert time.time() < end + PATIENCE_S, "a hold has not expired"
                time.sleep(0.1)
            cost.units = count


def main() -> None:
    parts = {it.__name__: it for it in (history, events, payouts, clients, entries, holds)}
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--kedge", default=os.environ.get("KEDGE", "target/release/kedge"), help="or set KEDGE")
    add("--clients", type=Path, default=Path(__file__).parents[1] / "clients")
    add("parts", nargs="+", choices=parts)
    options = parser.parse_args()
    for part in options.parts:
        print(f"{part} of {options.kedge}, at a load of {os.getloadavg()[0]:.0f}", flush=True)
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            rig = Rig(stack, options.kedge, Path(folder))
            try:
                parts[part](rig, options)
                rig.check_books()
            except Exception:
                print((rig.folder / "teller.log").read_text()[-3000:], file=sys.stderr)
                raise


if __name__ == "__main__":
    main()
