"""What one custodian, payer or token can do to another."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise

OTHER_LANES = 1 << 33


@open_bug("U25")
def test_a_custodian_cannot_freeze_the_account_of_another(site, trigger):
    ledger = Dev(site)
    other, victim = ledger.custodian("other", "--first-lane", OTHER_LANES), ledger.open(1000)
    answer = other.update(victim if trigger else other.open("own"), frozen=True)
    assert not answer.is_transient, answer
    paid = ledger.teller.post("transfers", terms(victim, 1, 1))
    promise(paid.code == 200, paid)


@open_bug("U25")
def test_a_custodians_default_token_cannot_read_the_account_of_another(site, trigger):
    ledger = Dev(site)
    other, victim = ledger.custodian("other", "--first-lane", OTHER_LANES), ledger.open(1000)
    if not trigger:
        scope = ["--config", "other", "--accounts", other.open("own")]
        other.token = ledger.local("teller", "token", "read", *scope)
    answer = other.get(f"accounts/{victim}")
    promise(answer.code != 200, answer)
