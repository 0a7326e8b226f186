"""Entries across buckets, exchanges as entries, and ceilings, through the teller of `kedge dev`."""

import json
import subprocess
import uuid
from pathlib import Path
from typing import Any

import pytest
from ledger import KEDGE, Ledger, eventually
from test_entries import Books, fault, limited, pay
from test_money import CREDITED, Json, at_once
from test_teller import summary

FLAGS = ["--custodial", "--shards", "2"]


class Shards(Books):
    def on(self, shard: int, funds: int = 0, currency: str = "USD", **terms: Any) -> str:
        """A new account on that shard, by number."""
        while int(number := self.number(self.new(currency=currency))) % 2 != shard:
            pass
        if funds:
            [issuer] = [it["issuer"] for it in self.currencies() if it["code"] == currency]
            assert summary(self.pay(issuer, number, funds, currency=currency)) == CREDITED
        if terms:
            assert self.update(number, **terms).ok
        return number

    def kinds(self, account: str, count: int) -> list[Json]:
        """Waits for so many events, and gives those of transfers that have metadata."""
        return [it for it in self.events_of(account, count) if "metadata" in it["data"]]


@pytest.fixture(scope="module")
def books(ledger: Ledger) -> Shards:
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Shards(listing["url"], listing["token"])


def test_every_leg_of_an_entry_leads_to_it_from_statements_events_and_refunds(
    ledger: Ledger, books: Shards
) -> None:
    ann, shop, fees = books.on(0, 100), books.on(0), books.on(1)
    sponsor = books.on(1, 50, remote_debits=True)
    made = books.entry(pay(ann, shop, 40), pay(sponsor, fees, 5), metadata={"order": 3}).json()
    assert (made["status"], made["is_final"]) == ("credited", True)
    assert books.balances(ann, shop, sponsor, fees) == [60, 40, 45, 5]

    for position, leg in enumerate(made["legs"]):
        assert books.get(f"transfers/{leg['leg_id']}") == made
        for account, kind in [(leg["from"], "debit"), (leg["to"], "credit")]:
            line = books.get(f"accounts/{account}/statement")["lines"][-1]
            assert (line["kind"], line["leg_id"]) == (kind, leg["leg_id"])
            [event] = eventually(lambda it=account: books.kinds(it, 2))
            data = event["data"]
            assert (event["type"], data["metadata"]) == (f"transfer.{kind}ed", {"order": 3})
            assert (data["transfer"], data["leg"]) == (made["id"], position)

    fee = made["legs"][1]["leg_id"]
    refund = books.write(f"transfers/{fee}/refunds", amount="2", metadata="back").json()
    assert (refund["refund_of"], books.get(f"transfers/{refund['id']}")) == (fee, refund)
    assert books.get(f"transfers/{fee}/refunds")["refundable"] == "3"
    assert eventually(lambda: books.kinds(sponsor, 2)[1:])[0]["data"]["refund_of"] == fee
    ledger.kedge("audit")


def test_a_later_bucket_declines_with_its_step_and_every_debit_comes_back(books: Shards) -> None:
    ann, shop, shy = books.on(0, 100), books.on(0), books.on(1, 50)
    willing, first = books.on(1, 50, remote_debits=True), pay(ann, shop, 40)
    for step, reason in [
        (pay(shy, shop, 1), "no_remote_debits"),
        (pay(willing, shop, 51), "insufficient_funds"),
        ({"check": shy, "at_most": "49"}, "check_failed"),
        (pay(str(int(shy) + 4096 * 5000), shop, 1), "no_such_account"),
    ]:
        key = str(uuid.uuid4())
        answer = books.entry(first, step, key=key, metadata=reason)
        assert (fault(answer), answer.json()["legs"][0]["status"]) == ((402, reason, 1), "returned")
        assert books.entry(first, step, key=key, metadata=reason).json()["replayed"]
        assert books.balances(ann, shop, shy, willing) == [100, 0, 50, 50]
    assert books.lines(ann)[1:3] == [("debit", 40), ("return", 40)]
    events = eventually(lambda: (found := books.kinds(ann, 2))[11:] and found)[:3]
    assert [it["type"][9:] for it in events] == ["debited", "declined", "returned"]
    assert len({(it["data"]["transfer"], it["data"]["metadata"]) for it in events}) == 1


def test_a_payout_file_pays_the_line_whose_entry_was_declined(
    ledger: Ledger, books: Shards, tmp_path: Path
) -> None:
    key, lines = tmp_path / "new.key", tmp_path / "pay.csv"
    shop, shy = books.on(1), books.on(1, 5)
    for ann, fails in [(books.on(0, 100), shy), (books.on(1, 100), books.on(0, 5))]:
        assert (
            books.entry(pay(ann, shop, 40, reference="jan"), pay(fails, shop, 1)).status_code == 402
        )
        assert ledger.get(f"/v1/payments/{ann}/0").json()["state"] == "returned"
        if not key.exists():
            owner = subprocess.check_output([KEDGE, "key", "new", key], text=True).strip()
        assert books.update(ann, owner=owner).ok
        lines.write_text(f"payer,payee,amount,reference\n{ann},{shop},40,jan\n")
        ledger.kedge("pay", "--file", lines, "--key", key, "--run", ann)
        assert books.balances(ann) == [60]


def test_an_entry_that_begins_with_a_check_has_an_id_of_its_own_and_its_metadata(books: Shards) -> None:
    ann, sponsor = books.on(0, 10), books.on(1, 50, remote_debits=True)
    steps = [{"check": ann}, pay(sponsor, ann, 25, less=[0])]
    early = books.entry(*steps, key="top-up", metadata=7, wait_for="acknowledged").json()
    assert (early["status"], early["is_final"], early["legs"]) == ("in_flight", False, [])
    made = books.entry(*steps, key="top-up", metadata=7).json()
    assert (made["id"], made["legs"][0]["amount"]) == (early["id"], "15")
    assert books.get(f"transfers/{made['legs'][0]['leg_id']}") == made | {"replayed": False}
    for account in (ann, sponsor):
        [event] = eventually(lambda it=account: books.kinds(it, 2))
        assert (event["data"]["transfer"], event["data"]["metadata"]) == (made["id"], 7)

    assert books.get(f"transfers/{made['id']}") == made | {"replayed": False}
    back = books.write(f"transfers/{made['id']}/refunds", "back", amount="4").json()
    assert back["refund_of"] == made["legs"][0]["leg_id"]
    again = books.write(f"transfers/{made['id']}/refunds", "back", amount="4").json()
    assert again == back | {"replayed": True}
    key, shard, height, index = made["id"].rsplit("-", 3)
    places = [(1000, height, index), (shard, 0, 0), (shard, 10**9, 0), (shard, height, 10**6)]
    for place in [*places, (shard, height, int(index) + 1)]:
        unreal = "transfers/{}-{}-{}-{}".format(key, *place)
        assert summary(books.call("GET", f"/v1/{unreal}")) == (404, "not_found"), place
        assert summary(books.write(f"{unreal}/refunds")) == (404, "not_found"), place


def test_a_leg_is_shown_in_flight_only_at_the_position_that_it_will_keep(books: Shards) -> None:
    ann, shop = books.on(0, 100), books.on(0)
    sponsor = books.on(1, 50, remote_debits=True)
    steps = [pay(ann, shop, 10), pay(sponsor, shop, 1), pay(sponsor, shop, 25, less=[0])]
    steps.append(pay(sponsor, shop, 4))
    early = books.entry(*steps, key="placed", wait_for="acknowledged").json()
    assert (early["status"], [it["step"] for it in early["legs"]]) == ("in_flight", [0, 1])
    made = books.entry(*steps, key="placed").json()
    assert [it["amount"] for it in made["legs"]] == ["10", "1", "15", "4"]


def test_an_entry_that_cannot_travel_names_its_step(ledger: Ledger, books: Shards) -> None:
    ann, shop = books.on(0, 100, remote_debits=True), books.on(1, 100, remote_debits=True)
    there, back = pay(ann, shop, 1), pay(shop, ann, 1)
    assert fault(books.entry(there, back, {"update": shop, "frozen": True})) == (
        400,
        "malformed",
        2,
    )
    assert fault(books.entry(*[there, back] * 5)) == (400, "malformed", 8)
    assert fault(books.entry(there, pay(shop, "77777777", 1))) == (404, "no_such_payee", 1)
    own = limited(ledger, books, ann, "read,pay")
    assert fault(own.entry(there, back)) == (403, "forbidden", 1)
    assert summary(own.update(ann, remote_debits=False)) == (403, "forbidden")
    assert summary(books.entry(*[there, back] * 4)) == CREDITED
    assert books.balances(ann, shop) == [100, 100]


def test_an_exchange_opts_its_dealer_in_and_uses_no_till(books: Shards) -> None:
    ann, euros, dollars = books.on(0, 100), books.on(0, currency="EUR"), books.on(1)
    dealer = books.on(1, 50, "EUR")
    sides = {"sell": pay(ann, dollars, 10), "buy": pay(dealer, euros, 9, currency="EUR")}
    answers = at_once(8, lambda _: books.write("exchanges", **sides))
    paid = [it.json() for it in answers if it.ok]
    refusals = {(402, "insufficient_funds"), (409, "cannot_fund")}
    assert {summary(it) for it in answers} <= {CREDITED, *refusals}
    assert [it["legs"][1]["from"] for it in paid] == [dealer] * 5
    assert books.balances(ann, dollars, dealer, euros) == [50, 50, 5, 45]
    assert books.get(f"accounts/{dealer}")["remote_debits"]
    assert {it["from"] for it in books.get(f"accounts/{euros}/statement")["lines"]} == {dealer}
    refund = books.write(f"transfers/{paid[0]['id']}/refunds", leg=1)
    assert refund.json()["condition"] == "leg_in_exchange"


def test_a_ceiling_holds_against_near_and_distant_payers_until_it_is_lifted(books: Shards) -> None:
    wallet, near, far = books.on(0, max="100"), books.on(0, 200), books.on(1, 200)
    assert books.get(f"accounts/{wallet}")["max"] == "100"
    assert summary(books.pay(near, wallet, 101)) == (402, "above_max")
    assert summary(books.pay(far, wallet, 101)) == (402, "returned")
    assert summary(books.pay(far, wallet, 100)) == CREDITED
    assert "max" not in books.update(wallet, max=None).json()
    assert summary(books.pay(near, wallet, 1)) == CREDITED
    events = [it for it in books.events_of(wallet, 5) if it["type"] == "account.configured"]
    assert [it["data"]["max"] for it in events] == ["100", None]

    opened = books.write("accounts", name=str(uuid.uuid4()), remote_debits=True).json()
    child = books.write("accounts", name="pot", parent=opened["id"], remote_debits=True).json()
    assert opened["remote_debits"] and child["remote_debits"]


@pytest.mark.parametrize("shard", [0, 1])
def test_an_entry_of_the_most_steps_is_read_back(books: Shards, shard: int) -> None:
    ann, shop = books.on(0, 1), books.on(0)
    sponsor = books.on(shard, 63, remote_debits=True)
    made = books.entry(pay(ann, shop, 1), *[pay(sponsor, shop, 1)] * 63, metadata=1).json()
    assert (made["status"], len(made["legs"])) == ("credited", 64)
    assert books.get(f"transfers/{made['legs'][-1]['leg_id']}") == made
    assert books.balances(ann, shop, sponsor) == [0, 64, 0]
