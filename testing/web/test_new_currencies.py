"""A teller whose roster is behind."""

import subprocess

from ledger import KEDGE, PATIENCE, eventually
from test_money import Bank
from test_resends import MAIN, second_teller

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


def test_a_teller_that_has_just_started_shows_the_first_currencys_code(ledger, teller, tmp_path):
    ledger.kedge("currency", "name", "USD", "--decimals", 2)

    def editions(committee):
        return [(it.get("status") or {}).get("edition", 0) for it in committee["members"]]

    def all_have_heard():
        ledger.kedge("pay", 2, 4, 1, "--wait", "final")
        return min(editions(ledger.status()["shards"][0])) >= edition

    edition = max(editions(ledger.status()["main"]))
    eventually(all_have_heard)
    with ledger.paused(*MAIN), second_teller(ledger, teller.token, tmp_path / "log") as new:
        assert new.call("GET", "/v1/accounts/2").json().get("currency") == "USD"
