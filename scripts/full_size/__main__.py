"""One step of the full-size run. It starts no program on any machine but this one."""

import argparse
import sys
from dataclasses import replace
from pathlib import Path

from .machine import Machine
from .plan import FULL_ACCOUNTS, FULL_SHARDS, SEATS, Plan
from .report import report
from .runs import RUNS, count, send
from .times import print_times


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m scripts.full_size", description=__doc__)
    parser.add_argument("--kedge", default="target/release/kedge")
    steps = parser.add_subparsers(dest="step", required=True)

    add = steps.add_parser("plan", help="make the folder that every machine needs").add_argument
    add("folder", type=Path)
    add("--main", nargs=SEATS, required=True, metavar="HOST@ZONE")
    add("--members", nargs="+", required=True, metavar="HOST@ZONE", help="zone by zone")
    add("--verifiers", nargs="*", default=[], metavar="HOST@ZONE")
    add("--fronts", nargs="+", required=True, metavar="HOST", help="for tellers")
    add("--generators", nargs="+", metavar="HOST", help="for the load; default: the fronts")
    add("--stores", nargs="+", required=True, metavar="HOST", help="for the object store")
    add("--tellers-per-front", type=int, default=1)
    add("--accounts", type=int, help="default: a billion for 64 shards, and in proportion")
    add("--force", action="store_true", help="allow several seats of a committee on one host")

    machine = argparse.ArgumentParser(add_help=False)
    machine.add_argument("folder", type=Path, help="this machine's copy")
    machine.add_argument("host", help="this machine, as the plan names it")
    machine.add_argument("--out", type=Path, required=True, help="for logs and results")
    steps.add_parser("store", parents=[machine], help="run its part of the object store")
    add = steps.add_parser("nodes", parents=[machine], help="run its nodes").add_argument
    add("--set", action="append", default=[], metavar="KEY=VALUE")
    steps.add_parser("bootstrap", parents=[machine], help="on one front: start the ledger")
    steps.add_parser("tellers", parents=[machine], help="run its tellers")
    steps.add_parser("count", parents=[machine], help="on all generators, before and after a run")
    add = steps.add_parser("run", parents=[machine], help="on all generators at once").add_argument
    add("run", choices=RUNS)
    add("--start", type=int, required=True, metavar="UNIX_TIME")
    add("--routed", action="store_true", help="each generator calls one front's tellers")
    add("--seconds", type=int)
    add("--rate", type=int, help="as for 64 shards")
    add("--flags", help="for `kedge bench`, in place of the run's own")

    add = steps.add_parser("report", help="print each run's figures").add_argument
    add("results", type=Path, help="holds every machine's --out folder")
    add = steps.add_parser("times", help="print where each run's time went").add_argument
    add("results", type=Path, help="as for `report`")
    options = parser.parse_args()
    if options.step == "plan" and len(options.members) % SEATS:
        parser.error(f"give {SEATS} members for each shard")
    return options


def main() -> None:
    it = parse()
    if it.step == "plan":
        hosts = (it.fronts, it.tellers_per_front, it.generators or it.fronts, it.stores)
        plan = Plan(it.main, it.members, it.verifiers, *hosts)
        accounts = it.accounts or FULL_ACCOUNTS * len(plan.shards) // FULL_SHARDS
        return plan.write(it.folder, it.kedge, accounts, ["--force"] * it.force)
    if it.step == "times":
        return print_times(it.results)
    if it.step == "report":
        sys.exit(0 if report(it.kedge, it.results) else "some balances were wrong, or not checked")
    it.out.mkdir(parents=True, exist_ok=True)
    machine = Machine(it.kedge, it.folder, it.host, it.out)
    match it.step:
        case "store":
            machine.run_store()
        case "nodes":
            machine.run_nodes(it.set)
        case "bootstrap":
            machine.bootstrap()
        case "tellers":
            machine.run_tellers()
        case "count":
            count(machine)
        case "run":
            given = {name: getattr(it, name) for name in ("seconds", "rate", "flags")}
            changes = {name: value for name, value in given.items() if value}
            send(machine, replace(RUNS[it.run], **changes), it.start, is_routed=it.routed)
    return None


if __name__ == "__main__":
    main()
