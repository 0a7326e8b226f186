"""A parent for the check, which ends all that the check has started, even if that crashes."""

import ctypes
import faulthandler
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def children():
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                yield int(stat.parent.name)


def end_descendants():
    """Each child's orphans become children in their turn. No id is used again before its wait."""
    while found := list(children()):
        for pid in found:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def keep():
    """Runs this program again as a child, and returns only there. If that crashes, this exits 2."""
    if "REVIEW_KEPT" in os.environ:
        faulthandler.enable()
        return
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)):
        raise OSError("cannot adopt the orphans of the check")
    argv = [sys.executable, *sys.orig_argv[1:]]
    check = os.posix_spawn(sys.executable, argv, os.environ | {"REVIEW_KEPT": "1"})
    # A terminal sends SIGINT to the check too, which then stops its ledger by itself.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        while (ended := os.wait())[0] != check:
            pass
    finally:
        end_descendants()
    if (code := os.waitstatus_to_exitcode(ended[1])) < 0:
        print(f"The check itself ended by signal {-code}, and has no verdict.", file=sys.stderr)
    sys.exit(2 if code < 0 else code)


def enter_namespace():
    """Runs this program again with a network and mounts of its own, and returns only there."""
    if "REVIEW_NAMESPACE" not in os.environ:
        os.environ["REVIEW_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", *sys.orig_argv])
