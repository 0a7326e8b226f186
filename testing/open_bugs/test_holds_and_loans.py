"""Holds and overdrafts."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("TL3")
def test_a_captured_hold_can_be_read_while_its_payees_shard_is_down(site, trigger):
    ledger = Dev(site, shards=2)
    assert [ledger.shard_of(it) for it in (2, 1)] == [0, 1]
    hold = ledger.teller.post("holds", terms(2, 1, 5)).ok()["id"]
    ledger.teller.post(f"holds/{hold}/capture", {}).ok()
    if trigger:
        ledger.kill(*(f"shard-1-{seat}" for seat in range(5)))
    answer = (ledger.teller.trying_for(15) if trigger else ledger.teller).get(f"holds/{hold}")
    promise(answer.get("status") == "captured", answer)


@open_bug("R12")
def test_a_float_is_not_repaid_what_an_import_has_lent(site, trigger):
    ledger = Dev(site)
    lender = ledger.teller.open("float:USD")
    limit = 1000 if trigger else 0
    (site.root / "old.csv").write_text(f"name,currency,balance,limit\nalice,USD,5,{limit}\n")
    ledger.local("import", "old.csv", "--config", ledger.folder / "teller")
    ledger.teller.update("@alice", limit="0").ok()
    promise(ledger.teller.balance(lender) == 0, "the float has what the issuer lent")
