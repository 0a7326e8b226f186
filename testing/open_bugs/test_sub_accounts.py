"""Sub-accounts, and the tokens that cover them."""

from .caller import Caller, terms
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


@open_bug("ZU5")
def test_the_console_finds_a_sub_account_by_its_name(site, trigger):
    ledger = Dev(site)
    parent = ledger.teller.open("ann")
    promotion = ledger.teller.open("promotion", parent=parent)
    name, number = ("@ann~promotion", promotion) if trigger else ("@ann", parent)
    node = ledger.node()
    found = Caller(node.address, node.token, root="/console").get(f"accounts/{name}")
    assert not found.is_transient, found
    promise(str(found.get("number")) == number, found)


@open_bug("OU12")
def test_a_list_of_payments_takes_a_label_after_its_parents_number(site, trigger):
    ledger = Dev(site)
    parent = ledger.teller.open("ann")
    ledger.teller.open("promotion", parent=parent)
    payee = f"{parent if trigger else '@ann'}~promotion"
    ledger.pay(1, payee, 1)
    paid = ledger.run("pay", "--stdin", "--timeout", 180, stdin=f"3 {payee} 100 rent\n")
    promise(paid.returncode == 0, paid.stderr)
