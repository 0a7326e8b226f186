"""Provers and gatherers that are killed or paused while they burn a proof's cost."""

import random
import signal
import time
from contextlib import suppress
from pathlib import Path

from .ledger import SETTINGS, counters
from .seats import line_up

#: Long enough to aim at, and short enough that a leader still finds cutting worth while.
COST_MS = 300
#: Short enough to leave followers idle, as backups need.
BACKED_UP_COST_MS = 100


def is_proving(pid):
    with suppress(OSError):
        return any("(prove) R" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/stat"))
    return False


def watch(ledger, shard):
    """Whether blocks are being cut, and the followers, with the one that gathers most first."""
    before = counters(ledger.status()[shard])
    time.sleep(1)
    after = counters(status := ledger.status()[shard])

    def rise(node, name):
        return after[node][name] - before[node][name]

    followers = [it for it in ledger.members(shard) if it != status["leader"]]
    followers.sort(key=lambda it: -rise(it, "proofs_made"))
    return any(rise(it, "blocks_cut") > 0 for it in ledger.members(shard)), followers


def interrupt(faults, shard, is_gatherer, is_killed):
    """The fault's name says what it was seen to hit, so that a run of misses does not count."""
    ledger = faults.ledger
    for _ in range(10 if ledger.settings["proof"]["segments"] > 1 else 1):
        is_cut, followers = watch(ledger, shard)
        if is_cut:
            break
    victim = followers[0] if is_gatherer else random.choice(followers[1:])
    end = time.monotonic() + 3
    while not (is_hit := is_proving(ledger.pids[victim])) and time.monotonic() < end:
        time.sleep(0.005)
    if is_killed:
        ledger.stop(victim)
    else:
        ledger.send(victim, signal.SIGSTOP)
    who = "gatherer" if is_gatherer and is_cut else "prover"
    when = "while idle" if not is_hit else "in a segment" if is_cut else "in a whole proof"
    faults.note(f"{who} {'killed' if is_killed else 'paused'} {when}", victim)
    time.sleep(random.uniform(0.2, 2))
    if is_killed:
        faults.start(victim)
    else:
        ledger.send(victim, signal.SIGCONT)
    ledger.wait(victim)


def torment(faults, shard, rounds):
    for _ in range(rounds):
        for is_gatherer in (True, False):
            for is_killed in (False, True):
                faults.ledger.insist("proof-cost", COST_MS, "--shard", shard)
                interrupt(faults, shard, is_gatherer, is_killed)
    faults.ledger.insist("proof-cost", SETTINGS["proof"]["cpu_ms"], "--shard", shard)


def lose_zones(faults, rounds):
    """Two seats of every committee go at one instant, the leaders among them, while proofs run."""
    ledger = faults.ledger
    ledger.insist("proof-cost", COST_MS)
    for is_killed in [True, False] * (rounds // 2):
        victims = [it for each in ledger.status() for it in line_up(faults, each)[:2]]
        catch_proving(ledger, victims)
        for it in victims:
            ledger.send(it, signal.SIGKILL if is_killed else signal.SIGSTOP)
        faults.note(f"two of every committee {'killed' if is_killed else 'paused'}", *victims)
        if random.random() < 0.5:
            for it in (0, 1):
                faults.see_progress(it)
        else:
            # They come back while the deputies are still at work.
            time.sleep(random.uniform(0.2, 0.8))
        bring_back(faults, victims, is_killed)
    ledger.insist("proof-cost", SETTINGS["proof"]["cpu_ms"])


def lose_followers(faults, shard, rounds):
    """One after another, in mid-proof. The first loss makes the leader back up the later proofs."""
    ledger = faults.ledger
    ledger.insist("proof-cost", BACKED_UP_COST_MS, "--shard", shard)
    has_seen_backup = False
    for turn, is_killed in enumerate([False, True] * (5 * rounds)):
        # Provers that are short of CPU make no backups, so a busy machine can need more rounds.
        if turn >= rounds and has_seen_backup:
            break
        leader, *followers = line_up(faults, shard)
        before, end = hedged(faults, leader), time.monotonic() + 3
        while hedged(faults, leader) <= before and time.monotonic() < end:
            time.sleep(0.02)
        has_backup = hedged(faults, leader) > before
        has_seen_backup |= has_backup
        when = "beside a backup" if has_backup else "with no backup"
        victim = catch_proving(ledger, followers)
        ledger.send(victim, signal.SIGKILL if is_killed else signal.SIGSTOP)
        faults.note(f"a prover lost {when}", victim)
        time.sleep(1)
        bring_back(faults, [victim], is_killed)
    ledger.insist("proof-cost", SETTINGS["proof"]["cpu_ms"], "--shard", shard)


def catch_proving(ledger, nodes):
    """The first that is seen in a proof, or any of them after three seconds."""
    end = time.monotonic() + 3
    while time.monotonic() < end:
        if found := [it for it in nodes if is_proving(ledger.pids[it])]:
            return found[0]
        time.sleep(0.005)
    return nodes[0]


def hedged(faults, node):
    return faults.status_of(node).get("counters", {}).get("proofs_hedged", 0)


def bring_back(faults, victims, are_killed):
    if are_killed:
        faults.ledger.stop(*victims)
        faults.start(*victims)
    else:
        for it in victims:
            faults.ledger.send(it, signal.SIGCONT)
    faults.heal()
