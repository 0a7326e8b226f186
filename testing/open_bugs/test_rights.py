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


@open_bug("U29")
def test_one_payer_cannot_take_all_of_a_shards_holds(site, trigger):
    ledger = Dev(site, "--custodial", settings=["accounts.live_holds=200"])
    greedy = ledger.token("hold", "1")
    for _ in range(200 if trigger else 2):
        if greedy.post("holds", terms(1, 2, 1, wait_for="acknowledged")).code != 200:
            break
    answer = ledger.teller.trying_for(5).post("holds", terms(3, 2, 1))
    promise(answer.code == 200, answer)
