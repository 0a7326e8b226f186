"""`kedge dev` starts however long the main shard takes."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, suppress

from ledger import KEDGE, eventually

#: Longer than a client's default timeout.
PAUSE_S = 12


def resume(pid):
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


def test_it_outlasts_a_main_shard_that_stalls_before_its_first_block(tmp_path):
    def has_begun():
        return any("serves peers" in it.read_text() for it in tmp_path.glob("logs/main-*"))

    command = [KEDGE, "dev", "--dir", tmp_path, "--shards", "1", "--accounts", "1", "--no-teller"]
    # Slow rounds keep that block under way until the pause. If it ends sooner, the test just passes.
    command += ["--set", "block.group_commit_us=500000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev, ExitStack() as stack:
        stack.callback(dev.terminate)
        eventually(has_begun)
        eventually((tmp_path / "nodes.json").exists)
        with ExitStack() as paused:
            for node in json.loads((tmp_path / "nodes.json").read_text()):
                if node["shard"] == "main":
                    os.kill(node["pid"], signal.SIGSTOP)
                    paused.callback(resume, node["pid"])
            time.sleep(PAUSE_S)
        assert dev.stdout.readline().startswith("ready")
