"""Stories of kinds of request that the steady load never makes."""

import random
import re
import subprocess
import sys
import threading
import time
from itertools import product
from pathlib import Path

from ..api import cancellation, is_decided, key_of, public, sign, states, transfer
from .cast import HASTY, PROBED, SAVER, SHARDS, STRANGERS, WALLETS
from .faults import Faults
from .stage import COMMITTEES, second
from .timing import at_once, nap
from .users import new_reference

#: What clients/python/README.md tells a program to do if it may crash.
SAVING_PROGRAM = """
import pathlib, sys, kedge
cluster, key, saved = map(pathlib.Path, sys.argv[1:4])
payer, payee, reference = int(sys.argv[4]), int(sys.argv[5]), bytes.fromhex(sys.argv[6])
client = kedge.Client(cluster)
if not saved.exists():
    nonce, draft = client.account(payer).nonce, saved.with_suffix(".new")
    order = kedge.Transfer(payer=payer, nonce=nonce, payee=payee, amount=1, reference=reference)
    draft.write_text(order.model_dump_json())
    draft.replace(saved)
signed = client.sign(kedge.Key.load(key), kedge.Transfer.model_validate_json(saved.read_text()))
print(flush=True)
client.submit(signed)
"""


class Callers(Faults):
    def begin_to_pay(self, client, payer, payee, wait, seconds):
        """Runs `kedge pay`. It gives the exit code, and what follows its advice to the end."""
        reference = new_reference()
        words = ["pay", payer, payee, 1, "--wait", wait, "--reference", reference]
        done = subprocess.run(self.users.command(payer, *words, "--timeout", self.limit(seconds)),
                              text=True, capture_output=True)  # fmt: skip
        log, steps = [done.stdout + done.stderr], [f"exit {done.returncode}"]
        nonce = ([None] + re.findall(r"^\d+/(\d+)", done.stdout, re.M))[-1]

        def finish():
            paid = self.users.obey(done.returncode, words, nonce, steps, log)
            self.users.believe(client, payer, reference, paid, steps, log[0])

        return done.returncode, finish

    def pay_lines_early(self, payer, payees, wait):
        """Exit 0 speaks for every line."""
        references = [new_reference() for _ in payees]
        lines = "".join(f"{payer} {it} 1 {each}\n" for it, each in zip(payees, references))
        words = ["pay", "--stdin", "--wait", wait, "--timeout", 3]
        done = subprocess.run(self.users.command(payer, *words), input=lines, text=True,
                              capture_output=True)  # fmt: skip
        for it in references * (not done.returncode):
            self.users.believe("early pay", payer, it, True, ["--stdin exit 0"], done.stdout)

    @second("D89")
    def silent_payees(self):
        """Payers do not wait for the credit. Some payees do not exist, and their shard is silent."""
        shard, codes, unfinished = random.choice(SHARDS), [], []
        payers = [it for it in HASTY if it % 3 != shard]
        waits, payees = ["acknowledged", "final"], [PROBED[shard], STRANGERS[shard]]

        def pay(payer, wait, payee):
            if payee is None:
                return self.pay_lines_early(payer, payees, wait)
            code, finish = self.begin_to_pay("early pay", payer, payee, wait, 1.5)
            codes.append(code)
            unfinished.append(finish)

        def all_pay():
            codes.clear()
            at_once(lambda it: pay(it[0], *it[1]), [*zip(payers, product(waits, [*payees, None]))])
            return {0, 5} & set(codes)

        all_pay()
        with self.paused(*self.line_up(shard)):
            self.tried(len(self.within(25, all_pay)), "kinds of exit for a payment that stood")
        at_once(lambda finish: finish(), unfinished)

    @second("D64")
    def unknown_fields(self):
        """Each request is good but for one word, such as a misspelt one."""
        payer = PROBED[0]
        orders = [transfer(payer, self.next_nonce(payer), PROBED[1], 1)]
        good, slot = sign(self.api.ledger_id, key_of(payer), "orders", orders), orders[0]["nonce"]
        cancel = sign(self.api.ledger_id, key_of(payer), "orders", [cancellation(payer, slot)])
        del cancel["orders"]
        opening = {"account": payer, "owner": public(key_of(payer))}
        opens = sign(self.api.ledger_id, self.api.operator_key(), "openings", [opening])
        bodies = {"/payments": good, f"/payments/{payer}/{slot}/cancel": cancel, "/accounts": opens,
                  "/balances": {"accounts": [1]}}  # fmt: skip
        reads = """/ledger /accounts/1 /accounts/1/statement /accounts/1/evidence /payments/1/0
            /payments/1/0/record /payments/1/0/evidence /shards/0/feed /shards/0/feed/events"""
        calls = [(f"{path}?dry_run=true", it) for path, it in bodies.items()]
        calls += [(f"{path}?at=1", None) for path in reads.split()]
        calls += [(path, it | {"dry_run": True}) for path, it in bodies.items()]
        calls += [
            ("/payments", good | {"orders": [orders[0] | {"currency": "EUR"}]}),
            ("/payments", cancel | {"orders": [cancellation(payer, slot) | {"amount": "1"}]}),
            ("/accounts", opens | {"openings": [opening | {"balance": "5"}]}),
        ]

        def ask(path, body):
            entry = self.api.call(None, path, body, timeout=self.limit(2))
            # A stream that was wrongly opened never ends.
            return (entry["reply"] or (path.endswith("events?at=1") and entry["outcome"] == "unknown"
                                       and self.fetch(entry["node"], "/livez")[0])) and entry  # fmt: skip

        for path, body in calls:
            entry = self.within(25, lambda: ask(path, body)) or {}
            is_refused = (entry.get("reply") or {}).get("reason") == "malformed"
            self.expect("", is_refused, "an unknown word was passed over", [path, body, entry])
        self.expect("D1", self.next_nonce(payer) == slot, "a malformed order took its nonce")

    @second("D60")
    def through_followers(self):
        """No leader can answer any client. The command must still pay, and follow to the credit."""
        leaders = [self.line_up(it)[0] for it in COMMITTEES]

        def pay(payer):
            for wait in ("final", "credited"):
                payee = PROBED[(payer + payer // 3) % 3]
                code, finish = self.begin_to_pay("through a follower", payer, payee, wait, 25)
                self.expect("", not code, "`kedge pay` failed with no leader in reach", code)
                unfinished.append(finish)

        unfinished = []
        self.ledger.cut(leaders, ["clients"])
        at_once(pay, HASTY)
        self.mend(leaders)
        at_once(lambda finish: finish(), unfinished)

    @second("D57")
    def saved_transfers(self):
        """A Python program is killed as it sends, again and again, and so are leaders."""
        source, crashes = Path(__file__).parents[3] / "clients/python/src", 0
        for _ in range(3):
            reference, saved = new_reference(), self.folder / "saved"
            words = [sys.executable, "-c", SAVING_PROGRAM, self.users.cluster,
                     self.users.key(SAVER), saved, SAVER, PROBED[SAVER % 3], reference]  # fmt: skip

            def start():
                return subprocess.Popen([*map(str, words)], cwd=source, stdout=subprocess.PIPE,
                                        stderr=subprocess.DEVNULL)  # fmt: skip

            with self.stopped(self.line_up(SAVER % 3)[0]):
                for _ in range(2):
                    with start() as run:
                        crashes += bool(run.stdout.readline())
                        nap(0, 0.05)
                        run.kill()
                is_paid = self.within(25, lambda: not start().wait())
            self.expect("", is_paid, "a saved transfer was never paid")
            self.users.believe("saved transfer", SAVER, reference, is_paid or None, [])
            saved.unlink()
        self.tried(crashes, "crashes")

    @second("D90 D8")
    def lookalikes(self):
        """One nonce goes to a bare transfer and one to a salted one. Then the payer moves, and back."""
        payer, key = HASTY[8], key_of(HASTY[8])
        nonce = self.next_nonce(payer)
        bare, salted = (transfer(payer, it, PROBED[0], 1) for it in (nonce, nonce + 1))

        def salt(order):
            return [order, transfer(payer, order["nonce"], payer, 1)]

        def first_state(batch):
            def attempt():
                entry = random.choice([self.api, self.rpc]).pay(key, batch, "credited", call=None)
                found = states(entry)[:1]
                return is_decided(found) and found != ["in_flight"] and found[0]

            return self.within(25, attempt)

        cases = [([bare], "credited"), (own := salt(salted), "credited"), (salt(bare), "lookalike"),
                 (salt(salted), "conflict"), ([salted], "credited"), (own, "credited")]  # fmt: skip
        for home in payer % 3, (payer + 1) % 3, payer % 3:
            self.command("D21", "move", payer, "--to", home, seconds=25)
            with self.stopped(*(self.line_up(it)[0] for it in (payer % 3, (payer + 1) % 3))):
                for batch, due in cases * 3:
                    got = first_state(batch)
                    self.expect("", got == due, f"it was not called {due}", [got, home, batch])

    def pay_until_revoked(self, api, payer, token, revoking, over):
        """What is only refused is given up, so the books show if it had an effect all the same."""
        key, nonce = key_of(payer), self.next_nonce(payer)
        while not over.is_set():
            orders = [transfer(payer, nonce, random.choice(WALLETS), 1)]
            stage = random.choice(["acknowledged", "credited"])
            entry = api.pay(key, orders, stage, token=token, may_be="token_revoked")
            if (entry["reply"] or {}).get("reason") == "token_revoked":
                self.expect("", revoking.is_set(), "a good token was called revoked", entry)
            if entry["outcome"] in ("refused", "unsent"):
                time.sleep(0.05)
                continue
            if not is_decided(states(entry)):
                self.api.settle(key, orders)
            nonce += 1
        self.api.settle(key, [cancellation(payer, nonce)])

    @second("D42 D53")
    def tokens_are_revoked_in_mid_payment(self):
        """Afterwards two disks of each committee are lost, and those are asked from their start."""
        tokens = [self.new_token("pay") for _ in range(4)]
        for token in tokens:
            revoking, over = threading.Event(), threading.Event()

            def follow():
                for _ in self.api.events(0, "0.0", token):
                    pass

            roles = [threading.Thread(target=follow, daemon=True)]
            for payer in PROBED:
                given = random.choice([self.api, self.rpc]), payer, token, revoking, over
                roles.append(threading.Thread(target=self.pay_until_revoked, args=given))
            for it in roles:
                it.start()
            nap(0.5, 1)
            revoking.set()
            self.command("", "revoke", token, seconds=25)
            over.set()
            has_ended = self.within(25, lambda: not any(it.is_alive() for it in roles))
            self.expect("", has_ended, "a stream outlived its token")

        def ask(node):
            while not over.is_set():
                entry = self.api.call(None, "/accounts/1", node=node, token=random.choice(tokens))
                if entry["reply"]:
                    self.expect("", entry["outcome"] != "answered", "a revoked token worked", entry)
                time.sleep(0.05)

        over, nodes = threading.Event(), [it for each in COMMITTEES for it in self.line_up(each)[:2]]
        (askers := threading.Thread(target=at_once, args=[ask, nodes])).start()
        with self.stopped(*nodes):
            self.empty(*nodes)
        self.cli("wait", seconds=40)
        over.set()
        askers.join()
