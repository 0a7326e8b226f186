#!/usr/bin/env python3
"""Measures keyed payments through tellers, with TLS, proofs of 1 s and every balance checked.

It prints a line of JSON for each run. It needs Linux, 16 cores, `taskset` and `openssl`.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

# As in peers/kedge.py, which gives the reasons.
TWELVE_CORES = (
    "--set=disk.checkpoint_log_bytes=268435456 --set=runtime.signature_threads=3 "
    "--set=runtime.workers=2 --set=runtime.prover_processors=3"
)
SHAPE = "--custodial --accounts 625000 --balance 1000000000"
FULL_SHAPE = "--custodial --accounts 16000000 --balance 1000000000"
ONE_SHARD = f"--shards 1 --proof-segments 1 {TWELVE_CORES}"
FOUR_SHARDS = "--shards 4 --proof-segments 1"


@dataclass(frozen=True)
class Case:
    """A ledger, its tellers, and the bench that is run on them."""

    dev: str
    bench: str
    rate: int
    cores: str = "0-11"
    teller_cores: str = "0-11"
    tellers: int = 1
    kills: bool = False
    idle_s: int = 0
    shape: str = SHAPE


CASES = {
    "batches": Case(ONE_SHARD, "--keyed --workload bulk", 380_000, tellers=2),
    "full-size": Case(ONE_SHARD, "--keyed --workload bulk", 200_000, tellers=2, shape=FULL_SHAPE),
    "singles": Case(
        ONE_SHARD,
        "--keyed --workload peak --connections 2000 --wait-for acknowledged",
        40_000,
        teller_cores="12,13",
    ),
    "one-payer": Case(
        ONE_SHARD, "--keyed --workload hot-payer --batch 32", 50_000, tellers=3, kills=True
    ),
    "wait-keyed": Case("--shards 2 --proof-segments 1", "--keyed --workload scatter", 6250),
    "wait-peak": Case(FOUR_SHARDS, "--keyed --workload peak", 8000, "0-31", "0-31", 2),
    "marketplace": Case(FOUR_SHARDS, "--keyed --workload marketplace", 8000, "0-31", "0-31", 2),
    "wait-by-nonce": Case("--shards 2 --proof-segments 1", "--workload scatter", 6250),
}


@contextmanager
def running(cores: str, command: str, log: Path, sign: str) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a server from when it has logged `sign`."""
    with log.open("wb") as file:
        words = ["taskset", "-c", cores, *command.split()]
        with subprocess.Popen(words, stdout=file, stderr=file) as process:
            try:
                while sign not in log.read_text():
                    if process.poll() is not None:
                        raise RuntimeError(log.read_text())
                    time.sleep(0.05)
                yield process
            finally:
                process.terminate()


def cpu_seconds(pids: list[int]) -> float:
    """The CPU time of those of these processes that are still there."""
    stats = [Path(f"/proc/{pid}/stat") for pid in pids]
    fields = [stat.read_text().rsplit(")", 1)[1].split() for stat in stats if stat.exists()]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def start_tellers(stack: ExitStack, kedge: str, case: Case, folder: Path) -> list[int]:
    """Starts tellers that serve TLS, and describes each in a file N.json."""
    openssl = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=teller "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE "
        "-keyout tls.key -out teller.pem"
    )
    subprocess.run(openssl.split(), cwd=folder / "teller", check=True, capture_output=True)
    with (folder / "teller/teller.toml").open("a") as config:
        config.write('[tls]\ncertificate = "teller.pem"\nkey = "tls.key"\n')
    token, pids = json.loads((folder / "teller.json").read_text())["token"], []
    for number in range(case.tellers):
        command = f"{kedge} teller --config {folder}/teller --listen 127.0.0.1:0 --threads 2"
        log = folder / f"{number}.log"
        pids.append(stack.enter_context(running(case.teller_cores, command, log, "https:")).pid)
        url = next(word for word in log.read_text().split() if word.startswith("https:"))
        address = {"url": url, "token": token, "authority": "teller/teller.pem"}
        (folder / f"{number}.json").write_text(json.dumps(address))
    return pids


def measure(kedge: str, case: Case, rate: int, seconds: int, folder: Path) -> dict[str, object]:
    """One run, on a new ledger."""
    with ExitStack() as stack:
        dev = f"{kedge} dev --dir {folder}/ledger {case.shape} {case.dev}"
        stack.enter_context(running(case.cores, dev, folder / "dev.log", "ready:"))
        time.sleep(case.idle_s)
        folder /= "ledger"
        tellers = start_tellers(stack, kedge, case, folder)
        nodes = {it["name"]: it["pid"] for it in json.loads((folder / "nodes.json").read_text())}
        groups = {"tellers": tellers, "nodes": list(nodes.values())}
        before = {name: cpu_seconds(pids) for name, pids in groups.items()}

        common = f"--cluster {folder}/cluster.toml --json"
        bench = f"{kedge} bench {common} --check {case.bench} --rate {rate} --seconds {seconds}"
        if "--keyed" in case.bench:
            bench += "".join(f" --teller {folder}/{it}.json" for it in range(case.tellers))
        words = ["taskset", "-c", case.cores, *bench.split()]
        run = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        if case.kills:
            time.sleep(seconds / 3)
            status = json.loads(subprocess.check_output(f"{kedge} status {common}".split()))
            os.kill(nodes[status["shards"][0]["leader"]], signal.SIGKILL)
            time.sleep(seconds / 3)
            os.kill(tellers[0], signal.SIGKILL)
        report = json.loads(run.communicate()[0])

        shown = ["offered", "credited", "refused", "unknown", "refusals", "final_per_s"]
        line = {key: round(report[key]) for key in shown} | {"ok": report["check"]["ok"]}
        waits = [it for it in ("ack_ms", "final_ms", "credit_ms", "status_ms") if it in report]
        line |= {f"{it}_p99": report[it]["p99"] for it in waits}
        for name, pids in () if case.kills else groups.items():
            used_us = (cpu_seconds(pids) - before[name]) * 1e6
            line[f"{name}_us"] = round(used_us / report["offered"], 1)
        return line


def main() -> None:
    """Runs each case that is named."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE[=RATE]", help=", ".join(CASES))
    parser.add_argument("--kedge", default="target/release/kedge")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    for text in options.cases:
        name, _, given = text.partition("=")
        rate = int(given or CASES[name].rate)
        with tempfile.TemporaryDirectory() as folder:
            line = measure(options.kedge, CASES[name], rate, options.seconds, Path(folder))
        print(json.dumps({"case": name, "rate": rate} | line, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
