"""Signalling a test's processes, and waiting until the signal has taken hold.

Tests use up all process ids within a minute, so an id from a file may have gone to a stranger. A
process is known here by its id and by a folder that its arguments name, and then by a descriptor.
"""

import os
import select
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

# Only a failing test waits this long.
TIMEOUT_S = 120


class Process:
    """One process, whichever has its id later."""

    def __init__(self, pid: int, descriptor: int) -> None:
        self.pid = pid
        self.descriptor = descriptor

    def send(self, how: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.descriptor, how)

    def has_ended(self) -> bool:
        """Whether the last thread has ended. Until then a process holds its ports and locks."""
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def is_still(self) -> bool:
        """A thread finishes its system call before it obeys SIGSTOP."""
        with suppress(OSError):
            stats = [it.read_text() for it in Path(f"/proc/{self.pid}/task").glob("*/stat")]
            if {it.rsplit(")", 1)[1].split()[0] for it in stats} == {"T"}:
                return True
        return self.has_ended()

    def belongs_to(self, folder: Path) -> bool:
        """Whether it runs in `folder`, or one of its arguments is a path there."""
        here = Path(f"/proc/{self.pid}")
        try:
            if (here / "cwd").readlink().is_relative_to(folder.resolve()):
                return True
            arguments = (here / "cmdline").read_bytes().split(b"\0")
        except OSError:
            return False
        return any(Path(os.fsdecode(it)).is_relative_to(folder) for it in arguments)


@contextmanager
def found(pids: Iterable[int], folder: Path) -> Iterator[list[Process]]:
    """Those of these processes that still run, and belong to `folder`."""
    with ExitStack() as stack:
        processes = []
        for pid in pids:
            # There is no such process, or the id is now a thread's.
            with suppress(OSError):
                processes.append(Process(pid, os.pidfd_open(pid)))
                stack.callback(os.close, processes[-1].descriptor)
        yield [it for it in processes if it.belongs_to(folder)]


def end(pids: Iterable[int], folder: Path, how: signal.Signals = signal.SIGKILL) -> int:
    """Ends all that run, and returns how many, once none holds its folder or its ports."""
    with found(pids, folder) as processes:
        for it in processes:
            it.send(how)
        wait_for_all(processes, Process.has_ended)
    return len(processes)


def pause(pids: Iterable[int], folder: Path) -> None:
    """Returns when every thread has stopped."""
    wanted = list(pids)
    with found(wanted, folder) as processes:
        assert len(processes) == len(wanted), f"not all of {wanted} run"
        for it in processes:
            it.send(signal.SIGSTOP)
        wait_for_all(processes, Process.is_still)


def resume(pids: Iterable[int], folder: Path) -> None:
    with found(pids, folder) as processes:
        for it in processes:
            it.send(signal.SIGCONT)


@contextmanager
def paused(pids: Iterable[int], folder: Path) -> Iterator[None]:
    """Freezes them for the block, with their sockets open."""
    wanted = list(pids)
    try:
        pause(wanted, folder)
        yield
    finally:
        resume(wanted, folder)


def wait_for_all(processes: list[Process], holds: Callable[[Process], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not all(map(holds, processes)):
        assert time.monotonic() < deadline, f"gave up waiting for {holds.__name__}"
        time.sleep(0.002)
