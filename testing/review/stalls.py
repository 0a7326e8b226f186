"""Disks that stall, while their members go on applying what three other disks hold.

The threads that write are stopped with `ptrace`. So what they had yet to write is lost when the
member is killed, as in a loss of power.
"""

import ctypes
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .faults import a_while
from .seats import hold_outage, line_up

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 0x4206, 0x4207, 0x40000000
#: The threads that write. With only the first stalled, checkpoints and the archive overtake the log.
WRITERS = ["log", "archive", "checkpoint"]


def seize(pid, names):
    """A thread is made when it first has work, so only the log's is sure to be there."""
    libc, tasks = ctypes.CDLL(None, use_errno=True), Path(f"/proc/{pid}/task").iterdir()
    found = [int(it.name) for it in tasks if thread_name(it) in names]
    if not found:
        raise RuntimeError(f"process {pid} has none of the threads {names}")
    for thread in found:
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            if libc.ptrace(request, thread, None, None):
                raise OSError(ctypes.get_errno(), f"cannot stop thread {thread}")
        os.waitpid(thread, WAIT_FOR_THREADS)


def thread_name(task):
    try:
        return (task / "comm").read_text().strip()
    except OSError:
        return None


@contextmanager
def stalled(ledger, nodes):
    """The stall ends with the thread that traces. A member that is killed in it never writes again."""
    names = random.choice([WRITERS[:1], WRITERS])
    with ThreadPoolExecutor(1) as tracer:
        for it in nodes:
            tracer.submit(seize, ledger.pids[it], names).result()
        yield


def kill_now(ledger, nodes):
    """`Ledger.stop` would wait for threads that only their tracer's end lets go."""
    for it in nodes:
        ledger.send(it, signal.SIGKILL)


def runs_ahead(faults, node):
    """Whether it commits a further block as leader. One block may have been on its disk already."""
    before, end = faults.status_of(node), time.monotonic() + 3
    while (now := faults.status_of(node)).get("leading") and time.monotonic() < end:
        heights = "anchored_height" if node.startswith("main") else "sealed_height"
        if now[heights] > before.get(heights, now[heights]) + 1:
            return True
    return False


def one_holder_left(faults, committee):
    """A leader commits on three followers alone. It dies, and two of the three forget."""
    ledger, members = faults.ledger, line_up(faults, committee)
    leader, forgetful, holder, unaware = members[0], members[1:3], members[3:4], members[4:]

    def meanwhile():
        faults.partition(unaware, members[:4])
        with stalled(ledger, [leader]):
            how = "while it led" if runs_ahead(faults, leader) else "and it did not go on"
            time.sleep(random.choice([0, 0.2, 3]))
            kill_now(ledger, [leader])
            faults.partition(holder, members[:3] + unaware)
        faults.note(f"a leader's disk stalled {how}", leader)
        ledger.stop(leader)

    if random.random() < 0.5:
        faults.old_disks(forgetful, meanwhile)
    else:
        meanwhile()
        ledger.stop(*forgetful)
        for it in forgetful:
            shutil.rmtree(ledger.data(it))
        faults.start(*forgetful)
    faults.start(leader)
    faults.mend(members[:3] + unaware)
    faults.partition(holder, members[:3] + unaware)
    a_while()
    faults.mend(members)


def two_disks_are_too_few(faults, committee):
    """A leader whose disk has stalled reaches only two followers, who then lose their disks."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("a stalled leader with two followers", members[0])
    with stalled(ledger, members[:1]):
        faults.partition(members[:3], members[3:])
        hold_outage(faults, committee)
        kill_now(ledger, members[:3])
    ledger.stop(*members[:3])
    for it in members[1:3]:
        shutil.rmtree(ledger.data(it))
    faults.start(*members[:3])
    faults.mend(members)


def all_lose_power(faults, committee):
    """Two members run far ahead of their logs. All five die, and two of the others forget."""
    ledger, members = faults.ledger, line_up(faults, committee)
    faults.note("two stalled disks, and then two empty ones", *members[:2])
    with stalled(ledger, members[:2]):
        faults.see_progress(committee)
        kill_now(ledger, members)
    faults.crash_all(members[::-1])
