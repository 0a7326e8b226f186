"""Losses of blocks that nothing notes."""

import shutil

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .lost_credit import LostCredit, stall
from .released import Released
from .verdict import open_bug, promise


@open_bug("TK2")
def test_a_credited_payment_does_not_come_back_after_the_last_resort_at_level_3(site, trigger):
    ledger = Released(site)
    for name in members(1):
        for setting in ("excuse_closed_ms", "excuse_silent_ms"):
            ledger.arguments[name].append(f"--set=committee.{setting}=3600000")
    ledger.restart(*members(1))
    credit = LostCredit(ledger)
    behind, emptied = members(1)[:2], members(1)[2:]
    ledger.kill(*behind)
    credit.report()
    ledger.kill(*emptied)
    for name in emptied:
        shutil.rmtree(ledger.data(name))

    def bring_back():
        ledger.start(*members(1))
        ledger.last_resort("start", behind[0])

    payment = credit.close_payee(bring_back, is_source_paused=trigger)
    promise(payment["status"] == "credited", payment)


@open_bug("R1")
def test_old_disks_give_no_lost_transfers_id_to_another(site, trigger):
    ledger = Deployed(site).init().boot()
    teller = ledger.custodian()
    payer, payee = teller.open("payer"), teller.open("payee")
    ledger.pay(0, payer, 100)
    stall(ledger, 0)
    folders = {it: ledger.data(it) for it in members(0)}
    snapshots = ledger.snapshot(*folders)
    first = teller.post("transfers", terms(payer, payee, 5, wait_for="acknowledged")).ok()
    ledger.kill(*folders)
    for name, folder in folders.items() if trigger else []:
        shutil.rmtree(folder)
        (snapshots / name).rename(folder)
    ledger.start(*folders)
    second = teller.post("transfers", terms(payer, payee, 7)).ok()
    promise(first["id"] != second["id"], second)
