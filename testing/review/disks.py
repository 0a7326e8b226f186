"""What can happen to all the disks of a committee: they go back in time, or they fill up."""

import random
import shutil
import signal
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from .api import until
from .ledger import is_running, shell, statuses

#: The default of `disk.reserve_bytes`.
RESERVE_BYTES = 512 << 20


def copy(source, target):
    shell("cp", "-aT", "--sparse=always", source, target)


def snapshot(ledger, members):
    """Copies their disks at one instant."""
    for it in members:
        ledger.send(it, signal.SIGSTOP)
    time.sleep(0.1)
    for it in members:
        copy(ledger.data(it), ledger.data(it).with_suffix(".old"))
    for it in members:
        ledger.send(it, signal.SIGCONT)


def gone_back(faults, committee, is_empty):
    """Five empty or equally old disks must serve nobody, until the true ones are put back."""
    faults.note(f"five {'empty' if is_empty else 'old'} disks", committee)
    ledger, members = faults.ledger, faults.ledger.members(committee)
    disks = [ledger.data(it) for it in members]

    def all_raise_the_alarm():
        found = statuses(ledger.status()[committee]).values()
        word = "empty" if is_empty else "halted"
        return sum(any(word in alarm for alarm in it["alarms"]) for it in found) == 5

    if not is_empty:
        snapshot(ledger, members)
        faults.see_progress(committee)
    ledger.stop(*members)
    began = time.monotonic()
    for it in disks:
        it.rename(it.with_suffix(".true"))
        if not is_empty:
            it.with_suffix(".old").rename(it)
    for _ in range(2):  # A restart must not lift the halt.
        faults.start(*members)
        if is_empty:
            # The command writes to the folder, so each attempt has a copy of its own.
            with tempfile.TemporaryDirectory(suffix="-unused") as folder:
                copy(ledger.unused_copy, folder)
                bootstrap_again(faults, Path(folder))
        until(all_raise_the_alarm, f"five alarms from committee {committee}")
        if is_empty:
            bootstrap_again(faults, ledger.folder)
        time.sleep(2)
        faults.count()
        ledger.stop(*members)
    faults.record.write("outage", committee=committee, began=began)
    for it in disks:
        shutil.rmtree(it)
        it.with_suffix(".true").rename(it)
    faults.start(*members)
    faults.heal()


def bootstrap_again(faults, folder):
    done = faults.ledger.cli("bootstrap", "--dir", folder, "--timeout", 3)
    what = f"a wiped committee must not be bootstrapped from {folder.name}"
    faults.record.expect(done.returncode, "bootstrap", what, done.stdout)


@contextmanager
def small_volumes(faults, members):
    """Moves each member's folder to a file system of its own, and back afterwards."""
    ledger = faults.ledger
    ledger.stop(*members)
    for disk in map(ledger.data, members):
        disk.rename(aside := disk.with_suffix(".aside"))
        disk.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", disk)
        copy(aside, disk)
        shutil.rmtree(aside)
    faults.start(*members)
    faults.heal()
    yield
    ledger.stop(*members)
    for disk in map(ledger.data, members):
        copy(disk, aside := disk.with_suffix(".aside"))
        shell("umount", disk)
        aside.replace(disk)
    faults.start(*members)


def leave_free(ledger, members, free_bytes):
    def resize(disk):
        with suppress(RuntimeError):  # It grew meanwhile.
            size = shutil.disk_usage(disk).used + free_bytes
            shell("mount", "-o", f"remount,size={size}", "tmpfs", disk)
            return True

    for it in members:
        until(lambda: resize(ledger.data(it)), "a volume to be resized")


def full(faults, committee, meanwhile=lambda: None):
    """Two disks fill to the last byte, the leader's first. Then three go below their reserve."""
    ledger, members = faults.ledger, random.sample(faults.ledger.members(committee), 5)
    shard = 0 if committee == "main" else committee

    def is_refusing():
        return any(it["refusing"] for it in statuses(ledger.status()[shard]).values())

    with small_volumes(faults, members):
        leader = ledger.status()[committee]["leader"]
        members.sort(key=lambda it: it != leader)
        faults.note("two full disks", *members[:2])
        leave_free(ledger, members[:2], 0)
        faults.see_progress(committee)
        leave_free(ledger, members[:2], 4 * RESERVE_BYTES)
        for it in members[:2]:
            # One whose log cannot be written exits, and may be about to.
            if is_running(ledger.pids[it]):
                ledger.send(it, signal.SIGKILL)
            until(lambda: not is_running(ledger.pids[it]), "a node to stop")
        faults.start(*members[:2])
        faults.heal()

        faults.note("three disks below their reserve", *members[:3])
        leave_free(ledger, members[:3], RESERVE_BYTES // 2)
        time.sleep(3)
        until(is_refusing, "a shard to refuse orders")
        began = time.monotonic()
        time.sleep(4)
        ledger.insist("status", succeeded=lambda done: done.returncode == 1)
        faults.api.read("account", "/accounts/0", account=0, node=members[0])
        meanwhile()
        faults.record.write("outage", committee=committee, began=began)
        leave_free(ledger, members[:3], 4 * RESERVE_BYTES)
        faults.see_progress(committee)
        faults.heal()
    faults.heal()
