"""A payer's bucket moves to another shard."""

import kedge


def test_a_large_batch_is_settled_after_its_payer_has_moved(bank, monkeypatch):
    payer, payee = bank.open(0, funds=2048), bank.open(0)
    orders = [kedge.Transfer(payer=payer, nonce=it, payee=payee, amount=1) for it in range(2048)]
    bank.client.submit(bank.client.sign(bank.key, *orders))
    bank.ledger.kedge("move", payer, "--to", 1, "--timeout", bank.client.timeout)

    # So short a hold stands for links that are slow.
    monkeypatch.setattr(kedge.nodes, "HOLD", 0.05)
    payments = bank.client.submit(bank.client.sign(bank.key, *orders), "acknowledged")
    assert {(it.state, it.replayed) for it in payments} == {("credited", True)}
    assert bank.balances(payer, payee) == [0, 2048]
