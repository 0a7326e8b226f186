"""Payments by nonce, from the command and the Python client."""

from contextlib import suppress

import kedge

from .caller import terms
from .dev import Dev
from .ledger import TIMEOUT_S
from .verdict import open_bug, promise


@open_bug("K65")
def test_a_declined_payment_by_key_leaves_its_payers_nonce_to_a_wallet(site, trigger):
    # Unless a custodian owns it, a trial account is its own lane.
    ledger = Dev(site, *([] if trigger else ["--custodial"]))
    declined = ledger.teller.post("transfers", terms(1, 2, 10**18))
    assert declined.code == 402, declined
    paid = ledger.attempt("pay", 1, 3, 7, "--nonce", 0)
    assert paid.returncode in (0, 4), paid
    promise(paid.returncode == 0, paid.stderr)


@open_bug("X13")
def test_two_senders_of_equal_batches_are_not_both_told_of_one_payment(site, trigger):
    ledger = Dev(site, "--no-teller")
    ledger.ask("open", 1001, "--owner", ledger.new_key("owner.key"))
    ledger.pay(0, 1001, 100)
    key, told = kedge.Key.load(site.root / "owner.key"), 0
    with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
        # Each sender makes transfers of its own, and has read the same next nonce.
        for reference in ("rent", "rent" if trigger else "fee"):
            fields = {"payer": 1001, "payee": 2, "amount": 5, "reference": reference}
            batch = [kedge.Transfer(nonce=it, **fields) for it in range(2)]
            with suppress(kedge.Conflict, kedge.Lookalike):
                told += len(client.submit(client.sign(key, *batch)))
        assert client.account(1001).balance == 90
    promise(told == 2, f"{told} transfers were called credited, and 2 were made")
