"""`kedge dev` starts however long the main shard takes."""

import json
import subprocess
import time
from contextlib import ExitStack

from ledger import KEDGE, eventually

from testing.processes import paused

#: Longer than a client's default timeout.
PAUSE_S = 12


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
        nodes = json.loads((tmp_path / "nodes.json").read_text())
        with paused([it["pid"] for it in nodes if it["shard"] == "main"], tmp_path):
            time.sleep(PAUSE_S)
        assert dev.stdout.readline().startswith("ready")
