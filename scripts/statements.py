#!/usr/bin/env python3
"""Measures pages of the newest 20 lines at one member, and again at ten times the history.

Usage: statements.py KEDGE FOLDER. It needs `wrk`, and about 5 GB in FOLDER, which must not exist.
"""

import json
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

ACCOUNTS = 5000
BLOCK_MS, RATE, FIRST_SECONDS, READ_SECONDS = 50, 5000, 15, 5


def cpu_seconds(pids: list[int]) -> float:
    """The CPU time that these processes have used."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


def pay_evenly(kedge: str, folder: Path, seconds: int) -> None:
    """Every account pays once a second, and is paid as often."""
    trace = folder / "trace.csv"
    rows = (
        f"{nth * 1_000_000 // RATE},{nth % ACCOUNTS + 1},{(nth * 7 + 3) % ACCOUNTS + 1},1\n"
        for nth in range(RATE * seconds)
    )
    trace.write_text("at_us,from,to,amount\n" + "".join(rows))
    command = [kedge, "bench", f"--cluster={folder}/cluster.toml", f"--trace={trace}"]
    subprocess.run(command, check=True, capture_output=True)


def read_pages(folder: Path) -> None:
    """Asks one member for pages of random accounts, in three runs."""
    cluster = tomllib.loads((folder / "cluster.toml").read_text())
    nodes = json.loads((folder / "nodes.json").read_text())
    members = [it["pid"] for it in nodes if it["shard"] == 0]
    url, token = f"http://{cluster['nodes']['shard-0-1']}", f"Bearer {cluster['token']}"
    path = "/v1/accounts/%d/statement?order=desc&limit=20"
    sample = urllib.request.Request(url + path % 7, headers={"Authorization": token})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(sample) as reply:
        blocks = [it["record"]["place"].split(".")[0] for it in json.load(reply)["lines"]]
    print(f"a page has lines in {len(set(blocks))} blocks, up to block {blocks[0]}")

    script = folder / "pages.lua"
    request = f'wrk.format("GET", ("{path}"):format(math.random({ACCOUNTS})))'
    script.write_text(f"request = function() return {request} end")
    command = ["wrk", "-t1", "-c32", f"-d{READ_SECONDS}", f"-s{script}", url]
    for _ in range(3):
        before = cpu_seconds(members)
        report = subprocess.check_output([*command, f"-HAuthorization: {token}"], text=True)
        if "Non-2xx" in report:
            raise RuntimeError(report)
        pages = int(re.findall(r"(\d+) requests in", report)[0])
        each_us = (cpu_seconds(members) - before) / pages * 1e6
        print(
            f"  {pages // READ_SECONDS} pages a second, {each_us:.0f} µs of all five members each"
        )


def main(kedge: str, folder: Path) -> None:
    """Runs a trial ledger in `folder`, and measures it."""
    flags = f"--shards 1 --accounts {ACCOUNTS} --proof-ms 1 --set block.interval_ms={BLOCK_MS}"
    command = [kedge, "dev", f"--dir={folder}", "--no-teller", *flags.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            next(line for line in dev.stdout or [] if line.startswith("ready"))
            for seconds in (FIRST_SECONDS, 9 * FIRST_SECONDS):
                pay_evenly(kedge, folder, seconds)
                time.sleep(2)
                read_pages(folder)
        finally:
            dev.terminate()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
