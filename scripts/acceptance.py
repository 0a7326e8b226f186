#!/usr/bin/env python3
"""Loads a fresh local ledger, checks it, stops and resumes it, and does it all again.

    scripts/acceptance.py [SHARDS [ACCOUNTS [RATE [SECONDS]]]]

Every payment must complete, every balance and nonce must be what the outcomes imply, and the audit
must pass, also in the middle of each run. With 1 s proofs, no cross-shard credit may come sooner
than 1 s, and 99% must come within 2 s, which takes a quiet machine (the defaults keep about 20
cores busy). The sums are done here, so that they share no code with what they check.
"""

import contextlib
import csv
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time

KEDGE = os.environ.get("KEDGE", "target/release/kedge")
DEFAULTS = [4, 1_000_000, 5000, 30]
SHARDS, ACCOUNTS, RATE, SECONDS = [*map(int, sys.argv[1:]), *DEFAULTS[len(sys.argv) - 1 :]]
BALANCE = 1_000_000
# Account 0, which no workload touches.
TREASURY = 10**12
SUPPLY = TREASURY + ACCOUNTS * BALANCE
PROOF_MS = 1000
CREDIT_P99_MS = 2000
SETTLE_SECONDS = 60

failures = []


def check(holds, failure):
    if not holds:
        failures.append(failure)


def kedge(command, *flags):
    argv = [KEDGE, command, "--cluster", f"{folder}/ledger/cluster.toml", *map(str, flags)]
    return subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True).stdout


def ask(command, *flags):
    return json.loads(kedge(command, "--json", *flags))


def children_cpu_seconds():
    times = os.times()
    return times.children_user + times.children_system


@contextlib.contextmanager
def running_ledger(name):
    argv = [KEDGE, "dev", f"--dir={folder}/ledger", f"--shards={SHARDS}", f"--accounts={ACCOUNTS}"]
    argv += [f"--balance={BALANCE}", f"--proof-ms={PROOF_MS}", "--no-teller"]
    began = time.monotonic()
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as dev:
        try:
            if not any(line.startswith("ready") for line in dev.stdout):
                sys.exit("the ledger did not start")
            print(f"{name}: ready_s={time.monotonic() - began:.2f}")
            yield
        finally:
            before = children_cpu_seconds()
            dev.send_signal(signal.SIGINT)
            dev.communicate()
    check(dev.returncode == 0, f"kedge dev ended with {dev.returncode}")
    print(f"  nodes_cpu_s={children_cpu_seconds() - before:.1f}")


def load():
    """Runs the workload, checks its waits, and gives its outcomes."""
    seed, path, before = random.getrandbits(32), f"{folder}/outcomes.csv", children_cpu_seconds()
    flags = ["--workload=peak", f"--rate={RATE}", f"--seconds={SECONDS}", f"--seed={seed}"]
    report = ask("bench", *flags, f"--outcomes={path}")
    with open(path) as file:
        rows = list(csv.DictReader(file))

    counts = ("offered", "credited", "declined", "refusals")
    rates = ("cross_shard_share", "blocks_per_shard_per_s", "proof_cpu_ms_per_block")
    print(f"  seed={seed}", *(f"{name}={report[name]}" for name in counts))
    print(" ", *(f"{name}={report[name]:.2f}" for name in rates))
    print(f"  bench_cpu_s={children_cpu_seconds() - before:.1f}")

    check(len(rows) == report["offered"] > 0, "the outcomes are not those of the report")
    complete = all(it["outcome"] in ("credited", "declined") and it["final_us"] for it in rows)
    check(complete, "not every payment completed")
    # Only within a shard is a payment credited at the moment that it is acknowledged.
    crossed = [it for it in rows if it["credited_us"] not in ("", it["acked_us"])]
    share_error = abs(len(crossed) / len(rows) - report["cross_shard_share"])
    check(share_error <= (report["declined"] + 1) / len(rows), "a credit skipped its channel")
    waits = ("ack_ms", "acked_us", rows), ("final_ms", "final_us", rows)
    for name, column, those in (*waits, ("credit_ms", "credited_us", crossed)):
        least = min(int(it[column]) - int(it["at_us"]) for it in those if it[column]) / 1000
        quantiles = (f"{it}={report[name][it]}" for it in ("p50", "p99", "p999", "max"))
        print(f"  {name} min={least}", *quantiles)
        check(name == "ack_ms" or least >= PROOF_MS, f"{name} is shorter than a proof")
    p99 = report["credit_ms"]["p99"]
    check(p99 is not None and p99 <= CREDIT_P99_MS, f"credit p99 is {p99} ms")
    return rows


def audit(*flags):
    found = ask("audit", *flags)
    found |= {name: int(found[name]) for name in ("balances", "in_flight", "supply")}
    adds_up = found["balances"] + found["in_flight"] == found["supply"] == SUPPLY
    check(found["ok"] and adds_up, f"the audit failed: {found}")
    return found


def settle():
    """Waits until the last credits are anchored too, and gives the height."""
    deadline = time.monotonic() + SETTLE_SECONDS
    while (found := audit())["in_flight"] and time.monotonic() < deadline:
        time.sleep(0.5)
    check(found["in_flight"] == 0, "money is still in flight")
    return found["height"]


def compare_accounts(outcomes):
    expected = {account: [BALANCE, 0] for account in range(1, ACCOUNTS + 1)}
    expected[0] = [TREASURY, 0]
    for row in outcomes:
        payer, payee = expected[int(row["from"])], expected[int(row["to"])]
        amount = int(row["amount"]) if row["outcome"] == "credited" else 0
        payer[0] -= amount
        payee[0] += amount
        payer[1] += 1
    wrong = 0
    for line in kedge("export").splitlines()[1:]:
        account, *state = map(int, line.split(","))
        wrong += expected.pop(account, None) != state
    print(f"  accounts wrong={wrong} missing={len(expected)}")
    check(wrong == 0 and not expected, "the accounts are not what the outcomes imply")


with tempfile.TemporaryDirectory() as folder:
    outcomes, heights, audits = [], [], {}
    for name in ("fresh", "resumed"):
        with running_ledger(name):
            first = ask("status")["anchored_height"]
            outcomes += load()
            last = settle()
            compare_accounts(outcomes)
            heights += [first + (last - first) * quarter // 4 for quarter in (1, 2, 3)]
            for height in heights:
                found = audit("--at", height)
                check(found["height"] == height, f"height {height} was not the one audited")
                check(audits.setdefault(height, found) == found, f"height {height} has changed")
            in_flight = (f"{height}:{audits[height]['in_flight']}" for height in heights)
            print("  audited height:in_flight", *in_flight, f"{last}:0")
print("FAILED: " + "; ".join(failures) if failures else "passed")
sys.exit(bool(failures))
