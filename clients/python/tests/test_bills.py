"""A program that pays by nonce, and has saved nothing, finds its bill by the reference."""

import pytest

import kedge


def test_a_bill_is_paid_once_unless_it_was_declined_and_needs_a_reference(bank):
    client, payer, payee = bank.client, bank.open(0, funds=100), bank.open(1)
    bill = kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=150, reference="inv-1")

    def pay():
        client.submit(client.sign(bank.key, client.transfer_for(bill)))

    with pytest.raises(kedge.Declined):
        pay()
    bank.ledger.kedge("pay", 0, payer, 900)
    for _ in range(2):
        pay()
        bank.wallet(payer).pay(payee, 5)
    assert bank.balances(payee) == [160]
    with pytest.raises(kedge.InvalidArgument):
        client.transfer_for(kedge.Transfer(payer=payer, nonce=0, payee=payee, amount=5))
