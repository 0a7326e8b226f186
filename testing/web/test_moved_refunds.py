"""Refunds whose payee has moved since it was paid."""

from test_money import Bank

FLAGS = ["--shards", "3"]


def test_a_refund_reads_as_unknown_while_its_payees_former_home_is_down(ledger, teller):
    bank, buyer, shop = Bank(teller.url, teller.token), 3, 1
    sale = bank.pay(buyer, shop, 400).json()["id"]
    ledger.kedge("move", shop, "--to", 2)
    made = [bank.write(f"transfers/{sale}/refunds", amount="40").json() for _ in range(2)]
    paths = [f"transfers/{it['id']}" for it in made]
    assert [bank.get(it)["refund_of"] for it in paths] == [sale, sale]
    for seat in range(5):
        ledger.kill(f"shard-1-{seat}")
    shown = bank.get(paths[1])
    assert (shown["status"], shown["refund_unknown"]) == ("credited", True)
    assert "refund_of" not in shown and "kind" not in shown
    first = bank.get(paths[0])
    assert first.get("refund_of") == sale or first["refund_unknown"]
