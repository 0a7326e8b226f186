"""A closing is not reported as final while an exchange can still pay the account."""

import itertools
import json
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from ledger import Ledger, eventually
from test_money import CREDITED, Bank, Json
from test_teller import Teller, summary


@pytest.fixture(scope="module")
def bank(teller: Teller) -> Bank:
    return Bank(teller.url, teller.token)  # type: ignore[no-untyped-call]


def open_on(bank: Bank, shard: int, currency: str, funds: int = 0) -> str:
    numbers = (bank.get(f"accounts/{bank.open(currency, funds)}")["id"] for _ in itertools.count())
    return str(next(it for it in numbers if int(it) % 2 == shard))


def sides(bank: Bank) -> Json:
    """An exchange on shard 0, whose first leg goes to shard 1."""
    sell = {"from": open_on(bank, 0, "USD", 100), "to": open_on(bank, 1, "USD"), "amount": "5"}
    buy = {"from": open_on(bank, 0, "EUR", 100), "to": bank.open("EUR"), "amount": "4"}
    return {"sell": sell | {"currency": "USD"}, "buy": buy | {"currency": "EUR"}}


def test_an_exchange_past_its_callers_deadline_is_declined(bank: Bank) -> None:
    exchange, now = sides(bank), datetime.now(UTC)
    for deadline, outcome in (now, (402, "expired")), (now + timedelta(hours=1), CREDITED):
        key = deadline.isoformat()
        for _ in range(2):
            assert summary(bank.write("exchanges", key, deadline=key, **exchange)) == outcome
    assert bank.balances(exchange["sell"]["from"], exchange["buy"]["from"]) == [95, 96]


def test_a_closing_is_final_only_once_an_exchanges_leg_is_in(ledger: Ledger, bank: Bank) -> None:
    exchange = sides(bank)
    payee = exchange["sell"]["to"]
    assert summary(bank.write("exchanges", **exchange)) == CREDITED
    # No receipt leaves shard 0 until a restart has ended this proof.
    ledger.kedge("proof-cost", 600_000, "--shard", 0)
    assert summary(bank.write("exchanges", wait_for="acknowledged", **exchange))[1] == "in_flight"

    early = bank.update(payee, "close", closed=True, wait_for="final", timeout_ms=6000)
    assert summary(early) == (504, "wait_timed_out")
    shown = bank.update(
        payee, "close", closed=True, wait_for="acknowledged", timeout_ms=2000
    ).json()
    assert (shown["closed"], shown["closing"], shown["balance"]) == (True, True, "5")

    names, restarted = [f"shard-0-{seat}" for seat in range(5)], []
    for name in names:
        ledger.kill(name)
    try:
        restarted += [subprocess.Popen(ledger.nodes[name]["argv"]) for name in names]
        closed = eventually(
            lambda: bank.update(payee, "close", closed=True, wait_for="final")
        ).json()
        assert (closed["balance"], closed.get("closing")) == ("10", None)
        # The command is a teller of its own, which has seen none of this.
        show = ["account", "show", payee, "--json", "--config", ledger.folder / "teller"]
        assert "closing" not in json.loads(ledger.kedge(*show))
    finally:
        for process in restarted:
            process.kill()
            process.wait()
