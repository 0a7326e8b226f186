"""Credit lines whose accounts change hands."""

from .dev import Dev
from .test_rights import OTHER_LANES
from .verdict import open_bug, promise


@open_bug("OC1")
def test_an_overdraft_can_be_repaid_after_both_accounts_have_a_new_custodian(site, trigger):
    ledger = Dev(site)
    teller, heir = ledger.teller, ledger.custodian("heir", "--first-lane", OTHER_LANES)
    borrower, lender = ledger.open(), ledger.open(100)
    teller.update(borrower, limit="100", lender=lender).ok()
    if trigger:
        for account in (borrower, lender):
            teller.update(account, owner=ledger.local("key", "show", "heir.key")).ok()
        teller = heir
    answer = teller.update(borrower, limit="0")
    promise(answer.code == 200 and teller.balance(lender) == 100, answer)
