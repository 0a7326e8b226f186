"""Exchanges and closings, on a shard whose members are restarted with fast clocks."""

from datetime import UTC, datetime

from ledger import Ledger, eventually
from test_closings import bank, sides  # noqa: F401
from test_money import CREDITED, Bank
from test_periods import SetClocks, ask, set_clocks  # noqa: F401
from test_teller import summary


def test_fast_clocks_stop_no_exchange_and_no_closing(
    ledger: Ledger,
    bank: Bank,  # noqa: F811
    set_clocks: SetClocks,  # noqa: F811
) -> None:
    def lead_s() -> float:
        ask(ledger, "pay 2 4 1")
        newest = ask(ledger, "statement 2 --newest-first --limit 1")["lines"][0]
        return (datetime.fromisoformat(newest["time"]) - datetime.now(UTC)).total_seconds()

    exchange = sides(bank)
    set_clocks(3600)
    eventually(lambda: lead_s() > 1800)
    assert summary(bank.write("exchanges", **exchange)) == CREDITED
    closed = bank.update(exchange["sell"]["to"], closed=True, wait_for="final").json()
    assert (closed["balance"], closed.get("closing")) == ("5", None)
