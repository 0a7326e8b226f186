"""The stories of docs/internals/seats.md, in which two seats are excused."""

import random
import shutil
import signal
import time

from .api import until
from .ledger import statuses


def wait_for_excused(ledger, committee, count):
    def agree():
        found = statuses(ledger.status()[committee]).values()
        return sum(len(it["excused"]) == count for it in found) >= (3 if count else 5)

    until(agree, f"{count} seats of committee {committee} to be excused")


def line_up(faults, committee):
    """The members in a random order but for the leader, who is first, once all five are active."""

    def leader():
        found = statuses(status := faults.ledger.status()[committee]).values()
        is_whole = sum(not it["excused"] and not it["called"] for it in found) == 5
        return is_whole and status["leader"]

    first = until(leader, f"five active seats in committee {committee}")
    return sorted(random.sample(faults.ledger.members(committee), 5), key=lambda it: it != first)


def cut_off_and_excuse(faults, committee):
    """Gives the three that stay, and the two that are away."""
    members = random.sample(faults.ledger.members(committee), 5)
    wait_for_excused(faults.ledger, committee, 0)
    faults.partition(members[:3], members[3:])
    # The command excuses no member that answers it.
    for it in members[3:]:
        faults.ledger.send(it, signal.SIGSTOP)
    faults.ledger.insist("excuse", *members[3:])
    for it in members[3:]:
        faults.ledger.send(it, signal.SIGCONT)
    faults.see_progress(committee)
    return members[:3], members[3:]


def hold_outage(faults, committee):
    began = time.monotonic()
    time.sleep(4)
    faults.record.write("outage", committee=committee, began=began)


def three_go_on(faults, committee):
    """Two die. The other three lose power, two of them with their disks, and need no operator."""
    faults.note("two dead, and three restarted", committee)
    ledger, members = faults.ledger, random.sample(faults.ledger.members(committee), 5)
    ledger.stop(*members[3:])
    wait_for_excused(ledger, committee, 2)
    faults.see_progress(committee)
    faults.crash_all(members[:3])
    faults.see_progress(committee)
    faults.start(*members[3:])
    faults.heal()


def old_excuses(faults, committee):
    """Two disks go back to when two seats were excused, which have since helped to commit."""
    faults.note("disks from when two were excused", committee)
    stayed, away = cut_off_and_excuse(faults, committee)

    def meanwhile():
        faults.mend(stayed + away)
        wait_for_excused(faults.ledger, committee, 0)
        faults.heal()
        faults.partition(stayed[2:], stayed[:2] + away)
        faults.see_progress(committee)
        faults.partition(stayed[:2], away)

    faults.old_disks(stayed, meanwhile)
    faults.mend(stayed)
    faults.partition(stayed, away)
    hold_outage(faults, committee)
    faults.mend(stayed + away)
    faults.heal()


def the_price(faults, committee):
    """The excused come back after a third has died, and only an empty machine in its place helps."""
    faults.note("a third lost while two were excused", committee)
    stayed, away = cut_off_and_excuse(faults, committee)
    faults.ledger.stop(stayed[0])
    shutil.rmtree(faults.ledger.data(stayed[0]))
    faults.mend(stayed + away)
    hold_outage(faults, committee)
    faults.start(stayed[0])
    faults.heal()
