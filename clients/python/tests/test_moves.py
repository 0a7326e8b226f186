"""A payer's bucket moves to another shard."""

import pytest

import kedge


def test_a_large_batch_is_settled_after_its_payer_has_moved(bank, monkeypatch):
    payer, payee = bank.open(0, funds=2048), bank.open(0)
    orders = [kedge.Transfer(payer=payer, nonce=it, payee=payee, amount=1) for it in range(2048)]
    bank.client.submit(bank.client.sign(bank.key, *orders))
    bank.ledger.kedge("move", payer, "--to", 1, "--timeout", bank.client.timeout)

    # Each order is now looked up by itself. So short a hold stands for links that are slow.
    monkeypatch.setattr(kedge.nodes, "HOLD", 0.05)
    payments = bank.client.submit(bank.client.sign(bank.key, *orders), "acknowledged")
    assert {(it.state, it.replayed) for it in payments} == {("credited", True)}
    assert bank.balances(payer, payee) == [0, 2048]


@pytest.mark.xfail(strict=True, raises=kedge.KedgeError, reason="what is left of CL117")
def test_resends_that_are_each_too_short_settle_a_large_batch_between_them(bank, monkeypatch):
    payer, payee = bank.open(0, funds=4096), bank.open(0)
    orders = [kedge.Transfer(payer=payer, nonce=it, payee=payee, amount=1) for it in range(4096)]
    try:
        bank.client.submit(bank.client.sign(bank.key, *orders))
    except kedge.KedgeError as error:
        pytest.fail(f"it was not paid before the move: {error!r}")
    bank.ledger.kedge("move", payer, "--to", 1, "--timeout", bank.client.timeout)

    # So short a limit stands for links that are slow.
    monkeypatch.setattr(kedge.nodes, "HOLD", 0.1)
    monkeypatch.setattr(kedge.nodes, "LONGEST_HOLD", 0.1)
    bank.client.submit(bank.client.sign(bank.key, *orders), "acknowledged", timeout=5)
