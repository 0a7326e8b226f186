"""A program that pays by nonce, and has saved nothing, finds its bill by the reference."""

import json
from subprocess import CalledProcessError
from typing import Any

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


def test_a_payment_by_key_pays_a_bill_and_no_other_transfer_with_its_terms(bank):
    client, payer = bank.client, 10
    bank.ledger.kedge("transfer", "pay", payer, 3, 5, "--reference", "rent")
    bank.ledger.kedge("account", "rekey", payer, "--owner", bank.key.public)
    bill = client.transfer_for(
        kedge.Transfer(payer=payer, nonce=0, payee=3, amount=5, reference="rent")
    )
    saved = kedge.Transfer.model_validate_json(bill.model_dump_json())
    [paid] = client.submit(client.sign(bank.key, saved))
    assert (paid.state, paid.is_final, paid.replayed) == ("credited", True, True)

    for salt in bytes(16), None:
        with pytest.raises(kedge.Lookalike):
            client.submit(client.sign(bank.key, bill.model_copy(update={"salt": salt})))


def test_a_bill_can_be_paid_after_a_freeze_has_declined_it(bank):
    client, payer = bank.client, bank.open(0, funds=100)
    bill = kedge.Transfer(payer=payer, nonce=0, payee=2, amount=50, reference="inv-1")
    bank.ledger.kedge("account", "freeze", payer)
    with pytest.raises(kedge.Declined):
        client.submit(client.sign(bank.key, client.transfer_for(bill)))
    bank.ledger.kedge("account", "unfreeze", payer)
    assert client.transfer_for(bill).nonce == 1


@pytest.mark.parametrize("ending", ["release", "capture"])
def test_a_hold_leaves_its_reference_unpaid_only_if_it_is_released(bank, ending):
    payer = 4 if ending == "release" else 6
    bill = kedge.Transfer(payer=payer, nonce=0, payee=2, amount=50, reference="inv-1")
    placed = bank.ledger.kedge("hold", "place", payer, 2, 50, "--reference", "inv-1", "--json")
    bank.ledger.kedge("hold", ending, json.loads(placed)["id"])
    is_new = bank.client.transfer_for(bill).nonce == bank.client.account(payer).nonce
    assert is_new == (ending == "release")


def test_a_hold_that_has_changed_pays_its_bill_only_by_a_capture(bank: Any) -> None:
    client, run = bank.client, bank.ledger.kedge
    bill = kedge.Transfer(payer=12, nonce=0, payee=2, amount=50, reference="inv-1")

    def place() -> str:
        placed = run("hold", "place", 12, 2, 50, "--reference", "inv-1", "--json")
        hold: str = json.loads(placed)["id"]
        run("hold", "adjust", hold, "--expires-in", "2h")
        return hold

    hold = place()
    with pytest.raises(kedge.ReadFailed, match="held"):
        client.transfer_for(bill)
    run("hold", "release", hold)
    assert client.transfer_for(bill).nonce == client.account(12).nonce
    run("hold", "capture", place())
    paid = client.transfer_for(bill)
    assert (paid.nonce, paid.payee, paid.amount) == (client.account(12).nonce - 1, 2, 50)


def test_a_hold_whose_capture_came_back_leaves_its_reference_unpaid(bank, capfd):
    bill = kedge.Transfer(payer=8, nonce=0, payee=9, amount=50, reference="inv-1")
    placed = bank.ledger.kedge("hold", "place", 8, 9, 50, "--reference", "inv-1", "--json")
    bank.ledger.kedge("account", "close", 9)
    with pytest.raises(CalledProcessError, match="exit status 3"):
        bank.ledger.kedge("hold", "capture", json.loads(placed)["id"])
    assert "money has come back" in capfd.readouterr().err
    assert bank.client.transfer_for(bill).nonce == bank.client.account(8).nonce
