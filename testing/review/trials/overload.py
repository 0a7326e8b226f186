"""Shards with small blocks are offered several times what they can take."""

import time
from collections import Counter, defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from math import inf

from ..books import place
from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json
from .trial import Trial, payment, report, tried

#: A block then takes 1,000 orders, so a shard takes 2,000 a second.
FEW_ORDERS: Json = {
    "proof": {"cpu_ms": 30, "cpu_us_per_transfer": 20},
    "limits": {"transfer_proof_ms": 20},
}
BRIEFLY = ["--seconds", 20, "--drain-seconds", 1]


def probes(trial: Trial, *flags: object) -> tuple[list[Json], list[Json]]:
    """A quiet payer's payments and status checks, beside that load on the same teller."""
    tellers, body = trial.tellers, payment(9999, 9998, wait_for="acknowledged", timeout_ms=20_000)
    tellers.pay("first", body, None)
    load = trial.bench("--keyed", "--teller", tellers.files()[0], "--batch", 1000, *BRIEFLY, *flags)
    pays: list[Future[Json]] = []
    reads: list[Future[Json]] = []
    with ThreadPoolExecutor(200) as threads:
        while load.poll() is None and len(pays) < 100:
            pays.append(threads.submit(tellers.pay, new_key(), body, None, teller=NAMES[0]))
            reads.append(threads.submit(tellers.status, 9999, "first", None, teller=NAMES[0]))
            time.sleep(0.2)
        tried(report(load)["admitted_share"] < 0.5, "overload")
    return [it.result() for it in pays], [it.result() for it in reads]


def one_payer_floods(trial: Trial) -> None:
    """Its backlog would take half a minute. Another payer may wait for a few full blocks."""
    with trial.running(1, **FEW_ORDERS):
        trial.tellers.open_for_trial_accounts()
        pays, _ = probes(trial, "--workload", "hot-payer", "--rate", 10_000)
        codes = Counter(it["code"] for it in pays)
        longest = max(it["ended"] - it["began"] for it in pays)
        holds = list(codes) == [200] and longest < 3
        trial.expect("B36", holds, "a backlog held another payer up", (str(codes), longest))


def all_payers_flood(trial: Trial) -> None:
    with trial.running(1, **FEW_ORDERS):
        trial.tellers.open_for_trial_accounts()
        calls = probes(trial, "--workload", "bulk", "--rate", 30_000)
        pay, read = (
            min((it["ended"] - each[0]["began"] for it in each if it["code"] == 429), default=inf)
            for each in calls
        )
        got = f"the first 429 came after {read:.1f} s for a check, and {pay:.1f} s for a payment"
        trial.expect("B36", read < pay, "status checks were not shed first", got)


def two_tokens_flood(trial: Trial) -> None:
    """One signs each payment. The other sends four times as many, in batches."""
    with trial.running(1, **FEW_ORDERS) as ledger:
        start, loads = time.time() + 3, []
        for part, workload, rate in (("1/2", "peak", 6000), ("2/2", "bulk", 24_000)):
            token, own = ledger.insist("token", "pay").strip(), ledger.folder / f"{workload}.toml"
            text = ledger.cluster_file.read_text()
            own.write_text(text.replace(trial.api.cluster["token"], token))
            flags = ["--workload", workload, "--rate", rate, "--part", part, "--start-at", start]
            loads.append(trial.bench(*flags, *BRIEFLY, "--seed", int(start), cluster=own))
        counts = [sum(it["acked_per_s"] for it in report(each)["timeline"][4:20]) for each in loads]
        trial.expect("D69", min(counts) > 0.8 * max(counts), "tokens got unequal shares", counts)


def credits_flood(trial: Trial) -> None:
    """Shard 0 is offered more orders, and more credits from each of two sources, than it takes."""
    operations, rows = 8192, ["at_us,from,to,amount"]
    for at_us in range(0, 15 * 10**6, 20):
        rows.append(f"{at_us},{3 + at_us // 20 % 3000},3003,1")
    (trace := trial.folder / "trace.csv").write_text("\n".join(rows) + "\n")
    with trial.running(3, tables=f"[limits]\nblock_operations = {operations}\n") as ledger:
        trial.tellers.open_for_trial_accounts()
        teller = ["--keyed", "--teller", trial.tellers.files()[0], "--batch", 1000]
        load = trial.bench(
            "--trace", trace, *teller, "--wait-for", "acknowledged", "--drain-seconds", 1
        )
        time.sleep(6)
        moved = ledger.cli("move", 3300, "--to", 1, "--timeout", 60)
        trial.expect("D72", not moved.returncode, "an overloaded shard did not move", moved.stderr)
        report(load)
        blocks: defaultdict[int, Counter[object]] = defaultdict(Counter)
        page: Json = {"next": "0.0", "more": True}
        while page["more"] and len(blocks) < 26:
            page = trial.api.read(None, f"/shards/0/feed?from={page['next']}&limit=4096&level=2")
            for it in page["records"]:
                source = it["ticket"]["source"] if it["kind"] == "received" else "own"
                blocks[place(it["place"])[1]][source] += 1
        full = [it for it in list(blocks.values())[8:-1] if it.total() > 0.75 * operations]
        tried(len(full) > 5, f"run of full blocks in {dict(blocks)}")
        sums = sum(full, Counter())
        least = min(sums["own"], sums[1] + sums[2]) / len(full) / operations
        holds = least >= 0.25 and min(sums[1], sums[2]) > 0.8 * max(sums[1], sums[2])
        trial.expect("D68", holds, "a part was starved", f"{len(full)} full blocks had {sums}")


TRIALS = [one_payer_floods, all_payers_flood, two_tokens_flood, credits_flood]
