"""python -m testing.review.keyed [STORY...]. README.md says what it does."""

import argparse
import gc
import json
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from ..api import Api, Record, load
from ..keeper import enter_namespace, keep
from ..ledger import DevLedger, Ledger, NetworkedLedger, counters
from ..promises.verdict import print_breaches, print_promises
from ..wide import judge as wide
from ..wide.ledger import WideLedger
from ..wide.stories import STORIES as WIDE
from ..wide.webhooks import Webhooks
from . import falsify
from .accountant import Accountant
from .attempts import by_key
from .callers import Callers
from .case import Case
from .cast import ACCOUNTS, WAITERS
from .judge import judge
from .market import falsify as market_lies
from .market.imports import imports
from .market.judge import judge as judge_market
from .market.readers import Readers
from .market.traders import Traders
from .stories import STORIES as FAULTS
from .stories import Storm
from .tellers import Tellers
from .upgrade import Upgrade

SHARDS = 2
STORIES = FAULTS | {"imports": imports}
QUICK = ["tokens", "moves", "faults", "faults", "lost_indexes", "faults", "blackout"]
WHOLE = [name for it in list(STORIES)[1:] for name in ("faults", "faults", it)] + QUICK
ALL_STORIES = STORIES | WIDE


def exercise(ledger: Ledger, flags: argparse.Namespace) -> None:
    record = Record(flags.dir / "record.jsonl")
    usual = QUICK if flags.quick else [*WIDE, "imports", "faults"] if flags.wide else WHOLE
    stories = [(it, ALL_STORIES[it]) for it in flags.stories or usual]
    api, tellers = Api(ledger.cluster_file, record), Tellers(ledger, record)
    callers = Callers(api, tellers)
    accountant, storm = Accountant(api, callers.wary), Storm(callers)
    callers.open_accounts(WAITERS if flags.wide else ())
    if flags.upgrade_from:
        upgrade = Upgrade(storm, flags.kedge)
        upgrade.use_old_ledger(callers)
        upgrade.run_under(callers)
    tellers.open()
    if flags.http2:
        tellers.use_http2()
    traders = Traders(api, tellers, callers.wary)
    traders.open()
    readers, storm.traders = Readers(traders), list(traders.numbers.values())
    paced: list[tuple[Callable[[], object], float]] = [
        (accountant.read_something, 0.1),
        (readers.audit, 2),
    ]
    paced += [(it, 0.2) for it in [*traders.steps(), *readers.steps()]]
    if flags.wide:
        webhooks = Webhooks(ledger, record, storm.traders[:4])
        paced.append((webhooks.crash, 10))
    roles = callers.roles()
    roles += [partial(callers.repeat, *it) for it in paced]
    with ThreadPoolExecutor(len(roles)) as threads:
        running = [threads.submit(it) for it in roles]
        try:
            for name, story in stories:
                storm.note("story", name)
                story(storm)
                storm.heal()
                record.write("story", name=name)
                for role in running:
                    if role.done():
                        role.result()
                time.sleep(1)
        except RuntimeError:
            traceback.print_exc()  # The callers may take minutes to give up.
            raise
        finally:
            callers.over.set()
        for role in running:
            role.result()
    callers.settle()
    traders.settle()
    readers.await_rest()
    known = {*ACCOUNTS, *WAITERS, *traders.issuers, *traders.numbers.values(), *storm.imported}
    readers.await_empty_tills(known)
    readers.await_rest()
    accountant.close_books(SHARDS)
    events = readers.close(accountant)
    if flags.wide:
        webhooks.finish(events)
    if flags.evict or flags.wide:
        counts = [it for shard in range(SHARDS) for it in counters(ledger.status()[shard]).values()]
        evicted = sum(it["blocks_evicted"] for it in counts)
        record.expect(evicted, "B59", "none of the history that was read had been evicted")
    tellers.processes.close()
    for log in [*ledger.folder.glob("logs/*"), *tellers.folder.glob("logs/*")]:
        panics = [it for it in log.read_text(errors="replace").splitlines() if "panicked" in it]
        record.expect(not panics, "B17", f"{log.name} tells of a panic", panics[:3])


def run(flags: argparse.Namespace) -> None:
    kind = WideLedger if flags.wide else NetworkedLedger if flags.network else DevLedger
    ledger: Any = kind(flags.upgrade_from or flags.kedge, flags.dir / "ledger")
    # Small index files, so that keys are soon on the disk and their files are merged.
    ledger.settings["store"] = {"index_memtable_bytes": 65536}
    if flags.wide:
        ledger.settings["objects"] |= {"sync_ms": 500}
    elif not flags.upgrade_from:
        (store := flags.dir / "objects").mkdir()
        ledger.settings["objects"] = {"url": f'"{store}"', "sync_ms": 500}
    if flags.evict or flags.wide:
        # A member indexes about one such table of stored blocks a second.
        ledger.settings["store"] = {"index_memtable_bytes": 2**20, "archive_segment_heights": 16}
        ledger.settings["objects"]["local_blocks"] = 32
    try:
        ledger.open(SHARDS)
        exercise(ledger, flags)
    finally:
        ledger.close()


def print_counts(case: Case) -> None:
    keys = by_key(case.entries)
    answers = Counter(
        it.problem or it.reply.get("status", "no answer") for key in keys.values() for it in key
    )
    print("stories:", *(it["name"] for it in case.calls["story"]))
    print(f"{len(keys)} keys, {answers.total()} attempts:", dict(answers.most_common()))
    deals = {it["key"]: it["deal"]["kind"] for it in case.calls["deal"]}
    print("deals:", dict(Counter(deals.values())))
    print(
        "events:",
        dict(Counter(it["type"] for all in case.calls["all events"] for it in all["events"])),
    )
    print("books:", dict(Counter(it["kind"] for f in case.calls["feed"] for it in f["records"])))


def pronounce(flags: argparse.Namespace) -> int:
    """1 if a promise is broken, 2 if the run or the judge was at fault, and otherwise 0."""
    gc.set_threshold(10**6)  # A record is millions of small objects.
    lines = load(flags.dir)
    entries = [json.loads(it) for it in lines]
    if flags.wide:
        entries = wide.without_what_may_be_lost(entries)
        lines = [json.dumps(it, separators=(",", ":")) for it in entries]
    case = judge(entries)
    print_counts(case)
    for other in (judge_market(entries), wide.judge(entries)):
        case.checks += other.checks
        for promise, breaches in other.broken.items():
            case.broken[promise] += breaches
    print_breaches(case.broken)
    print_promises(case.checks, case.broken, only_checked=True)
    if case.broken:
        return 1
    if not case.calls["all events"]:
        return 2
    caught = partial(falsify.all_are_caught, lines, may_be_short=flags.quick or flags.stories)
    are_keyed_caught = caught(falsify.Forgery, judge, falsify.LIES)
    are_market_caught = caught(market_lies.Forgery, judge_market, market_lies.LIES)
    are_wide_caught = not flags.wide or caught(wide.Forgery, wide.judge, wide.LIES)
    return 0 if are_keyed_caught and are_market_caught and are_wide_caught else 2


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="python -m testing.review.keyed")
    add = parser.add_argument
    add("stories", nargs="*", help=f"only these, in this order: {', '.join(ALL_STORIES)}")
    add("--kedge", type=path, default="target/release/kedge", help="the program under review")
    add("--dir", type=path, help="the record's folder, which is then kept")
    add("--quick", action="store_true", help="a few stories, as in CI")
    add("--network", action="store_true", help="give each node a namespace, and cut links too")
    add("--http2", action="store_true", help="call two of the tellers over HTTP/2, through HAProxy")
    add("--judge", action="store_true", help="only judge the record that is in --dir")
    add = parser.add_mutually_exclusive_group().add_argument
    add("--wide", action="store_true", help="three regions, S3, rebuilds and webhooks")
    add("--evict", action="store_true", help="leave all but recent history to the object store")
    add("--upgrade-from", type=path, help="begin with this program, a build of 9ce1192c")
    flags = parser.parse_args()
    if unknown := set(flags.stories) - set(ALL_STORIES if flags.wide else STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    if flags.judge:
        return pronounce(flags)
    keep()
    if flags.network or flags.wide:
        enter_namespace()
    is_kept = bool(flags.dir)
    flags.dir = flags.dir or Path(tempfile.mkdtemp(prefix="kedge-keyed-"))
    flags.dir.mkdir(exist_ok=True)
    print(f"The record and the logs are in {flags.dir}, and are kept if anything is wrong.")
    try:
        run(flags)
    except (OSError, RuntimeError):
        traceback.print_exc()
    if (code := pronounce(flags)) == 0 and not is_kept:
        shutil.rmtree(flags.dir)
    return code


if __name__ == "__main__":
    sys.exit(main())
