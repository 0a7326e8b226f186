"""The commands of the README and of the guides to a teller's calls work as written."""

import re
import subprocess
from pathlib import Path

import pytest
from ledger import PATIENCE, ROOT, Ledger

GUIDES = ["paying", "accounts", "currencies", "holds", "entries", "refunds"]
# A status of 400 or more ends the script.
STRICT_CURL = 'curl() { command curl --no-progress-meter --fail-with-body "$@"; }\n'


def blocks(page: str, language: str) -> list[str]:
    text = (ROOT / page).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def run_on_a_new_ledger(script: str, folder: Path) -> str:
    with Ledger.run(folder / ".kedge/dev"):
        command = ["bash", "-euo", "pipefail", "-c", STRICT_CURL + script]
        done = subprocess.run(
            command, cwd=folder, capture_output=True, text=True, timeout=PATIENCE, check=False
        )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_the_readmes_payment_gets_the_answer_that_it_shows(tmp_path: Path) -> None:
    _, payment = blocks("README.md", "sh")
    [shown] = blocks("README.md", "json")
    assert run_on_a_new_ledger(payment, tmp_path).strip() == shown.strip()


@pytest.mark.parametrize("guide", GUIDES)
def test_every_call_of_a_guide_succeeds(guide: str, tmp_path: Path) -> None:
    url_and_token = blocks("docs/integrating/paying.md", "sh")[0].splitlines()[0]
    calls = blocks(f"docs/integrating/{guide}.md", "sh")
    assert calls
    run_on_a_new_ledger("\n".join([url_and_token, *calls]), tmp_path)
