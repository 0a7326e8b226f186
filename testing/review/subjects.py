"""Kedge's own clients and its backups: what they say under faults is held against the books."""

import csv
import random
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from .api import Api, Record, key_of, sign, transfer
from .clients import BANK, LIBRARY, MERCHANT, NOBODY, PAYROLL, TILL, WALLETS
from .ledger import NetworkedLedger


def key_file(ledger, account):
    path = ledger.folder / f"{account}.key"
    path.write_text(key_of(account).private_bytes_raw().hex() + "\n")
    path.chmod(0o600)
    return path


def python_client(ledger, record, over):
    sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python/src"))
    import kedge

    with kedge.Client(ledger.cluster_file) as client:
        wallet = kedge.Wallet(client, LIBRARY, kedge.Key.load(key_file(ledger, LIBRARY)))
        while not over.wait(0.05):
            reference, payee = random.randbytes(16), random.choice([*WALLETS, NOBODY])
            try:
                timeout = random.choice([0.02, 0.3, 2, 5])
                told = wallet.pay(payee=payee, amount=1, reference=reference, timeout=timeout).state
            except (kedge.Refused, kedge.Unknown, kedge.Pending) as error:
                told = type(error).__name__.lower()
            except kedge.NotPaid as error:
                told = error.payment.state
            except kedge.NotKept:
                told = "not_kept"
            except kedge.ReadFailed:
                told = "refused"
            record.write("claim", payer=LIBRARY, reference=reference.hex(), reply=str(told))


def identical_commands(ledger, record, over):
    """Three at once, with one reference. Each that says that it paid has paid by itself."""
    key = key_file(ledger, TILL)
    while not over.wait(0.3):
        reference, payee = random.randbytes(16).hex(), random.choice([*WALLETS, NOBODY])
        words = [
            "pay",
            TILL,
            payee,
            1,
            "--reference",
            reference,
            "--key",
            key,
            "--wait",
            "credited",
        ]
        runs = [ledger.begin_racing(*words, "--timeout", random.choice([1, 5])) for _ in range(3)]
        record.write("commands", payer=TILL, reference=reference, reply=[it.wait() for it in runs])


def new_payouts(ledger):
    """The command that pays a new file, and its references."""
    path, key = ledger.folder / "payouts.csv", key_file(ledger, PAYROLL)
    references = [random.randbytes(16).hex() for _ in range(40)]
    lines = [f"{PAYROLL},{random.choice([*WALLETS, MERCHANT])},1,{it}\n" for it in references]
    path.write_text("payer,payee,amount,reference\n" + "".join(lines))
    return ["pay", "--file", path, "--key", key, "--allow-equal-lines"], references


def one_payout_file(ledger, record, over):
    """It is paid, and then run again and again while the ledger forgets that."""
    words, references = new_payouts(ledger)
    ledger.insist(*words)
    while not over.wait(1):
        ledger.cli(*words)
    for it in references:
        record.write("claim", payer=PAYROLL, reference=it, reply="credited")


def payout_files(ledger, record, over):
    """Each file is run twice at once, killed, and run again until it says that all is paid."""
    checked = 0
    while not over.is_set():
        words, references = new_payouts(ledger)
        words.append(f"--after-checking={PAYROLL}/{checked}")
        for run in [ledger.begin_racing(*words) for _ in range(2)]:
            with suppress(subprocess.TimeoutExpired):
                run.wait(random.uniform(0.05, 1))
            run.kill()
            run.wait()
        results = csv.DictReader(ledger.insist(*words).splitlines())
        checked = 1 + max(int(it["nonce"]) for it in results)
        for it in references:
            record.write("claim", payer=PAYROLL, reference=it, reply="credited")


def restore(faults, backup, height):
    """A backup that was taken under load becomes a ledger of one shard, whose money is spent."""
    old, new = faults.ledger, NetworkedLedger(faults.ledger.kedge, backup.with_name("restored"))
    try:
        new.open(1, make=["restore", "--rehearsal", "--genesis", old.genesis, backup])
        rows = [map(int, it.split(",")) for it in new.insist("export").split()[1:]]
        faults.record.write("restored", height=height, reply=[list(it) for it in rows])
        api = Api(new.cluster_file, Record(new.folder / "calls.jsonl"))
        now = api.read(None, f"/accounts/{PAYROLL}")
        orders = [transfer(PAYROLL, now["nonce"], 0, now["balance"])]
        for what, reason, body, token in [
            (
                "signature",
                "bad_signature",
                sign(faults.api.ledger_id, key_of(PAYROLL), "orders", orders),
                None,
            ),
            (
                "token",
                "token_not_issued",
                sign(api.ledger_id, key_of(PAYROLL), "orders", orders),
                faults.api.cluster["token"],
            ),
        ]:
            reply = api.call(None, "/payments", body, token=token, timeout=60)["reply"]
            faults.record.expect(
                reply.get("reason") == reason, "restore", f"an old {what} must fail", reply
            )
        found = api.settle(key_of(BANK), [transfer(BANK, 0, PAYROLL, 1)])
        faults.record.expect(found == ["not_kept"], "restore", "a nonce must stay used", found)
        found = api.settle(key_of(PAYROLL), orders)
        faults.record.expect(
            found == ["credited"], "restore", "restored money must be spendable", found
        )
    finally:
        new.close()
