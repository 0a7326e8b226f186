"""What a ledger with a retention says over HTTP, and what the client makes of it."""

import json

import pytest
from conftest import Bank
from ledger import PATIENCE, Ledger, eventually

import kedge


def test_what_is_pruned_is_never_taken_for_unpaid_or_for_the_whole(tmp_path):
    settings = [
        "disk.retention_blocks=6",
        "block.key_window_hours=0",
        "store.archive_segment_heights=2",
        "disk.upkeep_ms=50",
    ]
    with Ledger.run(tmp_path, *(word for it in settings for word in ("--set", it))) as ledger:
        bank = Bank(ledger)
        with bank.client as client:
            payer, other = bank.open(0, funds=100), bank.open(0, funds=100)
            rent = kedge.reference("rent")
            old = kedge.Transfer(payer=payer, nonce=0, payee=other, amount=7, reference=rent)
            [first] = client.submit(client.sign(bank.key, old), "final")

            def is_pruned_everywhere():
                bank.wallet(other).pay(other, 1, wait_for="final")
                files = ledger.folder.glob("data/shard-0-*/archive-*")
                oldest = min(int(it.name.split("-")[1]) for it in files)
                return oldest > float(first.record.place) + 1

            eventually(is_pruned_everywhere)
            with pytest.raises(kedge.NotKept):
                client.submit(client.sign(bank.key, old))
            with pytest.raises(kedge.NotKept):
                client.transfer_for(old)
            assert bank.balances(payer) == [93]
            assert client.cancel(bank.key, payer, 0).state == "not_kept"
            with pytest.raises(kedge.ReadFailed, match="not_kept"):
                client.payment(payer, 0)
            with pytest.raises(kedge.Pruned):
                next(client.feed(0))
            events = ledger.get("/v1/shards/0/feed/events")
            assert (events.status_code, events.json()["reason"]) == (409, "pruned")

            bank.wallet(payer).pay(other, 3)
            cursor, page = "0.0", None
            while page is None:
                try:
                    page = next(client.statement(payer, cursor))
                except kedge.Pruned as pruned:
                    cursor = pruned.cursor
            assert cursor != "0.0" and [line.balance for line in page.lines] == [90]

        listing = json.loads((ledger.folder / "teller.json").read_text())
        with kedge.Teller(listing["url"], listing["token"], timeout=PATIENCE) as teller:
            with pytest.raises(kedge.Pruned, match="not_kept") as refusal:
                teller.statement(payer)
            cursor, kept = refusal.value.cursor, None
            # Pruning goes on, so the start can move between two reads.
            while kept is None:
                try:
                    kept = teller.statement(payer, cursor)
                except kedge.Pruned as pruned:
                    assert int(pruned.cursor.split(".")[0]) > int(cursor.split(".")[0])
                    cursor = pruned.cursor
            assert [line.balance for line in kept.lines] == [90]
