"""Upgrades a ledger of `kedge dev` from one real build to another, under load, and times it.

The folder is changed for good. Clients run the new build throughout. To compare with a plain
restart, give the old build twice.
"""

import argparse
import json
import time
from contextlib import ExitStack
from pathlib import Path

from .ledger import Json, Ledger
from .questions import differences, get, omit

LOAD = "bench --workload peak --rate 200 --seconds 30 --drain-seconds 200 --json"
CHECK = "node --check --config ledger/nodes/shard-0-0 --data ledger/data/shard-0-0"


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
    with ExitStack() as clients:
        with old.running():
            answers = {path: get(old, path) for path in oldest_questions(old)}
            load = clients.enter_context(new.start(LOAD))
            time.sleep(10)
            if new.binary != old.binary:
                began = time.monotonic()
                new.kedge(CHECK)
                report["check_s"] = since(began)
            stopped = time.monotonic()
        # A ledger keeps its teller. One that has none gets none, since that would take time.
        is_as_before = new.binary == old.binary or (old.folder / "ledger/teller").exists()
        with new.running("" if is_as_before else "--no-teller"):
            new.ask("pay 0 1 1")
            report["payment_s"] = since(stopped)
            for path, before in answers.items():
                after = get(old, path)
                assert not list(differences(omit(before, "next more"), after, path)), after
            report["oldest_history_s"] = since(stopped)
            new.ask("wait")
            report["healthy_s"] = since(stopped)
            counts = json.loads(load.communicate()[0])
            assert load.returncode == 0, counts
            assert new.ask("audit")["ok"]
    report["longest_final_ms"] = counts["final_ms"]["max"]
    return report | {name: counts[name] for name in ("offered", "credited", "unknown")}


def oldest_questions(ledger: Ledger) -> list[str]:
    """The outcome of the first payment, and the first line of its payer's statement."""
    cursor = "0.0"
    transfers: list[Json] = []
    # The openings of a teller's lanes come before any payment.
    while not transfers:
        page = ledger.http(f"/v1/shards/0/feed?from={cursor}&limit=1000")
        assert page["records"], "shard 0 has made no payment"
        transfers = [it["transfer"] for it in page["records"] if "transfer" in it]
        cursor = page["next"]
    payer, nonce = transfers[0]["payer"], transfers[0]["nonce"]
    return [f"/v1/payments/{payer}/{nonce}", f"/v1/accounts/{payer}/statement?limit=1"]


def since(moment: float) -> float:
    return round(time.monotonic() - moment, 1)


if __name__ == "__main__":
    main()
