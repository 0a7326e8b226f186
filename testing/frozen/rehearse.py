"""Upgrades a ledger of `kedge dev` from one real build to another, under load, and times it.

The folder is changed for good. Clients run the old build throughout. To compare with a plain
restart, give the old build twice.
"""

import argparse
import json
import time
from contextlib import ExitStack
from pathlib import Path

from .ledger import Json, Ledger
from .questions import differences


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the `kedge` that made the ledger")
    parser.add_argument("new", type=Path, help="the `kedge` to upgrade to")
    parser.add_argument("folder", type=Path, help="a folder with a stopped ledger in `ledger/`")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    old, new = Ledger(arguments.old.resolve(), folder), Ledger(arguments.new.resolve(), folder)
    print(json.dumps(rehearse(old, new)))


def rehearse(old: Ledger, new: Ledger) -> Json:
    """Returns the seconds from stopping the old build until each thing works again."""
    report: Json = {}
    bench = "bench --workload peak --rate 200 --seconds 30 --drain-seconds 200 --json"
    with ExitStack() as clients:
        with old.running():
            payer = old.http("/v1/shards/0/feed?from=0.0&limit=1")["records"][0]["transfer"][
                "payer"
            ]
            path = f"/v1/accounts/{payer}/statement?limit=100"
            lines = old.http(path)["lines"]
            load = clients.enter_context(old.start(bench))
            time.sleep(10)
            if new.binary != old.binary:
                began = time.monotonic()
                new.kedge(
                    "node --check --config ledger/nodes/shard-0-0 --data ledger/data/shard-0-0"
                )
                report["check_s"] = since(began)
            stopped = time.monotonic()
        with new.running():
            old.ask("pay 0 1 1 --wait final")
            report["payment_s"] = since(stopped)
            assert not list(differences(lines, old.http(path)["lines"][: len(lines)], path))
            report["oldest_statement_s"] = since(stopped)
            new.ask("wait")
            report["healthy_s"] = since(stopped)
            counts = json.loads(load.communicate()[0])
            assert load.returncode == 0, counts
            assert old.ask("audit")["ok"]
    return report | {name: counts[name] for name in ("offered", "credited", "unknown")}


def since(moment: float) -> float:
    return round(time.monotonic() - moment, 1)


if __name__ == "__main__":
    main()
