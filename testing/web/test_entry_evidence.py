"""A checker that is written from the manual reads the evidence of an entry's legs as the nodes show them."""

import json
import sys
import tomllib
from pathlib import Path

import pytest
from ledger import KEDGE, ROOT, Ledger
from test_entries import pay
from test_money import Json
from test_travelling import Shards

sys.path.append(str(ROOT))
from testing.review.evidence import Verifier

FLAGS = ["--custodial", "--shards", "2"]


@pytest.fixture(scope="module")
def books(ledger: Ledger) -> Shards:
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Shards(listing["url"], listing["token"])


def proved(ledger: Ledger, path: str) -> Json:
    """The record at `path`, whose evidence must show just that, and nothing with any bit flipped."""
    genesis = tomllib.loads((ledger.folder / "cluster.toml").read_text())["genesis"]
    verifier = Verifier(Path(KEDGE), ledger.folder / genesis)
    shown = ledger.get(f"/v1/payments/{path}/evidence").json()
    record, data = shown["record"], bytes.fromhex(shown["evidence"])
    found = verifier.by_document(shown["evidence"])
    assert found and verifier.by_command(shown["evidence"])
    assert record | found["claim"] == record
    assert (found["shard"], found["height"]) == (record["shard"], record["anchored_height"])
    for offset in range(len(data)):
        for bit in range(8):
            forged = data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]
            assert not verifier.by_document(forged.hex()), (offset, bit)
    return record


def ends_of(ledger: Ledger, *legs: str) -> list[tuple[str, str]]:
    """How each leg ended, by its evidence. Each was debited for an entry."""
    assert {proved(ledger, leg)["kind"] for leg in legs} == {"debited"}
    arrivals = [proved(ledger, f"{leg}/arrival") for leg in legs]
    return [(it["kind"], it["delivery"]) for it in arrivals]


def test_each_leg_of_an_entry_has_evidence_of_its_debit_and_its_end(
    ledger: Ledger, books: Shards
) -> None:
    ann, near, far = books.on(0, 100), books.on(0), books.on(1)
    sponsor = books.on(1, 50, remote_debits=True)
    assert books.entry(pay(ann, far, 1), pay(ann, near, 2), pay(sponsor, far, 3)).ok
    credits = [("resolved", "credited"), ("received", "credited"), ("resolved", "credited")]
    assert ends_of(ledger, f"{ann}/0", f"{ann}/1", f"{sponsor}/0") == credits

    # One is declined on the other shard, and one once it has come home.
    for first, second in [("0", "1000"), ("1000", "0")]:
        checks = [{"check": far, "at_most": first}, {"check": near, "at_most": second}]
        assert books.entry(pay(ann, near, 4), *checks).status_code == 402
    returns = [("received", "credited"), ("resolved", "refunded")]
    assert ends_of(ledger, f"{ann}/2", f"{ann}/3") == returns
    for nonce in (2, 3):
        said = json.loads(ledger.kedge("payment", ann, nonce, "--json", "--timeout", 100))
        assert said["outcome"].startswith("returned: its entry was not made")


def test_evidence_is_read_once_debts_have_made_headers_longer(
    ledger: Ledger, books: Shards
) -> None:
    ann, shop = books.on(0, 100), books.on(1)
    ledger.kedge("allow-debts")
    assert books.entry(pay(ann, shop, 1), {"check": shop}).ok
    assert ends_of(ledger, f"{ann}/0") == [("resolved", "credited")]
