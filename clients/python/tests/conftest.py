import itertools

import pytest
from ledger import PATIENCE, Ledger

import kedge

NUMBERS = itertools.count(1000)


class Bank:
    """A running ledger, and a client of it over TLS."""

    def __init__(self, ledger):
        self.ledger, self.cluster = ledger, ledger.folder / "cluster.toml"
        self.client = kedge.Client(self.cluster, timeout=PATIENCE)
        self.operator = kedge.Key.load(ledger.folder / "operator/operator.key")
        self.key, self.dead = kedge.Key.generate(), set()

    def open(self, shard, funds=0):
        """The number of a new account that `key` owns."""
        account = next(NUMBERS) * self.ledger.shards + shard
        opening = kedge.Opening(account=account, owner=self.key.public)
        assert self.client.open_accounts(self.operator, opening) == [True]
        if funds:
            self.ledger.kedge("pay", 0, account, funds, "--timeout", PATIENCE)
        return account

    def wallet(self, account):
        return kedge.Wallet(self.client, account, self.key)

    def balances(self, *accounts):
        return [self.client.account(account).balance for account in accounts]

    def kill(self, name):
        self.ledger.kill(name)
        self.dead.add(name)

    def members(self, shard):
        return [name for name, node in self.ledger.nodes.items() if node["shard"] == shard]


@pytest.fixture(scope="module")
def bank(tmp_path_factory):
    with Ledger.run(tmp_path_factory.mktemp("ledger")) as ledger:
        bank = Bank(ledger)
        with bank.client:
            yield bank
