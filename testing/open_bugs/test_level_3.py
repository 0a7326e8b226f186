"""What a shard that has lost blocks uses again, while the released ledger is still at level 3."""

import shutil

from .caller import terms
from .ledger import members
from .lost_credit import stall
from .released import Released
from .verdict import open_bug, promise

PATIENT = ["committee.excuse_closed_ms", "committee.excuse_silent_ms", "limits.unanchored_ms"]


def stalled(site):
    """A ledger, its teller, and a payment from its shard 1, where nothing becomes final."""
    ledger = Released(site)
    for name in members(1):
        ledger.arguments[name] += [f"--set={it}=3600000" for it in PATIENT]
    ledger.restart(*members(1))
    teller = ledger.serve("ledger/teller", "teller")
    opened = (teller.open(f"customer-{it}") for it in range(100))
    payer, payee = (next(it for it in opened if ledger.shard_of(it) == 1) for _ in range(2))
    issuer = teller.get("currencies").ok()["currencies"][0]["issuer"]
    teller.post("transfers", terms(issuer, payer, 10_000)).ok()
    teller.post("transfers", terms(payer, payee, 1)).ok()
    stall(ledger, 1)
    return ledger, teller, terms(payer, payee, 5)


@open_bug("R1")
def test_the_last_resort_gives_no_lost_id_to_another_transfer(site, trigger):
    ledger, teller, payment = stalled(site)
    behind, emptied = members(1)[:2], members(1)[2:]
    ledger.kill(*behind)
    lost = teller.post("transfers", payment | {"wait_for": "acknowledged"}).ok()
    ledger.kill(*emptied)
    for name in emptied if trigger else []:
        shutil.rmtree(ledger.data(name))
    ledger.start(*members(1))
    if trigger:
        ledger.last_resort("start", behind[0])
    promise(teller.post("transfers", payment).ok()["id"] != lost["id"], lost)


@open_bug("TB5")
def test_a_cursor_that_was_saved_after_lost_records_skips_no_later_payment(site, trigger):
    ledger, teller, payment = stalled(site)
    for _ in range(20):
        teller.post("transfers", payment | {"amount": "1", "wait_for": "acknowledged"}).ok()
    statement = f"accounts/{payment['from']}/statement?limit=1000"
    page = teller.get(statement).ok()
    while page["more"]:
        page = teller.get(f"{statement}&from={page['next']}").ok()
    if trigger:
        ledger.rebuild(1)
    else:
        ledger.kill(*members(1))
    ledger.start(*members(1))
    later = teller.post("transfers", payment).ok()["id"]
    lines = teller.get(f"{statement}&from={page['next']}").ok()["lines"]
    promise(any(it.get("transfer") == later for it in lines), lines)
