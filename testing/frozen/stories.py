"""What the released build does to each ledger before it is frozen."""

import json
import os
import shutil
import signal
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .entries import change_holds, make_entries, pay_a_long_batch, record_sub_accounts
from .ledger import TIMEOUT_S, Json, Ledger, eventually
from .questions import audit, history, settle
from .record import Record
from .used import (
    close_a_payee_under_a_split,
    cut_an_exchange_short,
    open_a_distant_dealer,
    pay_on_each_shard,
    record_the_teller,
    terms,
    use_the_teller,
)

SMALL = (
    "--accounts 24 --proof-ms 5 --proof-segments 4 --set block.interval_ms=50"
    " --set store.log_segment_bytes=65536 --set disk.checkpoint_log_bytes=32768"
)
# A short history then fills several archive files, and the index writes tables beside its journal.
SMALL_FILES = "--set store.archive_segment_heights=16 --set store.index_memtable_bytes=8192"
LASTING_KEYS = f"--set block.key_window_hours={100 * 365 * 24}"
# Proofs this slow leave time to move a bucket while a receipt for it is on its way.
SLOW_PROOF_MS = 4000
# The accounts of `owner.key`. An account's shard is at first its number modulo two.
CUSTOMER, EMPLOYER, SAVER, SPARSE, LAST = 100, 101, 102, 7_000_000_004, 2**40 - 1
# Nobody opens these. The last is in the same bucket as account 6.
ABSENT_EVEN, ABSENT_ODD, ABSENT_BESIDE_6 = 900, 901, 6 + 4096
# A spare has this seat.
HEALED = "shard-0-4"
# A node refuses a transfer that has neither a reference nor a salt.
REFERENCE = b"of the custodian"

PAYOUTS = f"""payer,payee,amount,reference
{EMPLOYER},1,1250,2027-01/e17
{EMPLOYER},2,9800,2027-01/e18
{EMPLOYER},6,4100,Gehalt-März
{EMPLOYER},{LAST},1250,000102030405060708090a0b0c0d0e0f
{SAVER},3,7000,2027-01/e17
"""


def whole(ledger: Ledger, record: Record) -> None:
    """Keeps all its history, which has every kind of record and of amendment."""
    with ledger.running(f"{SMALL} {SMALL_FILES} --set limits.channel_receipts=2"):
        overfill_a_channel(ledger)
    with ledger.running("--set limits.channel_receipts=65536"):
        load(ledger, "peak")
        everyday_use(ledger, record)
        record.save_cursors()
        move_under_receipts(ledger, record)
        replace_a_member(ledger)
    with ledger.running():
        ledger.kedge("dev-grow --dir ledger --shards 3")
        add_a_verifier(ledger)
        load(ledger, "scatter")
        record.save_cursors()
        load(ledger, "hot-merchant")
        renew_certificates(ledger)
        record.ledger_at_rest()


def pruned(ledger: Ledger, record: Record) -> None:
    """Has a retention, by which the shards and the main shard have deleted their oldest blocks."""
    retention = "--set disk.retention_blocks=64 --set block.key_window_hours=0"
    with ledger.running(f"{SMALL} {SMALL_FILES} {retention}"):
        ledger.kedge("retention 64")
        pay_a_file_that_will_be_forgotten(ledger, record)
        load(ledger, "peak")
        record.save_cursors()
        load(ledger, "peak", rate=40, seconds=10)
        everyday_use(ledger, record)
        record.save_cursors()
        ledger.ask("pay 1 2 5")
        record.backup(settle(ledger))
        renew_certificates(ledger)
        # Members prune on a timer, and nothing says when they have finished.
        time.sleep(45)
        assert not list(ledger.folder.glob("ledger/data/*/archive-000000000001-*"))
        record.ledger_at_rest(oldest_height=settle(ledger) - 20)


def holed(ledger: Ledger, record: Record) -> None:
    """All five members of shard 0, and the object store, have lost its blocks 17 to 32."""
    with ledger.running(f"{SMALL} {SMALL_FILES}"):
        while ledger.ask("status")["shards"][0]["sealed"] < 18:
            ledger.ask("pay 2 1 3")
        pay_a_file_that_will_be_forgotten(ledger, record)
        record.save_cursors()
        load(ledger, "peak", rate=60, seconds=6)
        everyday_use(ledger, record)
        record.save_cursors()
        ledger.ask("pay 1 2 5")
        record.backup(settle(ledger))
        renew_certificates(ledger)
    for seat in range(5):
        (lost,) = ledger.folder.glob(f"ledger/data/shard-0-{seat}/archive-000000000017-*")
        lost.unlink()
    for height in range(17, 33):
        for stored in ledger.folder.glob(f"ledger/objects/**/shard-0/blocks/**/{height:012}*"):
            stored.unlink()
    with ledger.running():
        ledger.ask("accept-loss shard-0 17 32")
        eventually("the hole is known", lambda: "gap" in feed(ledger, 0))
        record.ledger_at_rest(oldest_height=settle(ledger) - 20)


def killed(ledger: Ledger, record: Record) -> None:
    """Is killed with unanchored blocks in both shards, receipts in flight and a bucket on its way."""
    with ledger.running(f"{SMALL} --custodial"):
        load(ledger, "bulk", rate=200, seconds=3)
        everyday_use(ledger, record)
        record.save_cursors()
        ledger.ask("pay 1 2 5")
        record.backup(settle(ledger))
        renew_certificates(ledger)
        record.ledger_that_will_go_on()
        crash(ledger, record)
    # The released build finishes the work in a copy, to show how it must end.
    copy = Ledger(ledger.binary, ledger.folder.with_name("finished"))
    shutil.copytree(ledger.folder, copy.folder)
    with copy.running():
        record.end_of_work_in_flight(copy)
    shutil.rmtree(copy.folder)


def used(ledger: Ledger, record: Record) -> None:
    """Has been used through a teller. Then shard 0 was lost, and rebuilt from the object store.

    A spare has since taken one of its seats. It stops during an outage of the store, with an
    exchange cut short.
    """
    store, away = ledger.folder / "ledger/objects", ledger.folder / "unmounted"
    with ledger.running(f"{SMALL} {SMALL_FILES} --custodial --spares 1 {LASTING_KEYS}"):
        everyday_use(ledger, record)
        use_the_teller(ledger, record)
        make_entries(record)
        change_holds(record)
        pay_a_long_batch(record, "stored")
        pay_on_each_shard(record, "before-the-rebuild")
        record.save_cursors()
        await_the_store(ledger)
        rebuild_a_shard(ledger)
    with ledger.running("--set heal.after_ms=3000"):
        heal_a_seat(ledger)
    with ledger.running("--set heal.after_ms=300000"):
        pay_on_each_shard(record, "after-the-rebuild")
        record.send("POST transfers", terms("17", "18", 23), "before-the-move")
        ledger.ask("move 17 --to 0")
        with slow_proofs(ledger):
            close_a_payee_under_a_split(ledger, record)
        dealer = open_a_distant_dealer(ledger, record)
        record.backup(settle(ledger))
        renew_certificates(ledger)
        await_the_store(ledger)
        store.rename(away)
        pay_on_each_shard(record, "during-the-outage")
        pay_a_long_batch(record, "logged")
        record_the_teller(ledger, record)
        record_sub_accounts(record)
        with slow_proofs(ledger):
            cut_an_exchange_short(ledger, record, dealer)
        record.ledger_at_rest()
    away.rename(store)


STORIES: list[Callable[[Ledger, Record], None]] = [whole, pruned, holed, killed, used]


@contextmanager
def slow_proofs(ledger: Ledger) -> Iterator[None]:
    ledger.kedge(f"proof-cost {SLOW_PROOF_MS}")
    yield
    ledger.kedge("proof-cost 5")


def everyday_use(ledger: Ledger, record: Record) -> None:
    """Leaves every kind of record that needs no fault, and every file that a client keeps."""
    owner = ledger.kedge("key new owner.key")
    for account in (CUSTOMER, EMPLOYER, SAVER, SPARSE, LAST):
        ledger.ask(f"open {account} --owner {owner}")
        ledger.ask(f"pay 0 {account} 500000")
    record.pay("2 4 250 --reference same-shard")
    record.pay("6 1 251 --reference other-shard")
    record.pay("5 5 1 --reference to-itself")
    record.pay(f"{LAST} {SPARSE} 252 --key owner.key")
    record.pay(f"3 4 {2**64 - 1} --reference no-funds", exit_code=3)
    record.pay(f"2 {ABSENT_EVEN} 253 --reference no-payee", exit_code=3)
    record.pay(f"2 {ABSENT_ODD} 254 --reference returned", exit_code=3)
    ledger.ask(f"cancel {SAVER} 0 --key owner.key")
    record.evidence(f"payment {SAVER} 0")
    record.evidence(f"payment {LAST} 0 --arrival")
    record.evidence(f"balance {SPARSE}")

    record.batch(sign(ledger, [(SAVER, 1, 1, 30), (SAVER, 2, 2, 10**9), (EMPLOYER, 0, 6, 32)]))
    (ledger.folder / "payouts.csv").write_text(PAYOUTS, encoding="utf-8")
    ledger.ask("pay --file payouts.csv --key owner.key")
    record.shop_order(["order-1", CUSTOMER, 1, 1999])

    for number, scope in enumerate(["read", "pay", "operate"], start=11):
        record.token(scope, f"{scope} --id {number} --expires-in never")
    record.token("revoked", "pay --id 14 --expires-in never")
    record.token("with_key", "operate --id 15 --with-key --expires-in 36500d")
    ledger.ask("revoke 14")


def sign(ledger: Ledger, transfers: list[tuple[int, int, int, int]]) -> Json:
    """A custodian's request: one signature of `owner.key` over the transfers of several payers."""
    secret = bytes.fromhex((ledger.folder / "owner.key").read_text())
    key = Ed25519PrivateKey.from_private_bytes(secret)
    signed = b"\x0ckedge/orders" + bytes.fromhex(ledger.http("/v1/ledger")["ledger_id"])
    signed += struct.pack("<BI", 1, len(transfers))
    signed += b"".join(struct.pack("<B4Q16s", 0, *transfer, REFERENCE) for transfer in transfers)
    pay = {"kind": "pay", "reference": REFERENCE.hex()}
    return {
        "orders": [
            pay | {"payer": payer, "nonce": nonce, "payee": payee, "amount": str(amount)}
            for payer, nonce, payee, amount in transfers
        ],
        "signer": key.public_key().public_bytes_raw().hex(),
        "signature": key.sign(signed).hex(),
        "wait_for": "credited",
        "timeout_ms": 60_000,
    }


def pay_a_file_that_will_be_forgotten(ledger: Ledger, record: Record) -> None:
    (ledger.folder / "forgotten.csv").write_text(
        "payer,payee,amount,reference\n4,3,77,2026-12/e1\n"
    )
    (line,) = ledger.ask("pay --file forgotten.csv")["lines"]
    record.evidence(f"payment 4 {line['nonce']}")


def overfill_a_channel(ledger: Ledger) -> None:
    """Has a payment declined because too many receipts wait for its payee's shard."""
    ledger.kill("shard-1")

    def is_declined() -> bool:
        with ledger.start("pay 8 9 1 --wait final") as payment:
            return payment.wait() == 3

    eventually("the channel is full", is_declined)


def move_under_receipts(ledger: Ledger, record: Record) -> None:
    """Moves account 6's bucket ahead of two receipts, which are forwarded. One is then refunded."""
    before = settle(ledger)
    ledger.kedge(f"proof-cost {SLOW_PROOF_MS}")
    transfers = [(LAST, 1, 6, 61), (LAST, 2, ABSENT_BESIDE_6, 62)]
    ledger.http("/v1/payments", sign(ledger, transfers) | {"wait_for": "acknowledged"})
    ledger.ask("move 6 --to 1")
    ledger.kedge("proof-cost 5")
    audits = [audit(ledger, height) for height in range(before, settle(ledger))]
    record.backup(next(it["height"] for it in audits if it["moving"] and it["receipts"] >= 2))


def replace_a_member(ledger: Ledger) -> None:
    """Gives a seat to a machine with another address and an empty disk."""
    ledger.kill("shard-1-4")
    ledger.ask("pay 1 3 9")
    ledger.kedge(f"replace --node shard-1-4 --address {spare_address(ledger, 60)}")
    shutil.rmtree(ledger.folder / "ledger/data/shard-1-4")
    with ledger.start("node --config ledger/nodes/shard-1-4 --data ledger/data/shard-1-4"):
        ledger.kedge("wait shard-1-4")
        ledger.ask("pay 1 3 10")


def await_the_store(ledger: Ledger) -> None:
    patterns = [
        f"ledger/objects/**/shard-{it['shard']}/blocks/**/{it['sealed']:012}*"
        for it in ledger.ask("status")["shards"]
    ]
    eventually(
        "the store has the newest blocks",
        lambda: all(list(ledger.folder.glob(it)) for it in patterns),
    )


def rebuild_a_shard(ledger: Ledger) -> None:
    members = [f"shard-0-{seat}" for seat in range(5)]
    ledger.kill("shard-0")
    for member in members:
        shutil.rmtree(ledger.folder / "ledger/data" / member)
    ledger.kedge("last-resort rebuild --accept-data-loss --dir ledger --shard 0")
    for member in members:
        disk = ledger.folder / "ledger/nodes" / member / "data"
        disk.rename(ledger.folder / "ledger/data" / member)


def heal_a_seat(ledger: Ledger) -> None:
    def seats() -> list[str | None]:
        return [it["seat"] for it in json.loads(ledger.kedge("status --json", {0, 1}))["spares"]]

    ledger.kill(HEALED)
    eventually("a spare has the seat", lambda: HEALED in seats())
    ledger.kedge(f"wait {HEALED} --timeout {TIMEOUT_S}")


def add_a_verifier(ledger: Ledger) -> None:
    ledger.kedge(f"prepare --verifier {spare_address(ledger, 62)}")
    os.kill(int((ledger.folder / "ledger/dev.pid").read_text()), signal.SIGUSR1)
    ledger.kedge("admit")


def spare_address(ledger: Ledger, offset: int) -> str:
    """An address in the block of 64 ports that `kedge dev` has claimed for this ledger."""
    host, port = ledger.cluster()["nodes"]["main-0"].split(":")
    return f"{host}:{int(port) // 64 * 64 + offset}"


def crash(ledger: Ledger, record: Record) -> None:
    """Kills shard 1, the main shard and shard 0 in turn, and pays between the kills."""

    def hand_over() -> Json:
        return next((it for it in feed(ledger, 0) if it["kind"] == "handed_over"), {})

    ledger.kedge(f"proof-cost {2 * SLOW_PROOF_MS}")
    record.pay_unfinished("1 2 71", "acknowledged")
    record.pay_unfinished("3 5 72", "acknowledged")
    with ledger.start("move 6 --to 1"):
        eventually("the bucket has left", hand_over)
        assert "anchored_height" not in feed(ledger, 1)[-1]
        ledger.kill("shard-1")
    eventually("the hand-over is final", lambda: "anchored_height" in hand_over())
    record.pay_unfinished("2 1 73", "final")
    record.pay_unfinished("4 6 74", "final")
    ledger.kill("main")
    record.pay_unfinished("2 3 75", "acknowledged")
    record.pay_unfinished("8 10 76", "acknowledged")
    ledger.kill("shard-0")


def feed(ledger: Ledger, shard: int) -> list[Json]:
    return history(ledger, f"/v1/shards/{shard}/feed", "0.0")


def load(ledger: Ledger, workload: str, rate: int = 100, seconds: int = 1) -> None:
    ledger.kedge(f"bench --workload {workload} --rate {rate} --seconds {seconds} --check")


def renew_certificates(ledger: Ledger) -> None:
    """The default certificates would expire in two years, and these last for a hundred."""
    ledger.kedge("renew --days 36500")
