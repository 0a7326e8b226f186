"""A backup is restored by the runbook's steps, which must give each owner what it had."""

import csv
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import contextmanager

from ..api import Api, Record, key_of, public, sign, transfer
from ..evidence import Verifier
from ..ledger import NetworkedLedger
from .apart import Apart
from .cast import CROWD, HASTY, NOBODY, PATIENT, PROBED, SHARDS
from .stage import flip, second
from .timing import at_once

#: An account of shard 1 that is paid from the first, and opened only after the backup.
LATECOMER = 2_000_001
#: A payer of shard 0, which is on its way to shard 1 at the backup's height.
TRAVELLER = 162


def accounts(ledger, *flags):
    """Each one's balance and nonce."""
    rows = (it.split(",") for it in ledger.insist("export", *flags).split()[1:])
    return {int(it[0]): (int(it[1]), int(it[2])) for it in rows}


def lost_payments(records, restored, settled):
    """The runbook's sixth step."""
    payments, undone = {}, set()
    for it in records:
        if "payee" in it:
            payments[key := (it["payer"], it["nonce"])] = it
            if it["what"].startswith(("declined", "returned", "sent back")):
                undone.add(key)
    lost = {it for it in payments if it[0] not in restored or it[1] >= restored[it[0]][1]}
    returned = {(int(it["payer"]), int(it["nonce"])) for it in settled
                if it["outcome"] == "returned"}  # fmt: skip
    return [payments[it] for it in sorted((lost | returned) - undone)], returned - undone


class Restores(Apart):
    @contextmanager
    def payers(self):
        def pay(payer):
            nonce = 0
            while not over.wait(0.15):
                payee = random.choice([*PROBED, *HASTY[:3], CROWD[0], NOBODY, LATECOMER, LATECOMER])
                self.api.settle(key_of(payer), [transfer(payer, nonce, payee, random.randint(1, 99))])
                nonce += 1

        over = threading.Event()
        (thread := threading.Thread(target=at_once, args=[pay, HASTY], daemon=True)).start()
        yield
        over.set()
        thread.join()

    def back_up_in_mid_flight(self, backup):
        """Two shards are parted just as a bucket has left the one for the other."""

        def has_left():
            page = self.api.read(None, f"/shards/0/feed?from={cursor}&limit=4096")
            return any(it["kind"] == "handed_over" for it in page["records"])

        cursor = f"{self.ledger.status()[0]['sealed']}.0"
        self.command("", "proof-cost", 1500, "--shard", 0)
        with self.ledger.begin("move", TRAVELLER, "--to", 1) as move:
            self.tried(int(self.within(25, has_left)), "bucket was on its way")
            self.part(self.ledger.members(0), self.ledger.members(1))
            move.kill()
        self.command("", "proof-cost", 30, "--shard", 0)
        self.api.settle(key_of(PATIENT), [transfer(PATIENT, 0, LATECOMER, 7)], wait_for="final")
        time.sleep(3)
        self.command("", "backup", backup, seconds=25)
        openings = [{"account": LATECOMER, "owner": public(key_of(LATECOMER))}]
        self.api.read(None, "/accounts", sign(self.api.ledger_id, self.api.operator_key(),
                                              "openings", openings))  # fmt: skip
        self.mend(self.ledger.argv)
        time.sleep(3)

    def save_feed(self, shard):
        """Until it falls quiet."""
        path, size = self.folder / f"feed-{shard}.json", -1
        words = ["follow", shard, "--from", 0, "--json", "--cluster", self.ledger.cluster_file]
        with path.open("w") as file, subprocess.Popen(self.ledger.command(*words), stdout=file) as run:
            while size < (size := path.stat().st_size):
                time.sleep(self.limit(1.5))
            run.send_signal(signal.SIGTERM)
        return [json.loads(it) for it in path.open()]

    def spoil(self, backup, topology):
        """The first copy is left whole, to show that the others are refused only for their bit."""
        for number, file in enumerate([None, *sorted(backup.iterdir()) * 4]):
            shutil.copytree(backup, copy := self.folder / "spoilt")
            if file:
                flip(copy / file.name)
            done = self.ledger.cli("restore", copy, topology, "--genesis", self.ledger.genesis,
                                   "--dir", self.folder / f"spoilt-{number}")  # fmt: skip
            if file and file.read_bytes() != (copy / file.name).read_bytes():
                self.expect("", done.returncode, "a changed backup passed", file.name)
            else:
                self.expect("", not done.returncode, "a whole backup was refused", done.stderr)
            shutil.rmtree(copy)

    def sign_again(self, new, lost, restored):
        """Each owner runs its file twice."""
        lines = defaultdict(list)
        for it in lost:
            if it["payer"] != it["payee"]:  # A file refuses these, and they move no money.
                lines[it["payer"]].append("{payer},{payee},{amount},{reference}\n".format(**it))

        def pay(payer):
            path = self.folder / f"lost-{payer}.csv"
            path.write_text("payer,payee,amount,reference\n" + "".join(lines[payer]))
            flags = [f"--after-restore={payer}/{restored[payer][1]}"] * bool(restored[payer][1])
            flags += [f"--run=lost-{payer}", "--allow-equal-lines"]
            for _ in range(2):
                done = new.cli("pay", "--file", path, "--key", self.users.key(payer), *flags)
                self.expect("D11", not done.returncode, "lost payments were not made", done.stderr)

        at_once(pay, list(lines))

    def try_the_old(self, new, api, cursor, evidence):
        payer = HASTY[0]
        orders = [transfer(payer, api.read(None, f"/accounts/{payer}")["nonce"], PROBED[0], 1)]
        signed = sign(self.api.ledger_id, key_of(payer), "orders", orders)
        for reason, path, body, token in [
            ("bad_signature", "/payments", signed, None),
            ("token_not_issued", "/ledger", None, self.api.cluster["token"]),
            ("other_ledger", f"/shards/0/feed?from={cursor}", None, None),
        ]:  # fmt: skip
            reply = self.within(25, lambda: api.call(None, path, body, token=token)["reply"]) or {}
            self.expect("", reply.get("reason") == reason, f"it was not refused as {reason}", reply)
        found = api.settle(key_of(payer), [transfer(payer, 0, PROBED[0], 1)])
        self.expect("", found == ["not_kept"], "an old nonce was free", found)
        passes = [bool(Verifier(it.kedge, it.genesis).by_command(evidence)) for it in (self.ledger, new)]
        self.expect("", passes == [True, False], "old evidence was misjudged", passes)

    @second("D46 D54", is_apart=True)
    def a_backup_is_restored(self):
        """At its height a bucket is in flight, and so are payments to an account that is not open."""
        old, backup = self.ledger, self.folder / "backup"
        with self.payers():
            time.sleep(2)
            self.back_up_in_mid_flight(backup)
        self.within(25, lambda: self.scribe.catch_up() and json.loads(
            old.insist("audit", "--json"))["in_flight"] == "0" and self.scribe.catch_up())  # fmt: skip
        due, cursor = accounts(old), self.scribe.cursors[0]
        evidence = self.api.read(None, f"/payments/{HASTY[0]}/0/evidence")["evidence"]
        with self.stopped(*old.members("main")):
            records = [it for shard in SHARDS for it in self.save_feed(shard)]
        new = NetworkedLedger(old.kedge, self.folder / "restored")
        try:
            new.open(2, make=["restore", "--rehearsal", "--genesis", old.genesis, backup])
            api = Api(new.cluster_file, Record(new.folder / "calls.jsonl"))
            restored = accounts(new, "--at", 0)
            for it in records:
                if it["what"] == "opened" and it["account"] not in restored:
                    openings = [{"account": it["account"], "owner": it["owner"].removeprefix("public:")}]
                    api.read(None, "/accounts", sign(api.ledger_id, api.operator_key(),
                                                     "openings", openings))  # fmt: skip
            settled = list(csv.DictReader((new.folder / "settled.csv").open()))
            lost, returned = lost_payments(records, restored, settled)
            self.tried(len(returned), f"of {len(lost)} lost payments were returned by the restore")
            self.sign_again(new, lost, restored)

            def differences():
                got = accounts(new)
                return {it: [due.get(it), got.get(it)] for it in due | got
                        if due.get(it, ())[:1] != got.get(it, ())[:1]}  # fmt: skip

            is_same = self.within(25, lambda: not differences())
            self.expect("", is_same, "an owner has not what it had", is_same or differences())
            self.try_the_old(new, api, cursor, evidence)
            self.spoil(backup, new.folder.with_suffix(".toml"))
        finally:
            new.close()
