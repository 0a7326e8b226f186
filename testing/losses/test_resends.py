"""Whatever backup is restored, callers that follow the manual end with the old ledger's books.

Set `KEDGE_DICE` to a number for other stories.
"""

import bisect
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from testing.losses.resends import CUSTOMERS, EUROS, FULL, NAMES, TRAVELLER, Business, Manual, send
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members

EURO_ISSUER = 4294967295
FUNDS = 10**9
SHARDS = 3
SETTINGS = ["block.interval_ms=20"]


def set_up(old, chance):
    old.ask("currency", "name", "USD", "--decimals", 2)
    old.ask("currency", "add", "EUR", "--decimals", 2)
    teller = old.custodian()

    def open_account(name):
        currency = "EUR" if name in EUROS else "USD"
        return teller.open(name[1:], currency=currency, remote_debits=name in CUSTOMERS)

    with ThreadPoolExecutor(len(NAMES)) as pool:
        numbers = dict(zip(NAMES, pool.map(open_account, NAMES), strict=True))
    owners = old.open(1, shard=0)
    owners += [owners[0] + it for it in range(1, SHARDS)]
    old.ask("open", *owners[1:], "--owner", old.local("key", "show", "owner.key"))
    for account in owners + [numbers[it] for it in [*CUSTOMERS, TRAVELLER]]:
        old.ask("pay", 0, account, FUNDS)
    for name in EUROS:
        old.ask("pay", EURO_ISSUER, numbers[name], FUNDS, "--currency", "EUR")
    for name in FULL:
        send(teller, f"accounts/{name}", {"max": "1"}).ok()
    return Business(old, teller, owners, chance)


def books(ledger, teller, business):
    accounts = {name: teller.account(name) for name in NAMES + business.opened}
    fields = ("balance", "held", "max", "frozen")
    named = {name: [it.get(field) for field in fields] for name, it in accounts.items()}
    return named | {it: ledger.node().balance(it) for it in business.owners}


def height(ledger):
    return int(json.loads(ledger.ask("audit", "--json"))["height"])


def height_of_next_debit(ledger, account, start):
    def is_debited(at):
        return balance_at(at) != balance_at(start)

    def balance_at(at):
        found = json.loads(ledger.ask("balance", account, "--at", at, "--json"))
        return found["accounts"][0]["balance"]

    heights = range(start, height(ledger) + 1)
    return heights[bisect.bisect_left(heights, True, key=is_debited)]


@pytest.mark.parametrize("disaster", ["everything", "theft", "main", 0, 2])
def test_every_kind_of_request_is_made_again_exactly_once(site, disaster):
    """A shard is lost with no store. A theft is undone by a height with an entry in flight."""
    chance = random.Random(f"{disaster} {os.environ.get('KEDGE_DICE', '0')}")
    has_store = not isinstance(disaster, int)
    old = Deployed(site, shards=SHARDS, settings=SETTINGS, has_store=has_store).init().boot()
    business = set_up(old, chance)
    business.run()
    old.ask("backup", "backups/nightly")
    start, traveller = height(old), business.teller.account(TRAVELLER)["id"]
    business.run()
    before = books(old, business.teller, business)
    old.kill("teller")

    if disaster == "everything":
        backup = ["backups/nightly"]
    elif disaster == "theft":
        backup = ["backups/early"]
        old.ask("backup", *backup, "--at", height_of_next_debit(old, traveller, start))
    else:
        old.lose(*members(disaster))
        partial = old.back_up_partly(lost_shards=0 if disaster == "main" else 1)
        backup = [partial, "--partial", "--advance-shortfalls"]
    old.kill_all()
    # With other shards, a split to a full account could be declined where it was partly returned.
    new = Deployed(site, "new", shards=SHARDS, settings=SETTINGS, has_store=False)
    # A rehearsal spares `bootstrap` its wait for the old ledger, and changes nothing else.
    flags = ["--rehearsal", "--force", "--genesis", old.folder / "operator/genesis.bin"]
    new.local("restore", *backup, new.topology, "--dir", new.folder, *flags)
    new.boot().appoint()
    new.local("teller", "accept-restore", "--config", "teller")
    teller = new.serve()
    for name in business.opened:
        teller.open(name[1:], remote_debits=True)

    manual = Manual(new, teller)
    manual.sign_again(business.signed)
    for request in business.requests:
        manual.resend(request)
    manual.repay_advances()
    settled = (new.folder / "settled.csv").read_text()
    print(manual.effects, settled)
    assert "paid" in manual.effects
    assert disaster != "theft" or "undone" in settled
    assert books(new, teller, business) == before
    new.ask("audit")
