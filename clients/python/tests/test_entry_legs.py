"""A program that reads statements by nonce meets the legs of entries across buckets."""

import json
from pathlib import Path

import httpx
from ledger import PATIENCE, Ledger, eventually

import kedge

# Even accounts are on one shard, and odd ones on the other.
ANN, SHOP, SPONSOR = 2, 3, 5


def test_a_leg_counts_among_takings_and_pays_its_bill_unless_it_came_back(tmp_path: Path) -> None:
    with Ledger.run(tmp_path, "--custodial", "--shards", "2"):
        teller, key = json.loads((tmp_path / "teller.json").read_text()), kedge.Key.generate()

        def write(method: str, path: str, name: str, **body: object) -> int:
            headers = {"Authorization": f"Bearer {teller['token']}", "Idempotency-Key": name}
            url = f"{teller['url']}/v1/{path}"

            def attempt() -> int | None:
                answer = httpx.request(method, url, headers=headers, json=body, timeout=PATIENCE)
                return answer.status_code if answer.status_code < 500 else None

            return int(eventually(attempt))

        def order(reference: str, amount: int, fee: int) -> int:
            sale = {"from": str(ANN), "to": str(SHOP), "amount": str(amount), "reference": reference}
            rest = {"from": str(SPONSOR), "to": str(SHOP), "amount": str(fee)}
            return write("POST", "entries", reference, steps=[sale, rest])

        assert write("PATCH", f"accounts/{SPONSOR}", "opt-in", remote_debits=True) == 200
        assert [order("may", 40, 5), order("june", 7, 10**12)] == [200, 402]
        assert write("PATCH", f"accounts/{ANN}", "leave", owner=str(key.public)) == 200

        with kedge.Client(tmp_path / "cluster.toml", timeout=PATIENCE) as client:
            records = [it.record for page in client.statement(SHOP) for it in page.lines]
            takings = [it.transfer.amount for it in records if it.transfer and it.credits_payee]
            assert takings == [40, 5]

            before = client.account(ANN).balance
            for reference, amount, nonce in [("may", 40, 0), ("june", 7, 2)]:
                bill = kedge.Transfer(payer=ANN, nonce=0, payee=SHOP, amount=amount, reference=reference)
                found = client.transfer_for(bill)
                [payment] = client.submit(client.sign(key, found))
                assert (found.nonce, payment.state) == (nonce, "credited")
            assert client.account(ANN).balance == before - 7
