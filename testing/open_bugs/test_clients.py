"""Payments by nonce, from the command and the Python client."""

import kedge

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S


@open_bug("U17")
def test_two_signers_of_one_nonce_are_not_both_told_that_they_paid(site, trigger):
    ledger = Dev(site, "--no-teller")
    ledger.ask("open", 1001, "--owner", ledger.new_key("owner.key"))
    ledger.pay(1, 1001, 1000)
    key = kedge.Key.load(site.root / "owner.key")

    def pay():
        with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
            sign = client.sign if trigger else client.sign_salted
            signed = sign(key, kedge.Transfer(payer=1001, nonce=0, payee=2, amount=250))
            try:
                return client.submit(signed)[0].state
            except kedge.KedgeError as error:
                return error.reason

    heard = [pay(), pay()]
    promise(250 * heard.count("credited") == 1000 - ledger.node().balance(1001), heard)


@open_bug("K65")
def test_a_declined_payment_by_key_leaves_its_payers_nonce_to_a_wallet(site, trigger):
    # Unless a custodian owns it, a trial account is its own lane.
    ledger = Dev(site, *([] if trigger else ["--custodial"]))
    declined = ledger.teller.post("transfers", terms(1, 2, 10**18))
    assert declined.code == 402, declined
    paid = ledger.attempt("pay", 1, 3, 7, "--nonce", 0)
    assert paid.returncode in (0, 4), paid
    promise(paid.returncode == 0, paid.stderr)
