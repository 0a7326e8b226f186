"""What happens to the ledger and the tellers while the watchers pay."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..api import until
from ..keyed.tellers import NAMES
from ..ledger import hidden, shell
from ..trials import stores
from ..trials.trial import Trial, report, tried
from .healing import spares
from .watchers import CROWD

#: On two different shards.
CLOSED = [990, 991]
#: Payments a second. The last is far more than the tellers' six threads take on any machine.
FLOOD_RATES = [50_000, 125_000, 333_333, 1_000_000]


def crowd(trial: Trial, rate: int, seconds: int) -> list[object]:
    """The flags of a load among the accounts that no watcher has.

    Now and then half of it comes back, so a channel has more exceptions than a range can list.
    """
    rows = ["at_us,from,to,amount"]
    for at_us in range(0, seconds * 10**6, 10**6 // rate):
        payer, payee = random.sample(range(1, CROWD), 2)
        comes_back = at_us // 10**6 % 10 < 3 and random.random() < 0.5
        rows.append(f"{at_us},{payer},{random.choice(CLOSED) if comes_back else payee},1")
    (trace := trial.folder / f"trace-{rate}.csv").write_text("\n".join(rows) + "\n")
    return ["--trace", trace, "--keyed", *(f"--teller={it}" for it in trial.tellers.files())]


def leader(trial: Trial, committee: int | str) -> str:
    return str(trial.ledger.status()[committee]["leader"] or trial.ledger.members(committee)[0])


def move_some(trial: Trial, count: int) -> None:
    def move(account: int) -> None:
        trial.ledger.cli("move", account, "--to", random.randrange(trial.shards), "--timeout", 3)

    with ThreadPoolExecutor(count) as threads:
        list(threads.map(move, random.sample(trial.movers, count)))


@contextmanager
def paused(trial: Trial, nodes: list[str]) -> Iterator[None]:
    for it in nodes:
        trial.ledger.send(it, signal.SIGSTOP)
    yield
    for it in nodes:
        trial.ledger.send(it, signal.SIGCONT)


def calm(_: Trial) -> None:
    time.sleep(5)


def moves(trial: Trial) -> None:
    """Credits are forwarded, and keys are left at former homes."""
    for _ in range(6):
        move_some(trial, 16)


def deposed(trial: Trial) -> None:
    """A leader and a follower are cut off from every other node, and tellers still reach them."""
    ledger = trial.ledger
    for shard in range(trial.shards):
        first = leader(trial, shard)
        inside = [first, random.choice([it for it in ledger.members(shard) if it != first])]
        outside = [it for it in ledger.argv if it not in inside]
        ledger.cut(inside, outside)
        ledger.cut(outside, inside)
        time.sleep(4)
        for node in ledger.argv:
            ledger.mend(node)
        ledger.wait()


def laggards(trial: Trial) -> None:
    """Two members sleep through some blocks, and wake with old questions in their sockets."""
    for _ in range(5):
        with paused(trial, random.sample(trial.ledger.members(random.randrange(trial.shards)), 2)):
            time.sleep(random.uniform(0.3, 2))
        time.sleep(0.3)


def hiccups(trial: Trial) -> None:
    """Leaders, followers and verifiers stall for about as long as it takes to ask another."""
    nodes = list(trial.ledger.argv) + [leader(trial, it) for it in range(trial.shards)] * 3
    for _ in range(30):
        with paused(trial, random.sample(nodes, 2)):
            time.sleep(random.uniform(0.02, 0.5))


def wiped(trial: Trial) -> None:
    """Members come back with empty disks, and so know only the newest credits by heart."""
    ledger = trial.ledger
    for shard in range(trial.shards):
        ledger.stop(*(nodes := random.sample(ledger.members(shard), 2)))
        for node in nodes:
            shutil.rmtree(ledger.argv[node][ledger.argv[node].index("--data") + 1])
            ledger.start(node)
        ledger.wait()
        ledger.cli("lead", nodes[0])


def crashes(trial: Trial) -> None:
    """Leaders crash, and then a whole shard does, so the tellers' links are made anew."""
    ledger = trial.ledger
    for nodes in [[leader(trial, it) for it in ledger.status()], ledger.members(1)]:
        ledger.stop(*nodes)
        time.sleep(0.5)
        for node in nodes:
            ledger.start(node)
        ledger.wait()
        time.sleep(1)


def links_fail(trial: Trial) -> None:
    """The tellers' connections to a leader and a follower are reset, fall silent and crawl."""
    ledger = trial.ledger
    for shard in range(trial.shards):
        nodes = {leader(trial, shard), random.choice(ledger.members(shard))}
        hosts = [ledger.hosts[it] for it in nodes]
        for _ in range(20):
            host = random.choice(hosts)
            with ledger.unreachable([host]):
                time.sleep(random.choice([0, 0.02]))
                shell("ss", "--tcp", "--kill", "dst", host)
            time.sleep(random.uniform(0, 0.15))
        with ledger.unreachable(hosts):
            time.sleep(random.choice([1, 5]))
        with ledger.slow_to_reach(hosts):
            time.sleep(3)


def tellers_fail(trial: Trial) -> None:
    """A teller that wakes has old answers in its sockets, and one that starts knows nothing."""
    processes = trial.tellers.processes
    for name in NAMES:
        processes.send(name, signal.SIGSTOP)
        time.sleep(random.uniform(0.5, 2))
        processes.send(name, signal.SIGCONT)
        time.sleep(0.3)
        processes.stop(name, number=random.choice([signal.SIGKILL, signal.SIGTERM]))
        trial.tellers.start(name)


def start_of_loss(trial: Trial, shard: int) -> float:
    """The present time, once all that the shard has acknowledged by then is final, and so safe."""
    began, ledger = time.monotonic(), trial.ledger
    sealed = until(lambda: ledger.status()[shard]["sealed"], "a shard's height")
    until(lambda: (ledger.status()[shard]["anchored"] or 0) > sealed, "its next anchor")
    return began


def rebuild_shard(trial: Trial, shard: int, began: float) -> None:
    lost_by = stores.rebuild(trial, shard)
    # No bucket leaves until the shard has made its lost credits again.
    for home in (shard, (shard + 1) % trial.shards):
        trial.ledger.insist("move", CROWD - 1, "--to", home)
    trial.record.write("rebuilt", began=began, lost_by=lost_by)


def rebuild_behind_the_store(trial: Trial) -> None:
    """The store stalls just before a shard is lost, so only main members have its last final blocks."""
    ledger, shard = trial.ledger, random.randrange(trial.shards)
    store, members = trial.folder / "objects", ledger.members(shard)
    began = start_of_loss(trial, shard)
    with hidden(store):
        time.sleep(random.uniform(0.6, 1.5))
        for node in members:
            ledger.send(node, signal.SIGSTOP)
    rebuild_shard(trial, shard, began)


def rebuild(trial: Trial) -> None:
    """A shard loses debits, credits and closings that were not final, and uses their numbers again.

    One teller sleeps through it all.
    """
    ledger, shard = trial.ledger, random.randrange(trial.shards)
    sleeper, began = random.choice(NAMES), start_of_loss(trial, shard)
    ledger.insist("proof-cost", 8000, "--shard", shard)
    time.sleep(1.5)
    trial.tellers.processes.send(sleeper, signal.SIGSTOP)
    rebuild_shard(trial, shard, began)
    trial.tellers.processes.send(sleeper, signal.SIGCONT)
    time.sleep(2)
    move_some(trial, 6)


def overload(trial: Trial) -> None:
    """Callers who retry offer the tellers more single payments and reads, until it is too many."""

    def admitted_share(rate: int) -> float:
        flags = [*crowd(trial, rate, 5), "--reads", "1,1,0.01", "--drain-seconds", 2]
        share = float(report(trial.bench(*flags))["admitted_share"])
        print(f"{share:.0%} of {rate} a second were admitted", flush=True)
        return share

    tried(any(admitted_share(it) < 0.9 for it in FLOOD_RATES), "overload")


FAULTS = [calm, moves, deposed, laggards, hiccups, spares, wiped, crashes, links_fail, tellers_fail]
STORIES: dict[str, Callable[[Trial], None]] = {
    it.__name__: it for it in [*FAULTS, rebuild, rebuild_behind_the_store, overload]
}
