"""Callers of HTTP and gRPC. Each call is one attempt, and is written down. Nothing is judged here."""

import random
import subprocess
import threading
import time
import traceback
from collections import defaultdict
from contextlib import suppress
from functools import partial

from ..api import (
    UNDECIDED,
    Api,
    Record,
    cancellation,
    is_decided,
    key_of,
    public,
    sign,
    states,
    transfer,
    until,
)
from ..rpc import Rpc
from .cast import (
    BANK,
    CROWD,
    CUSTODY,
    EVERYONE,
    FLOODERS,
    FUNDS,
    MERCHANT,
    NOBODY,
    OVER_GRPC,
    OVER_HTTP,
    PROBED,
    PROBES,
    SALTED,
    SHARDS,
    STDIN,
    TREASURY,
    WALLETS,
)


def owner_of(account):
    return key_of(next((it[0] for it in (CUSTODY, CROWD, STDIN) if account in it), account))


def run_all(roles, record):
    """A role that fails is a flaw of the driver, and must not pass for a quiet run."""

    def guarded(role):
        try:
            role()
        except TimeoutError as error:
            record.write("expect", ids="B17", holds=False, what="a caller waited for good",
                         got=str(error))  # fmt: skip
        except Exception:
            record.write("flaw", text=traceback.format_exc())

    threads = [threading.Thread(target=guarded, args=[it], daemon=True) for it in roles]
    for it in threads:
        it.start()
    for it in threads:
        it.join()


class Load:
    """It runs in a process of its own, and is steered by files in the record's folder."""

    def __init__(self, kedge, folder):
        self.kedge, self.folder, self.record = kedge, folder, Record(folder / "load.jsonl")
        cluster = folder / "ledger/cluster.toml"
        self.http, self.grpc = Api(cluster, self.record), Rpc(cluster, self.record)
        self.nonces, self.height, self.cursors = defaultdict(int), 1, defaultdict(lambda: ["0.0"])

    def going(self, pause_s=0.0):
        time.sleep(random.uniform(0, 2 * pause_s))
        return not (self.folder / "stop").exists()

    def run(self, goes_on):
        self.open_and_fund()
        (self.folder / "started").touch()
        if not goes_on:
            return
        roles = [partial(self.payer, self.http, it) for it in [CUSTODY, *zip(OVER_HTTP)]]
        roles += [partial(self.payer, self.grpc, [it]) for it in OVER_GRPC]
        roles += [partial(self.prober, *it) for it in PROBES]
        roles += [partial(self.flooder, it) for it in SHARDS]
        roles += [partial(self.reader, it) for it in (self.http, self.http, self.grpc)]
        roles += [partial(self.follower, *it) for it in ((self.http, 0), (self.grpc, 1))]
        run_all([*roles, self.salter, self.streamer, self.watcher, self.watcher], self.record)

    def open_and_fund(self):
        api = self.http
        batches = [CROWD[it : it + 3000] for it in range(0, len(CROWD), 3000)]
        for accounts in batches + [[it] for it in EVERYONE[1:] if it not in CROWD]:
            openings = [{"account": it, "owner": public(owner_of(it))} for it in accounts]
            api.read(
                None, "/accounts", sign(api.ledger_id, api.operator_key(), "openings", openings)
            )
        words = [self.kedge, "pay", TREASURY, BANK, sum(FUNDS.values()), "--nonce", 0]
        words = [*map(str, words), "--salt", "5f" * 16, "--cluster", api.cluster_file]
        until(lambda: not subprocess.run(words, capture_output=True).returncode, "the treasury")
        orders = [transfer(BANK, nonce, *it) for nonce, it in enumerate(FUNDS.items())]
        api.settle(key_of(BANK), orders, (*UNDECIDED, "in_flight"), "credited")

    def draft(self, payer, nonce):
        if random.random() < 0.03:
            return cancellation(payer, nonce)
        if random.random() < 0.08:
            return transfer(payer, nonce, random.choice([NOBODY, NOBODY + 1, NOBODY + 2]), 7)
        return transfer(payer, nonce, random.choice(WALLETS), random.choice([1, 20, 300, 1500]))

    def payer(self, api, accounts):
        """It abandons what was only ever refused, and resends or cancels the rest."""
        key, old = owner_of(accounts[0]), []
        while self.going(0.08):
            count = random.choice([1, 1, 1, 3])
            slots = [(it, self.nonces[it] + step) for it in accounts for step in range(count)]
            orders, is_in_doubt = [self.draft(*it) for it in slots], False
            if random.random() < 0.1:
                api.pay(
                    key, random.choice([[self.draft(*slots[0])], *random.sample(old, len(old) > 0)])
                )
            while True:
                stage = random.choices(["acknowledged", "final", "credited"], [12, 1, 1])[0]
                if len(orders) == 1 and orders[0]["kind"] == "cancel":
                    entry = api.cancel(key, orders[0])
                else:
                    entry = api.pay(key, orders, stage, random.choice([1, 30, *[1500] * 8]))
                if is_decided(states(entry)):
                    self.nonces |= {payer: nonce + 1 for payer, nonce in slots}
                    old.append(orders)
                    self.read_back(api, random.choice(accounts))
                    break
                is_in_doubt |= entry["outcome"] not in ("refused", "unsent")
                if not self.going(0.04) and not is_in_doubt:
                    break
                if random.random() < 0.2:
                    if not is_in_doubt:
                        break
                    orders = [cancellation(*it) for it in slots]
        for it in accounts:  # No stray order may land after the books are closed.
            api.settle(key, [cancellation(it, self.nonces[it] + step) for step in range(3)])

    def read_back(self, api, account):
        if random.random() < 0.5:
            api.call("account", f"/accounts/{account}", account=account, timeout=1)

    def prober(self, source, to):
        """One payment at a time for each pair of shards, to show where the ledger goes on."""
        payer = PROBES[source, to]
        while self.going(0.15):
            order, began = transfer(payer, self.nonces[payer], PROBED[to], 1), time.monotonic()
            self.insist(order, UNDECIDED, "acknowledged")
            if self.insist(order, (*UNDECIDED, "in_flight"), "credited") == "credited":
                (note := self.folder / f"probe-{source}-{to}.new").write_text(str(began))
                note.replace(note.with_suffix(""))
            self.nonces[payer] += 1

    def insist(self, order, pending, stage):
        def attempt():
            found = states(self.http.pay(key_of(order["payer"]), [order], stage, 800))
            return found and found[0] not in pending and found[0]

        return until(attempt, f"order {order['payer']}/{order['nonce']}")

    def flooder(self, shard):
        """While a file named `flood-SHARD` exists, about 400 payments a second to the merchant."""
        payer = FLOODERS[shard]
        while self.going(0.1):
            if (self.folder / f"flood-{shard}").exists():
                nonces = range(self.nonces[payer], self.nonces[payer] + 60)
                self.http.settle(key_of(payer), [transfer(payer, it, MERCHANT, 1) for it in nonces])
                self.nonces[payer] = nonces.stop

    def streamer(self):
        while self.going(0.5):
            nonces = range(len(FUNDS) + self.nonces[BANK], len(FUNDS) + self.nonces[BANK] + 8)
            orders = [transfer(BANK, it, random.choice(WALLETS), 1) for it in nonces]
            self.grpc.pay_stream(key_of(BANK), orders)
            self.grpc.settle(key_of(BANK), orders)
            self.nonces[BANK] += 8

    def salter(self):
        """Two callers sign one transfer, each with a salt of its own, and ask until they know."""

        def insist(batch):
            def attempt():
                api, timeout_ms = random.choice([self.http, self.grpc]), random.choice([1, 1500])
                entry = api.pay(key_of(SALTED), batch, timeout_ms=timeout_ms, call="salted")
                return is_decided(states(entry)[:1])

            until(attempt, "a salted batch")

        while self.going(0.2):
            order = transfer(SALTED, self.nonces[SALTED], random.choice(WALLETS), 1)
            salts = [transfer(SALTED, order["nonce"], SALTED, 1) for _ in range(2)]
            run_all([partial(insist, [order, it]) for it in salts], self.record)
            self.nonces[SALTED] += 1

    def reader(self, api):
        while self.going(0.03):
            self.read(partial(api.call, timeout=2))

    def watcher(self):
        """Asks the nodes that the file `watch` names, so as to get their very first answers."""
        while self.going(0.01):
            with suppress(OSError, ValueError, IndexError):
                if random.random() < 0.02:  # A replaced machine has a new address.
                    self.http.reload()
                    self.grpc.reload()
                node = random.choice((self.folder / "watch").read_text().split())
                if random.random() < 0.5:
                    self.read(partial(self.http.call, node=node, timeout=0.5))
                elif node.startswith("shard"):
                    self.ask_member(node)

    def ask_member(self, node):
        """The `Node` service gives a member's own answer, and asks nobody else for one."""
        account = random.choice(
            WALLETS + [PROBES[int(node.split("-")[1]), to] for to in SHARDS] * 4
        )
        order = {"payer": account, "nonce": self.some_nonce(account)}
        question = random.choice([{"account": account}, {"order": order}])
        entry = self.grpc.call(None, "Node/Ask", question, node=node, timeout=0.5)
        write = partial(self.grpc.write, node=node, began=entry["began"], outcome="answered")
        if entry["outcome"] != "answered":
            self.record.write("declined to answer", node=node)
        elif "account" in question:
            write("account", reply=entry["reply"]["account"].get("account", {}), account=account)
        else:
            write("order", reply=entry["reply"]["record"], **order)

    def some_nonce(self, account):
        count = self.nonces[account]
        return max(0, random.choice([count, count - 1, count - 1, random.randint(0, count)]))

    def read(self, ask):
        account, roll = (
            random.choice(WALLETS + [PROBES[0, 1], PROBES[1, 2], PROBES[2, 0]]),
            random.random(),
        )
        order = {"payer": account, "nonce": self.some_nonce(account)}
        path = f"/payments/{account}/{order['nonce']}"
        if roll < 0.3:
            ask("account", f"/accounts/{account}", account=account)
        elif roll < 0.6:
            ask("payment", path, **order)
        elif roll < 0.63:
            ask("evidence", path + "/evidence", **order)
        elif roll < 0.75:
            height = random.choice([None, None, random.randint(1, self.height)])
            body = {"accounts": EVERYONE, "anchored_height": height}
            entry = ask("balances", "/balances", body, anchored_height=height)
            if entry["outcome"] == "answered":
                self.height = max(self.height, entry["reply"]["anchored_height"])
        else:
            cursors = self.cursors[account]
            cursor = random.choice([cursors[-1]] * 2 + [random.choice(cursors)])
            path = f"/accounts/{account}/statement?from={cursor}&limit={random.choice([3, 40])}"
            reply = ask("statement", path, account=account, cursor=cursor)["reply"] or {}
            if cursor == cursors[-1] and (onward := reply.get("next") or reply.get("from")):
                cursors.append(onward)

    def follower(self, api, shard):
        cursor = "0.0"
        while self.going(0.05):
            for cursor in api.events(shard, cursor):
                if not self.going():
                    return
