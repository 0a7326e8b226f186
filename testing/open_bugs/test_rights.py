"""What one custodian, payer or token can do to another."""

from .dev import Dev
from .verdict import open_bug, promise

OTHER_LANES = 1 << 33


@open_bug("U25")
def test_a_custodians_default_token_cannot_read_the_account_of_another(site, trigger):
    ledger = Dev(site)
    other, victim = ledger.custodian("other", "--first-lane", OTHER_LANES), ledger.open(1000)
    if not trigger:
        scope = ["--config", "other", "--accounts", other.open("own")]
        other.token = ledger.local("teller", "token", "read", *scope)
    answer = other.get(f"accounts/{victim}")
    promise(answer.code != 200, answer)
