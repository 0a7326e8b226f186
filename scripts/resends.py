#!/usr/bin/env python3
"""Compares what a resend costs with what its payment did: `scripts/resends.py --legs 4`.

It starts a ledger and a teller, pays in batches, and sends the same batches again: at once, and once
their blocks have left memory. It prints the CPU time for a payment each time, in microseconds.
"""

import argparse
import json
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.request import Request, urlopen

import cost

BATCH, CALLERS = 1000, 16


def batch(number: int, options: argparse.Namespace) -> bytes:
    """The body of one call, between accounts of any shards."""
    transfers = []
    for index in range(BATCH):
        payer, *payees = random.sample(range(1, options.accounts), options.legs + 1)
        legs = [{"to": str(it), "amount": "1"} for it in payees]
        terms = legs[0] if options.legs == 1 else {"legs": legs}
        transfers.append({"key": f"{number}-{index}", "from": str(payer), **terms})
    return json.dumps({"transfers": transfers}).encode()


def send(teller: dict[str, str], body: bytes) -> int:
    """Makes one call, and gives how many of its transfers were replayed."""
    headers = {"Authorization": f"Bearer {teller['token']}"}
    with urlopen(Request(f"{teller['url']}/v1/transfers/batch", body, headers)) as response:
        results = json.load(response)["transfers"]
    assert all(it["status"] == "credited" for it in results), "a transfer has no outcome"
    return sum(bool(it.get("replayed")) for it in results)


def main() -> None:
    """Times the three passes."""
    parser = argparse.ArgumentParser(description=__doc__)
    add, cpus = parser.add_argument, ",".join(map(str, os.sched_getaffinity(0)))
    add("--kedge", default=os.environ.get("KEDGE", "target/release/kedge"), help="or set KEDGE")
    add("--batches", type=int, default=200, help="of a thousand transfers")
    add("--legs", type=int, default=1, help="of each transfer")
    add("--rest", type=float, default=5, help="seconds before the last pass")
    parser.set_defaults(shards=2, accounts=50_000, tellers=1, threads=2, dev="--proof-ms 1")
    parser.set_defaults(teller_cpus=cpus, other_cpus=cpus)
    options = parser.parse_args()
    bodies = [batch(it, options) for it in range(options.batches)]
    payments = BATCH * options.batches
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        ledger = cost.start(stack, options, Path(folder))
        teller = json.loads(ledger.tellers[0].read_text())
        callers = stack.enter_context(ThreadPoolExecutor(CALLERS))
        for name, rest in [("new", 0), ("again at once", 0), ("again later", options.rest)]:
            time.sleep(rest)
            began, first = time.time(), cost.sample(ledger.roles)
            replayed = sum(callers.map(lambda it: send(teller, it), bodies))
            assert replayed == (0 if name == "new" else payments)
            seconds = round(time.time() - began, 1)
            costs = cost.per_payment(first, cost.sample(ledger.roles), payments)
            threads = dict(list(costs["thread_us"].items())[:5])
            print(json.dumps({"pass": name, "seconds": seconds, **costs["cpu_us"], **threads}))


if __name__ == "__main__":
    main()
