"""The README's commands, word for word, against a real teller."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from ledger import ROOT, Ledger

HERE = Path(__file__).parent


def test_a_generated_client_pays_once_and_reads_the_payment(tmp_path):
    shutil.copy(ROOT / "crates/teller-server/openapi.json", tmp_path)
    shutil.copy(HERE / "pay.go", tmp_path)
    script = (HERE / "README.md").read_text().split("```sh\n")[1].split("```")[0]
    script += script.splitlines()[-1]
    with Ledger.run(tmp_path / "ledger") as ledger:
        teller = json.loads((ledger.folder / "teller.json").read_text())
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        settings = {"URL": teller["url"], "TOKEN": teller["token"], "PATH": path, "GOPROXY": "off"}
        said = subprocess.check_output(
            ["bash", "-euc", script], cwd=tmp_path, env=os.environ | settings, text=True
        )
        assert said.splitlines()[-2:] == [
            "credited 250 to 2, replayed: false",
            "credited 250 to 2, replayed: true",
        ]
        assert ledger.get("/v1/accounts/2").json()["balance"] == "1000250"
