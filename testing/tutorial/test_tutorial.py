"""The tutorial's commands work, and print what it says."""

import glob
import os
import re
import signal
import subprocess
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Only a failing test waits this many seconds. The tutorial may have to build Kedge.
PATIENCE = 1800


def blocks(path, language):
    return re.findall(
        rf"^```{language}\n(.*?)^```", (ROOT / path).read_text(), re.DOTALL | re.MULTILINE
    )


def test_the_tutorial_runs_and_prints_what_it_shows(tmp_path):
    script = "".join(blocks("docs/tutorial.md", "sh"))
    assert blocks("docs/integrating/python-by-nonce.md", "python")[0] in script
    pins = {"PIP_CONSTRAINT": str(ROOT / ".ci/requirements.txt"), "TMPDIR": str(tmp_path)}
    environment = {**os.environ, **pins}
    environment.pop("KEDGE_CLUSTER", None)
    with open(tmp_path / "output", "w") as output:
        command = ["bash", "-euo", "pipefail", "-c", script]
        shell = subprocess.Popen(
            command, cwd=ROOT, env=environment, stdout=output, stderr=output, process_group=0
        )
    try:
        ending = shell.wait(PATIENCE)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    printed = (tmp_path / "output").read_text()
    assert ending == 0, printed

    # Each line that is shown must come, in order. An ellipsis stands for anything.
    lines = (" ".join(line.split()) for line in printed.splitlines())
    for shown in "".join(blocks("docs/tutorial.md", "text")).splitlines():
        pattern = glob.escape(" ".join(shown.split())).replace("…", "*")
        assert any(fnmatch(line, pattern) for line in lines), f"no {shown!r} in:\n{printed}"
