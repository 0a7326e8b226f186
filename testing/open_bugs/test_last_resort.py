"""Losses of blocks that nothing notes."""

import shutil

from .caller import terms
from .deployed import Deployed
from .ledger import members
from .lost_credit import stall
from .verdict import open_bug, promise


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
