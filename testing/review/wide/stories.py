"""What happens to the regions and the store under the keyed callers and the market."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from ..api import until
from ..keyed.callers import new_content, new_key
from ..keyed.cast import RICH
from ..keyed.stories import Storm, lost_indexes
from ..keyed.tellers import NAMES, Json, is_transient
from . import rebuilding, s3


def region_dies(storm: Storm) -> None:
    """The leaders' region loses power, and comes back."""
    ledger = storm.ledger
    nodes = ledger.region(ledger.leading_zone())
    with storm.operating():
        with ledger.unplugged(nodes):
            ledger.stop(*nodes)
            outlast(storm, 12)
        storm.start(*nodes)


def region_is_cut_off(storm: Storm) -> None:
    """Its members go on running, and callers go on asking them."""
    with storm.operating(), storm.ledger.parted(storm.ledger.leading_zone()):
        outlast(storm, 12)


def regions_flap(storm: Storm) -> None:
    with storm.operating():
        for _ in range(6):
            with storm.ledger.parted(random.choice("aabbc")):
                time.sleep(random.uniform(0.5, 3))


def two_regions_part(storm: Storm) -> None:
    with storm.operating(), storm.ledger.parted("a", "b"):
        outlast(storm, 12)


def region_is_lossy(storm: Storm) -> None:
    with storm.operating(), storm.ledger.lossy(storm.ledger.leading_zone()):
        outlast(storm, 12)


def outlast(storm: Storm, seconds: float) -> None:
    """A fault lasts that long, and until both shards have made new blocks final in spite of it."""
    end = time.monotonic() + seconds
    for shard in range(2):
        storm.see_progress(shard)
    time.sleep(max(0, end - time.monotonic()))


def store_fails(storm: Storm) -> None:
    """In each way in turn, while old history is read, and a member fills an empty disk from it."""
    ledger = storm.ledger
    node = random.choice(ledger.members(random.randrange(2)))
    for fault in s3.FAULTS:
        storm.note("store", fault)
        with storm.operating(), ledger.store.failing(fault):
            ledger.stop(node)
            shutil.rmtree(ledger.data(node))
            storm.start(node)
            began = time.monotonic()
            outlast(storm, 8)
            storm.record.write("store failed", began=began, fault=fault)


def keys_without_indexes(storm: Storm) -> None:
    """Used keys are read all the while that a shard's members have lost their rows."""
    used = [it for it in storm.callers.old[:300] if "to" in it[1]]
    used = [it for it in used if read_key(storm, it)["code"] == 200]
    lost_indexes(storm)
    with ThreadPoolExecutor(17) as threads:
        healing = threads.submit(storm.heal)
        while not healing.done():
            for it in threads.map(lambda it: read_key(storm, it), random.choices(used, k=64)):
                holds = it["code"] == 200 or is_transient(it["code"])
                storm.record.expect(holds, "D109", "a used key was called unused", holds or it)
        healing.result()


def read_key(storm: Storm, used: tuple[str, Json]) -> Json:
    return storm.tellers.status(int(used[1]["from"]), used[0])


def teller_is_stopped(storm: Storm) -> None:
    """Its calls wait for finality, which cannot come until after the signal."""
    tellers, ledger, name = storm.tellers, storm.ledger, NAMES[0]
    calls = {new_key(): new_content(it) for it in RICH * 8}
    calls = {key: it for key, it in calls.items() if "to" in it}

    def pay(key: str) -> Json:
        return tellers.pay(key, calls[key] | {"timeout_ms": 60_000}, teller=name)

    def have_arrived() -> bool:
        return all(read_key(storm, it)["code"] == 200 for it in calls.items())

    ledger.insist("proof-cost", 6000)
    with ThreadPoolExecutor(len(calls)) as threads:
        answers = threads.map(pay, calls)
        until(have_arrived, "the calls to arrive")
        signalled, process = time.monotonic(), tellers.processes.pids[name]
        tellers.processes.stop(name, number=signal.SIGTERM)
        for it in answers:
            if it["ended"] > signalled:
                has_waited = it["code"] and "transfer" in it["reply"]
                holds = it["code"] in (200, 402) or (has_waited and it["ended"] - it["began"] >= 60)
                storm.record.expect(holds, "D106", "a call was dropped, or cut short", it)
    codes = [it.wait() for it in tellers.processes.children if it.pid == process]
    storm.record.expect(codes[-1] == 0, "D106", "a teller did not exit cleanly", codes)
    ledger.insist("proof-cost", 30)
    tellers.start(name)


REGIONS = [region_dies, region_is_cut_off, regions_flap, two_regions_part, region_is_lossy]
REBUILDS = [rebuilding.old_machines_restart, rebuilding.old_machines_wake]
STORIES: dict[str, Callable[[Storm], None]] = {
    it.__name__: it
    for it in [*REBUILDS, keys_without_indexes, store_fails, *REGIONS, teller_is_stopped]
}
