"""Whatever is sent, the answer is one that the OpenAPI document describes, and never a 500."""

import subprocess
import sys
from pathlib import Path


def test_schemathesis_finds_nothing(ledger, tmp_path):
    ledger.kedge("pay", 0, 1, 5)
    command = [Path(sys.executable).with_name("schemathesis")]
    command += ["--config-file", Path(__file__).with_name("schemathesis.toml")]
    command += ["run", ledger.url("/v1/openapi.json")]
    command += ["--header", f"Authorization: Bearer {ledger.token}"]
    subprocess.run(command, check=True, cwd=tmp_path)
    ledger.kedge("audit")
