"""A credit that its shard reports and then loses."""

from collections.abc import Callable

from .caller import Json, terms
from .ledger import Ledger, members
from .waiting import eventually


def stall(ledger: Ledger, shard: int) -> None:
    """Until its members restart, no block of the shard becomes final that any of them now lacks."""

    def sealed() -> list[int]:
        return [int(ledger.status_of(it)["sealed"]) for it in members(shard)]

    ledger.ask("proof-cost", 600_000, "--shard", shard)
    last = max(sealed())
    eventually("every member has the last block", lambda: min(sealed()) >= last)


class LostCredit:
    """The payer is on shard 0, and the payee on shard 1."""

    def __init__(self, ledger: Ledger) -> None:
        teller = ledger.custodian()
        self.ledger, self.teller = ledger, teller
        opened = (teller.open(f"customer-{it}") for it in range(100))
        accounts = [next(it for it in opened if ledger.shard_of(it) == at) for at in (0, 1)]
        self.payer, self.payee = accounts
        for account in accounts:
            ledger.pay(0, account, 400)

        def is_funding_safe() -> bool:
            """The debit is final, but the credit could still be lost with its shard."""
            final = ledger.node().post("balances", {"accounts": [int(self.payee)]}).ok()
            counters = (ledger.status_of(it)["counters"] for it in members(1))
            is_final = final["standings"][0]["balance"] == "400"
            return is_final and not any(it["blocks_not_stored"] for it in counters)

        eventually("the payee's funds are final and stored", is_funding_safe)
        stall(ledger, 1)

    def report(self) -> None:
        paid = self._send()
        assert (paid["status"], paid["is_final"]) == ("credited", True)

    def close_payee(self, bring_back: Callable[[], object]) -> Json:
        """Closes the payee while the source is paused, and gives the payment as it then ends."""
        self.ledger.pause(*members(0))
        bring_back()
        self.ledger.ask("wait", *members(1))
        close = ["account", "close", self.payee, "--config", "teller"]
        assert self.teller.balance(self.payee) == 400
        self.ledger.attempt(*close, seconds=20)
        self.ledger.resume(*members(0))
        eventually("the payment has ended", lambda: self._send()["status"] != "in_flight")
        self.ledger.ask(*close)
        return self._send()

    def _send(self) -> Json:
        return self.teller.post("transfers", terms(self.payer, self.payee, 400), "invoice").ok()
