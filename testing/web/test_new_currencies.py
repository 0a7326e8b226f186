"""A teller whose roster is behind."""

import subprocess

from ledger import KEDGE, PATIENCE
from test_money import Bank

FLAGS = ["--shards", "1"]


def test_a_teller_lends_in_a_currency_that_was_added_a_moment_ago(ledger, teller):
    bank = Bank(teller.url, teller.token)
    # The teller also reads the roster by itself now and then, which could hide the mistake once.
    for code in ("JPY", "CHF", "NOK"):
        ledger.kedge("currency", "add", code, "--decimals", 2)
        for name in (f"float:{code}", f"ann:{code}"):
            flags = ["--currency", code, "--config", ledger.folder / "teller"]
            words = ["account", "open", name, *flags, "--timeout", PATIENCE]
            subprocess.check_output([KEDGE, *map(str, words)])
        answer = bank.update(f"@ann:{code}", limit="0")
        assert answer.status_code == 200, answer.text
