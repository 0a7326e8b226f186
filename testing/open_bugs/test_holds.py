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
