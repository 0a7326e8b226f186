#!/usr/bin/env python3
"""Measures what a teller still pays when it is offered too much, and how soon it recovers.

    scripts/overload.py --cpu-share 0.2 --proxy nginx --steady 1000 --burst 0 --burst 9000

Callers send --steady payments a second throughout, and retry as usual. Others add a --burst, and then
go away. Each burst gets a new teller, and a line of JSON. To find the capacity, raise --steady with
--burst 0 until the waits grow. It needs Linux, `taskset`, and the proxy that is named.
"""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from keyed import cpu_seconds, running

# The calm before the burst, and the start of the burst that is left out of its rate.
BEFORE_S, SETTLE_S = 3, 2
# A teller with a share of a processor is stopped for the rest of each period, as in a cgroup.
PERIOD_S = 0.1

HAPROXY = """
global
    maxconn 9000
    nbthread 2
    tune.pool-low-fd-ratio 90
    tune.pool-high-fd-ratio 95
defaults
    mode http
    timeout connect 5s
    timeout queue 1s
    timeout client 70s
    timeout server 70s
    http-reuse always
listen teller
    bind {own}
    server teller {teller} maxconn {most} OPTIONS
"""
NGINX = """
daemon off; pid {folder}/nginx.pid; error_log stderr emerg; worker_rlimit_nofile 20000;
events {{ worker_connections 19000; }}
http {{
    access_log off; keepalive_requests 1000000;
    upstream teller {{ server {teller} max_conns={most}; keepalive 8192; keepalive_requests 1000000; }}
    server {{
        listen {own} http2;
        location / {{ proxy_pass http://teller; OPTIONS }}
    }}
}}
"""
KEEP_ALIVE = 'proxy_http_version 1.1; proxy_set_header Connection "";'
# Each one's command and settings. Callers reach all of them over HTTP/2.
PROXIES = {
    "haproxy": ("haproxy -f", HAPROXY.replace("OPTIONS", "")),
    "haproxy-h2": ("haproxy -f", HAPROXY.replace("OPTIONS", "proto h2")),
    "nginx": ("nginx -e stderr -c", NGINX.replace("OPTIONS", KEEP_ALIVE)),
    "nginx-no-keepalive": ("nginx -e stderr -c", NGINX.replace("OPTIONS", "")),
}


@contextmanager
def throttled(pid: int, share: float) -> Iterator[None]:
    """Lets a process run for only this share of the time."""
    is_over = threading.Event()

    def throttle() -> None:
        while share < 1 and not is_over.wait(share * PERIOD_S):
            os.kill(pid, signal.SIGSTOP)
            time.sleep((1 - share) * PERIOD_S)
            os.kill(pid, signal.SIGCONT)

    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def proxy(stack: ExitStack, options: argparse.Namespace, folder: Path, teller: str) -> str:
    """Starts the proxy, and gives its address."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        own = f"127.0.0.1:{probe.getsockname()[1]}"
    command, settings = PROXIES[options.proxy]
    settings = settings.format(own=own, teller=teller, folder=folder, most=options.proxy_limit)
    (folder / "proxy.conf").write_text(settings)
    command += f" {folder}/proxy.conf"
    stack.enter_context(running(options.other_cpus, command, folder / "proxy.log", ""))
    time.sleep(1)
    return own


def offer(
    options: argparse.Namespace, folder: Path, rate: int, start: float, seconds: int
) -> subprocess.Popen[bytes]:
    """Starts callers."""
    cpus = options.caller_cpus or options.other_cpus
    bench = f"taskset -c {cpus} {options.generator or options.kedge} bench --keyed"
    bench += f" --json --cluster {folder}/ledger/cluster.toml --teller {folder}/teller.json"
    bench += f" --rate {rate} --start-at {start:.3f} --seconds {seconds} --drain-seconds 1"
    return subprocess.Popen(f"{bench} {options.bench}".split(), stdout=subprocess.PIPE)


def recovery(options: argparse.Namespace, steady: list[Any], paid_per_s: float) -> dict[str, Any]:
    """How long after the burst the steady callers' backlog could have cleared, and waits were normal.

    Waits are normal from the second on which they stay within twice those before the burst.
    """
    end = BEFORE_S + options.seconds
    backlog = sum(it["offered_per_s"] - it["credited_per_s"] for it in steady[BEFORE_S:end])
    spare_per_s = paid_per_s - options.steady
    calm_ms = steady[1]["final_p99_ms"] or 0
    waits = [it["final_p99_ms"] for it in steady[end : end + options.after_seconds - 2]]
    slow = [second for second, wait in enumerate(waits, 1) if not wait or wait > 2 * calm_ms]
    normal_s = max(slow, default=0)
    return {
        "backlog_needed_s": round(backlog / spare_per_s, 1) if spare_per_s > 0 else None,
        "normal_after_s": normal_s if normal_s < len(waits) else None,
    }


def measure(options: argparse.Namespace, folder: Path, burst: int) -> dict[str, Any]:
    """Makes one run."""
    token = json.loads((folder / "ledger/teller.json").read_text())["token"]
    command = f"{options.kedge} teller --config {folder}/ledger/teller --listen 127.0.0.1:0"
    command, log = f"{command} --threads {options.threads}", folder / "teller.log"
    with ExitStack() as stack:
        teller = stack.enter_context(running(options.teller_cpus, command, log, "http:"))
        stack.callback(teller.kill)
        own = re.findall(r"http://(\S+)", log.read_text())[0]
        address = proxy(stack, options, folder, own) if options.proxy else own
        listing = {"url": f"http://{address}", "token": token}
        (folder / "teller.json").write_text(json.dumps(listing))
        start, seconds = time.time() + 3, BEFORE_S + options.seconds + options.after_seconds
        runs = [offer(options, folder, options.steady, start, seconds)]
        runs += [offer(options, folder, burst, start + BEFORE_S, options.seconds)] if burst else []
        time.sleep(start - time.time())
        with throttled(teller.pid, options.cpu_share):
            time.sleep(start + BEFORE_S + SETTLE_S - time.time())
            used = -cpu_seconds([teller.pid])
            time.sleep(start + BEFORE_S + options.seconds - time.time())
            used += cpu_seconds([teller.pid])
            steady, *others = [json.loads(it.communicate()[0])["timeline"] for it in runs]
        scrape = urllib.request.Request(f"http://{own}/metrics")
        scrape.add_header("Authorization", f"Bearer {token}")
        with urllib.request.urlopen(scrape, timeout=30) as response:
            metrics = response.read().decode()
    paid = [round(it["credited_per_s"]) for it in steady]
    for second, step in enumerate(others[0] if others else [], BEFORE_S):
        if second < len(paid):
            paid[second] += round(step["credited_per_s"])
    during = paid[BEFORE_S + SETTLE_S : BEFORE_S + options.seconds]
    calls = re.findall(r'call_seconds_count\{operation="(\w+)",status="(\d+)"\} (\d+)', metrics)
    return {
        "offered_per_s": options.steady + burst,
        "paid_per_s": round(sum(during) / len(during)),
        **recovery(options, steady, sum(during) / len(during)),
        "teller_cores": round(used / len(during), 2),
        "paid_by_second": paid,
        "steady_p99_ms_by_second": [it["final_p99_ms"] for it in steady],
        "calls": {f"{operation} {status}": int(count) for operation, status, count in calls},
        "writes": {it: int(count) for it, count in re.findall(r'result="(\w+)"\} (\d+)', metrics)},
        "shed_connections": sum(map(int, re.findall(r"shed_connections_total (\d+)", metrics))),
        "load": round(os.getloadavg()[0], 1),
    }


def main() -> None:
    """Makes all the runs on one ledger."""
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add, (first, *others) = parser.add_argument, map(str, sorted(os.sched_getaffinity(0)))
    add("--kedge", default=os.environ.get("KEDGE", "target/release/kedge"), help="or set KEDGE")
    add("--generator", help="another build, for `kedge bench` alone")
    add("--dev", default="--shards 1 --proof-ms 1", help="flags for `kedge dev`")
    add("--bench", default="--workload scatter --reads 1,1,0.01", help="flags for `kedge bench`")
    add("--threads", type=int, default=1, help="of the teller")
    add("--cpu-share", type=float, default=1, help="of the time that the teller runs")
    add("--teller-cpus", default=first, help="where the teller runs, as for taskset")
    add("--other-cpus", default=",".join(others), help="where everything else runs")
    add("--caller-cpus", help="where the callers run, if elsewhere")
    add("--proxy", choices=PROXIES)
    add("--proxy-limit", type=int, default=0, help="the most calls that it passes on at once")
    add("--steady", type=int, required=True, help="payments a second")
    add("--burst", type=int, action="append", required=True, help="further payments a second")
    add("--seconds", type=int, default=12, help="of each burst")
    add("--after-seconds", type=int, default=0, help="of steady load alone")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        dev = f"{options.kedge} dev --dir {folder}/ledger --custodial --accounts 100000"
        dev += f" --balance 1000000000 {options.dev}"
        with running(options.other_cpus, dev, folder / "dev.log", "ready:"):
            for burst in options.burst:
                print(json.dumps(measure(options, folder, burst)), flush=True)


if __name__ == "__main__":
    main()
