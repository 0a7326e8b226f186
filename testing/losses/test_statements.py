"""Statements after a loss."""

import pytest

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.test_statements import paid_after_a_move


def test_a_statement_does_not_need_a_payers_shard_that_was_once_rebuilt(site):
    ledger = Deployed(site, shards=2).init().boot()
    teller = ledger.custodian()
    (payer,) = ledger.open(1, shard=1)
    payee = next(it for it in map(teller.open, "abcdefghij") if ledger.shard_of(it) == 0)
    ledger.ask("pay", 0, payer, 1000)
    ledger.ask("pay", payer, payee, 1, "--key", "owner.key")
    ledger.await_store()
    ledger.lose(*members(1))
    ledger.local(*ledger.rebuilding(1))
    ledger.start_rebuilt(1)
    ledger.ask("pay", payer, payee, 1, "--key", "owner.key")
    ids = [it["transfer"] for it in teller.get(f"accounts/{payee}/statement").ok()["lines"]]
    assert len(ids) == 2
    ledger.kill(*members(1), "teller")
    ledger.start("teller")
    teller.account(payee)
    answer = teller.trying_for(60).get(f"accounts/{payee}/statement")
    assert [it["transfer"] for it in answer.ok()["lines"]] == ids


def test_a_moved_accounts_statement_does_not_need_a_payers_shard_that_was_once_rebuilt(site):
    ledger, teller, payee = paid_after_a_move(site, homes=(0, 2))
    lines = teller.get(f"accounts/{payee}/statement").ok()["lines"]
    assert "-e" in lines[0]["transfer"]
    ledger.kill(*members(1))
    answer = teller.trying_for(60).get(f"accounts/{payee}/statement")
    assert answer.ok()["lines"][0]["transfer"] == lines[0]["transfer"]


@pytest.mark.parametrize("homes", [(1, 0), (0, 2, 0)], ids=["first home", "two moves"])
def test_a_credit_that_cannot_have_been_forwarded_needs_no_rebuilt_shard(site, homes):
    ledger, teller, payee = paid_after_a_move(site, homes)
    newest = f"accounts/{payee}/statement?order=desc&limit=1"
    (line,) = teller.get(newest).ok()["lines"]
    assert "-e" in line["transfer"]
    ledger.kill(*members(1))
    assert teller.trying_for(60).get(newest).ok()["lines"][0]["transfer"] == line["transfer"]
