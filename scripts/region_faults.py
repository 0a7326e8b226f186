#!/usr/bin/env python3
"""Times keyed payments, with reads, while the leaders' region fails and after it has returned.

    scripts/region_faults.py --shards 2 frozen cut lossy

Each case gets a new ledger in three regions, is audited, and prints a line of JSON. The exit code
is 1 if an audit fails, a credit is late, or a committee has over two elections.

    frozen  the region's processes stop, and later go on        no credit may take over 5 s
    cut     every packet that enters or leaves it is lost       5 s
    lossy   a fifth of those packets are                        10 s

The teller is outside the region. Everything runs in a network namespace of its own, which takes
`unshare`, `ip`, `ss` and `nft`.
"""

import argparse
import csv
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import stolen

#: The percentage of packets that are lost, and the longest credit in ms.
CASES = {"frozen": (0, 5000), "cut": (100, 5000), "lossy": (20, 10_000)}
MOST_ELECTIONS = 2
CALM_S = 6
#: How often the region's new connections are looked for. They lose nothing until then.
LOOK_S = 0.05
IN_NAMESPACE = "KEDGE_REGION_FAULTS_NAMESPACE"


def run(*words: str, given: str | None = None) -> str:
    """What a command prints."""
    return subprocess.run(words, input=given, text=True, check=True, capture_output=True).stdout


def sockets_of(pids: set[int]) -> set[tuple[str, str]]:
    """The local and remote port of each of these processes' sockets. A listener's is `*`."""
    sockets = run("ss", "--tcp", "--all", "--numeric", "--processes", "--no-header")
    found = re.findall(r":(\d+) +\S+:(\S+) .*pid=(\d+)", sockets)
    return {(local, remote) for local, remote, pid in found if int(pid) in pids}


def lose_packets(pids: set[int], percent: int, seconds: float) -> None:
    """Drops that share of the packets between these processes and all others.

    Connections can share a port, so each is known by both of its own.
    """
    listeners = {local for local, remote in sockets_of(pids) if remote == "*"}
    drop = f"numgen random mod 100 < {percent} drop" if percent < 100 else "drop"
    rules = f"""table inet region {{
        set crossing {{ type inet_service . inet_service; }}
        chain loss {{
            type filter hook input priority 0;
            tcp sport . tcp dport @crossing {drop}
            tcp flags == syn tcp dport {{ {", ".join(listeners)} }} {drop}
        }}
    }}"""
    run("nft", "--file", "-", given=rules)
    end = time.monotonic() + seconds
    try:
        while time.monotonic() < end:
            own = sockets_of(pids)
            crossing = [it for it in own if it[1] not in {"*", *listeners} and it[::-1] not in own]
            pairs = ", ".join(f"{one} . {other}, {other} . {one}" for one, other in crossing)
            if pairs:
                run("nft", "--file", "-", given=f"add element inet region crossing {{ {pairs} }}")
            time.sleep(LOOK_S)
    finally:
        run("nft", "delete table inet region")


def freeze(pids: set[int], seconds: float) -> None:
    """Stops these processes for a while."""
    with ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        time.sleep(seconds)


def elections(ledger: stolen.Ledger) -> dict[int | str, int]:
    """How many each committee's members have won."""
    return {
        name: sum(it["status"]["counters"].get("elections", 0) for it in each["members"])
        for name, each in ledger.committees().items()
    }


def longest_by_second(outcomes: Path) -> list[float]:
    """The longest credit, in ms, of the payments that fell due in each second."""
    longest: dict[int, float] = defaultdict(float)
    with outcomes.open() as file:
        for row in csv.DictReader(file):
            second = int(row["at_us"]) // 10**6
            longest[second] = max(longest[second], stolen.credit_wait_ms(row))
    return [longest[second] for second in sorted(longest)]


def measure(options: argparse.Namespace, case: str, scratch: Path) -> dict[str, Any]:
    """Plays one case on a ledger of its own."""
    trace, outcomes = scratch / "trace.csv", scratch / "outcomes.csv"
    stolen.write_trace(options, trace)
    percent, limit_ms = CASES[case]
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        ledger = stolen.start(stack, options, scratch, keyed=True)
        region = {it.pid for it in ledger.nodes if it.name[-1] in "01"}
        before = elections(ledger)
        load = ["--trace", trace, "--outcomes", outcomes, *stolen.BY_KEY]
        bench = pool.submit(ledger.ask, "bench", *load)
        time.sleep(stolen.GENERATOR_START_S + CALM_S)
        if percent:
            lose_packets(region, percent, options.fault_seconds)
        else:
            freeze(region, options.fault_seconds)
        bench.result()
        won = max(count - before[name] for name, count in elections(ledger).items())
        is_sound = ledger.ask("audit").get("ok", False)
    waits = longest_by_second(outcomes)
    return {
        "case": case,
        "ok": is_sound and max(waits) <= limit_ms and won <= MOST_ELECTIONS,
        "longest_ms": round(max(waits)) if max(waits) < math.inf else None,
        "most_elections": won,
        "audit_ok": is_sound,
        "longest_s_by_second": " ".join(f"{it / 1000:.1f}" for it in waits),
    }


def parse() -> argparse.Namespace:
    """The command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--fault-seconds", type=int, default=15)
    stolen.add_ledger_options(parser)
    parser.set_defaults(regions=True, one_way=False, verifiers=0)
    return parser.parse_args()


def main() -> None:
    """Plays each case in turn."""
    options, has_failed = parse(), False
    if os.environ.get(IN_NAMESPACE) != str(os.getpid()):
        os.environ[IN_NAMESPACE] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # A packet on loopback otherwise holds 64 KiB.
    run("ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1")
    for case in options.cases:
        with tempfile.TemporaryDirectory(prefix="kedge-region-") as name:
            result = measure(options, case, Path(name))
            if options.keep:
                shutil.copytree(Path(name, "ledger/logs"), options.keep / case, dirs_exist_ok=True)
        print(json.dumps(result), flush=True)
        has_failed |= not result["ok"]
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
