"""A story of the commands that read, and of two kinds of race that the steady load never runs.

What the commands print is written down as HTTP spells it, for the same judge.
"""

import json
import random
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial

from ..api import key_of, public
from ..books import BUCKETS
from ..evidence import Verifier
from .cast import EVERYONE, HASTY, PROBED, SHARDS, WALLETS
from .load import run_all
from .stage import second
from .stories import Stories
from .users import kedge, new_reference

BILLED = HASTY[6]


def record_of(view):
    return view and {"shard": view["shard"], "place": view["place"],
                     "anchored_height": view["anchored"]}  # fmt: skip


class Commands(Stories):
    def printed(self, *words):
        """The lines of a command that succeeds, and what writes down its answer."""
        began = time.monotonic()
        done = self.ledger.cli(*words, "--json", "--timeout", random.choice([0.5, 2]))
        command = list(map(str, words))
        write = partial(self.record.write, began=began, outcome="answered", command=command)
        is_denied = any(it in done.stderr for it in ("not exist", "no longer kept", "panicked"))
        self.expect("B11 D17", not is_denied, "a command denied what is there", [command, done.stderr])
        if "no order has taken" in done.stderr:
            write("payment", reply={"state": "unused"}, payer=words[2], nonce=words[3])
        self.successes[words[0]] += not done.returncode
        return None if done.returncode else done.stdout, write

    def some_order(self, account):
        return {"payer": account, "nonce": max(0, self.nonces[account] - random.randrange(4))}

    def read_balance(self, account):
        text, write = self.printed("balance", account)
        if text:
            write("account", reply=(found := json.loads(text)["accounts"][0]), account=account)
            self.nonces[account] = found["nonce"]

    def read_balances(self, _):
        at = random.choice([None, self.heights[random.randrange(len(self.heights))]])
        text, write = self.printed("balance", *EVERYONE, *(["--at", at] if at else ["--anchored"]))
        if text:
            self.heights.append((found := json.loads(text))["height"])
            reply = {"anchored_height": found["height"], "standings": found["accounts"]}
            write("balances", reply=reply, anchored_height=at)

    def read_payment(self, account):
        text, write = self.printed("payment", *(order := self.some_order(account)).values())
        if text:
            found = json.loads(text)
            reply = {it: record_of(found.get(it)) for it in ("record", "delivery")}
            reply |= {"state": found["outcome"].split(":")[0].replace(" ", "_")}
            write("payment", reply=reply | {"is_final": found.get("final")}, **order)

    def read_statement(self, account):
        cursors = self.cursors[account]
        cursor = random.choice([cursors[-1], cursors[-1], random.choice(cursors)])
        text, write = self.printed("statement", account, "--from", cursor, "--limit",
                                   random.choice([3, 300]))  # fmt: skip
        if text:
            found = json.loads(text)
            lines = [{"record": record_of(it), "balance": it["balance"]} for it in found["lines"]]
            write("statement", reply=found | {"lines": lines}, account=account, cursor=cursor)
            cursors += [found["next"]] * (cursor == cursors[-1])

    def read_feed(self, _):
        cursors = self.cursors["feed", shard := random.choice(SHARDS)]
        text, write = self.printed("follow", shard, "--from", cursor := cursors[-1], "--limit", 200)
        if lines := [json.loads(it) for it in (text or "").splitlines()]:
            reply = {"records": list(map(record_of, lines)), "next": lines[-1]["next"]}
            write("events", reply=reply, shard=shard, cursor=cursor)
            cursors.append(lines[-1]["next"])

    def read_evidence(self, account):
        order, path = self.some_order(account), self.folder / f"evidence-{threading.get_ident()}"
        call, words, about = random.choice([
            ("balance_evidence", ["balance", account], {"account": account}),
            ("arrival", ["payment", *order.values(), "--arrival"], order),
        ])  # fmt: skip
        text, write = self.printed("evidence", *words, "--out", path)
        if text:
            shown = Verifier(None, self.ledger.genesis).by_document(path.read_bytes().hex())
            if self.expect("D18 D87", shown, "the command wrote bytes that are no evidence", words):
                write(call, reply=shown, **about)

    def race_to_open(self, neighbour):
        """Two operators give one number, in a bucket that moves, to different owners."""
        account = neighbour + BUCKETS * random.randrange(1000, 10**6)

        def open_for(owner):
            words = ["open", account, "--owner", f"public:{public(key_of(owner))}", "--json", "--timeout", 2]
            words += ["--wait", "acknowledged"]
            while not (text := self.ledger.cli(*words).stdout) and not self.is_over.is_set():
                time.sleep(0.2)
            if text:
                self.record.write("opening", account=account, owner=public(key_of(owner)),
                                  is_open=account in json.loads(text)["open"])  # fmt: skip

        run_all([partial(open_for, it) for it in ("one", "another")], self.record)

    def race_to_pay_a_bill(self, _):
        """Two Python programs that have saved nothing each make sure that it is paid."""
        reference, key = new_reference(), kedge.Key.load(self.users.key(BILLED))
        bill = kedge.Transfer(payer=BILLED, nonce=0, payee=random.choice(PROBED), amount=1,
                              reference=bytes.fromhex(reference))  # fmt: skip

        def pay(client):
            while True:
                with suppress(kedge.KedgeError):
                    return client.submit(client.sign(key, client.transfer_for(bill)))
                time.sleep(0.1)

        run_all([partial(pay, it) for it in self.clients], self.record)
        self.users.believe("bill", BILLED, reference, True, [])

    @second("")
    def commands_read_in_a_storm(self):
        self.nonces, self.cursors = defaultdict(int), defaultdict(lambda: ["0.0"])
        self.heights, self.is_over = [self.main_height()], threading.Event()
        self.successes = Counter()
        self.clients = [kedge.Client(self.users.cluster, timeout=it) for it in (0.5, 2)]
        reads = [self.read_balance, self.read_balance, self.read_balances, self.read_payment,
                 self.read_payment, self.read_statement, self.read_feed, self.read_evidence]  # fmt: skip

        def repeat(acts):
            while not self.is_over.wait(0.1):
                random.choice(acts)(random.choice(WALLETS))

        roles = [partial(repeat, it) for it in [*[reads] * 4, [self.race_to_open],
                                                *[[self.race_to_pay_a_bill]] * 2]]  # fmt: skip
        (readers := threading.Thread(target=run_all, args=[roles, self.record], daemon=True)).start()
        self.visitors.append(readers)
        self.storm()
        self.is_over.set()
        self.within(40, lambda: not readers.is_alive())
        self.tried(len(self.heights) - 1, "reads of all balances were answered")
        counts = dict(self.successes)
        self.tried(min(counts.values()), f"successes of the rarest command, in {counts}")
