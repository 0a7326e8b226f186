"""Sub-accounts, and the tokens that cover them."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("ZE9, SU12")
def test_a_sub_accounts_token_cannot_read_its_parents_leg(site, trigger):
    ledger = Dev(site)
    parent = ledger.open(500)
    promotion = ledger.teller.open("promotion", parent=parent)
    ledger.fund(promotion, 100)
    own, parents = terms(promotion, 3, 30), terms(parent, 5, 70, reference="private")
    made = ledger.teller.post("entries", {"steps": [own, parents] if trigger else [parents]}).ok()
    answer = ledger.token("read", promotion).get(f"transfers/{made['id']}")
    assert not answer.is_transient, answer
    promise("private" not in str(answer), answer)


@open_bug("ZE12")
def test_a_parents_token_can_refund_a_payment_to_its_sub_account(site, trigger):
    ledger = Dev(site)
    shop = ledger.open()
    card = ledger.teller.open("card", parent=shop)
    sale = ledger.teller.post("transfers", terms(2, card, 100)).ok()
    caller = ledger.token("read,pay,refund", shop, *([] if trigger else [card]))
    caller.post("transfers", terms(card, 2, 1)).ok()
    refund = caller.post(f"transfers/{sale['id']}/refunds", {"amount": "5"})
    assert not refund.is_transient, refund
    promise(refund.code == 200, refund)
