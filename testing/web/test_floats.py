"""Overdrafts on a ledger whose first currency is named after some have been lent."""

import json
import subprocess

from ledger import KEDGE, PATIENCE

FLAGS = ["--no-teller"]
# All three are in one bucket.
EARLY, ALSO_EARLY, LATE = (5000 + 4096 * it for it in range(3))


def test_each_line_goes_back_to_the_float_that_lent_it(ledger, tmp_path):
    key, folder = tmp_path / "custodian.key", tmp_path / "teller"
    owner = subprocess.check_output([KEDGE, "key", "new", key], text=True).strip()
    ledger.kedge("teller", "init", folder, "--key", key, "--rows", 1)
    ledger.kedge("open", EARLY, ALSO_EARLY, LATE, "--owner", owner, "--timeout", PATIENCE)

    def account(*words):
        words = ("account", *words, "--config", folder, "--json", "--timeout", PATIENCE)
        return json.loads(subprocess.check_output([KEDGE, *map(str, words)]))

    def open_float(name):
        ledger.kedge("pay", 0, account("open", name)["id"], 5000, "--timeout", PATIENCE)

    def floats():
        return [int(account("show", f"@float:{it}")["balance"]) for it in ("XXX", "USD")]

    open_float("float:XXX")
    account("limit", EARLY, 1000)
    account("limit", ALSO_EARLY, 200)
    ledger.kedge("currency", "name", "USD", "--decimals", 2)
    open_float("float:USD")
    account("limit", EARLY, 0)
    assert floats() == [4800, 5000]

    account("limit", LATE, 30)
    account("limit", ALSO_EARLY, 0)
    assert floats() == [5000, 4970]
    account("limit", LATE, 0)
    assert floats() == [5000, 5000]
