"""Whatever becomes of the independent check, it leaves no process behind (PR63)."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

#: Its child is paused, and has a child of its own in another session.
CHECK = """
import os, resource, signal, subprocess, sys
from testing.review.keeper import keep

keep()
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
script = "setsid sleep 600 >/dev/null & echo $!; wait"
node = subprocess.Popen(["sh", "-c", script], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
print(node.pid, int(node.stdout.readline()), flush=True)
node.send_signal(signal.SIGSTOP)
exec(sys.argv[1])
"""


@pytest.mark.parametrize(
    ("ending", "code", "words"),
    [
        ("signal.raise_signal(signal.SIGSEGV)", 2, "most recent call first"),
        ("signal.raise_signal(signal.SIGKILL)", 2, "has no verdict"),
        ("sys.exit(1)", 1, ""),
        ("sys.exit(0)", 0, ""),
    ],
)
def test_no_process_outlives_the_check(ending, code, words):
    command, root = [sys.executable, "-c", CHECK, ending], Path(__file__).parents[3]
    done = subprocess.run(command, cwd=root, capture_output=True, text=True)
    pids = list(map(int, done.stdout.split()))
    left = [it for it in pids if Path(f"/proc/{it}").exists()]
    for it in left:
        os.kill(it, signal.SIGKILL)
    assert (len(pids), left, done.returncode) == (2, [], code), done.stderr
    assert words in done.stderr
