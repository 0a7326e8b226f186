"""The leg of an exchange is marked in the ledger, and must read as any other payment."""

import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from ledger import KEDGE, ROOT
from test_money import CREDITED, Bank
from test_teller import summary

sys.path.append(str(ROOT))
from testing.review.evidence import Verifier


@pytest.mark.parametrize("travels", [False, True])
def test_an_exchanges_leg_has_evidence_and_pays_a_files_line_as_any_payment_does(
    ledger, teller, tmp_path, travels
):
    bank, key, lines = Bank(teller.url, teller.token), tmp_path / "new.key", tmp_path / "pay.csv"
    payer = int(bank.get(f"accounts/{bank.open('USD', 5000)}")["id"])
    # It is on the other shard.
    payee = 1 + payer % 2
    sell = {"from": str(payer), "to": str(payee), "amount": "100", "reference": "jan/e17"}
    dealer = bank.open(funds=90)
    while (int(bank.get(f"accounts/{dealer}")["id"]) % 2 != payer % 2) != travels:
        dealer = bank.open(funds=90)
    buy = {"from": dealer, "to": bank.open(), "amount": "90", "currency": "EUR"}
    assert summary(bank.write("exchanges", sell=sell | {"currency": "USD"}, buy=buy)) == CREDITED

    genesis = tomllib.loads((ledger.folder / "cluster.toml").read_text())["genesis"]
    verifier = Verifier(Path(KEDGE), ledger.folder / genesis)
    kinds = ["debited", "resolved"] if travels else ["sent", "received"]
    for path, kind in zip(["evidence", "arrival/evidence"], kinds, strict=True):
        shown = ledger.get(f"/v1/payments/{payer}/0/{path}").json()
        assert shown["record"]["kind"] == kind
        assert verifier.by_document(shown["evidence"])
    assert ledger.get(f"/v1/payments/{payer}/0").json()["state"] == "credited"

    owner = subprocess.check_output([KEDGE, "key", "new", key], text=True).strip()
    assert bank.update(str(payer), owner=owner).ok
    lines.write_text(f"payer,payee,amount,reference\n{payer},{payee},100,jan/e17\n")
    ledger.kedge("pay", "--file", lines, "--key", key)
    assert bank.balances(str(payer)) == [4900]
