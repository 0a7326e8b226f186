"""Holds that have ended, and the steps of entries that are refused."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise

LIVE_HOLDS = 8


def released(teller, payer):
    hold = teller.post("holds", terms(payer, 100, 5)).ok()["id"]
    teller.post(f"holds/{hold}/release", {}).ok()
    return hold


@open_bug("ZL5")
def test_the_limit_on_holds_bounds_the_accounts_that_they_make(site, trigger):
    ledger = Dev(site, "--custodial", settings=[f"accounts.live_holds={LIVE_HOLDS}"])
    payers = [1 + turn * trigger for turn in range(LIVE_HOLDS + 1)]
    accounts = {released(ledger.teller, payer).split("-")[1] for payer in payers}
    promise(len(accounts) <= LIVE_HOLDS, f"with none live, holds have {len(accounts)} accounts")


@open_bug("SU10")
def test_a_hold_that_its_payer_never_had_leaves_the_key_free(site, trigger):
    ledger = Dev(site)
    teller, payer = ledger.teller, ledger.open(500)
    other = teller.open("other", parent=payer)
    ledger.fund(other, 500)
    theirs = teller.post("holds", terms(other, 2, 100)).ok()["id"]
    if trigger:
        teller.post(f"holds/{theirs}/release", {}).ok()
    answer = teller.post(f"holds/{payer}-{theirs.split('-', 1)[1]}/adjust", {"amount": "5"})
    assert not answer.is_transient, answer
    promise(answer.code == 404, answer)


@open_bug("ZE14")
def test_a_refused_entry_names_the_step_that_is_at_fault(site, trigger):
    ledger = Dev(site)
    payer = ledger.open(500)
    frozen = ledger.teller.open("frozen", parent=payer)
    ledger.teller.update(frozen, frozen=True).ok()
    rekey = {"update": frozen, "owner": ledger.new_key("owner.key")}
    steps = [terms(payer, 3, 1), {"check": frozen if trigger else payer}, rekey]
    refused = ledger.teller.post("entries", {"steps": steps})
    assert refused.code == 403, refused
    promise(refused["step"] == 2, refused)
