"""The recorder: clients that pay, race, resend and read at any node, and judge nothing.

It needs only a cluster file, so the faults can come from anywhere.
"""

import hashlib
import json
import random
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from .api import UNDECIDED, cancellation, is_decided, key_of, public, sign, states, transfer, until
from .books import BUCKETS
from .rpc import Rpc

TREASURY, BANK, ATTACKED, LIBRARY, PAYROLL, SALTED, TILL = range(7)
MERCHANT, FLOODERS = 7, [8, 9]
WALLETS = [*range(100, 112), 4196, 4197]
#: One owner signs for all these at once. They start on one shard, and moves part them.
CUSTODY = [240, 300, 360, 420]
#: Nobody else pays these. One coin goes round each ring, and is spent the moment that it arrives.
RINGS = [[500, 501, 503], [510, 511, 512, 514]]
COIN = 777
#: Accounts from here on are opened while they are being paid, and those from NOBODY on never are.
NEWCOMERS, NOBODY = 5000, 1_000_000
#: A large bucket, and its first account. Some of its accounts pay and are paid, and most lie still.
CROWD = 4000
#: `kedge dev` has opened these for its teller.
DEV_LANES = range(2**17, 2**17 + BUCKETS)
#: These pay over gRPC, and trade with the crowd.
CALLERS, STREAMER = [120, 121, 122], 123
RICH = [STREAMER, CROWD, ATTACKED, LIBRARY, PAYROLL, SALTED, TILL, *FLOODERS]
FUNDS = {
    **dict.fromkeys(RICH, 10**7),
    **dict.fromkeys(WALLETS + CUSTODY + CALLERS, 3000),
    **{ring[0]: COIN for ring in RINGS},
}
ACCOUNTS = [BANK, MERCHANT, *RICH, *WALLETS, *CUSTODY, *CALLERS, *sum(RINGS, [])]


def owner_of(account):
    if account % BUCKETS == CROWD:
        return key_of(f"crowd {account % 3}")
    return key_of(CUSTODY[0] if account in CUSTODY else account)


class Clients:
    def __init__(self, api, kedge, folder, crowd):
        self.api, self.kedge, self.folder = api, kedge, folder
        self.rpc = Rpc(api.cluster_file, api.record)
        self.accounts, self.nonces = list(ACCOUNTS), defaultdict(int)
        numbers = range(CROWD, CROWD + (crowd + 1) * BUCKETS, BUCKETS)
        self.founders = [it for it in numbers if it not in DEV_LANES][:crowd]
        self.crowd = list(self.founders)
        self.busy = [self.crowd[(crowd - 1) * it // 60] for it in range(1, 61)]
        #: The busy ones that also pay: two of each owner's.
        self.traders = [[it for it in self.busy if it % 3 == owner] for owner in range(3)]
        self.traders = [[it[0], it[-1]] for it in self.traders if len(it) > 1]
        self.shards = api.read("ledger", "/ledger")["shards"]
        self.height, self.newcomer = 0, NEWCOMERS
        self.bookmarks = threading.local()
        self.pool = ThreadPoolExecutor(16)

    def run(self):
        """Goes on until the folder has a file named `stop`."""
        self.open_and_fund()
        (self.folder / "started").touch()
        roles = self.roles()
        try:
            with ThreadPoolExecutor(len(roles)) as threads:
                for role in [threads.submit(it) for it in roles]:
                    role.result()
            self.pool.shutdown()
            self.spend_everything()
            self.look_back()
        except TimeoutError as error:
            self.api.record.expect(False, "heals", str(error))
        ledger = self.api.read("ledger", "/ledger")
        self.api.reload()
        for shard in range(ledger["shards"]):
            self.copy_feed(shard)
        self.api.record.write("closed", supply=int(ledger["supply"]))

    def roles(self):
        api, rpc, payees = self.api, self.rpc, WALLETS + CUSTODY
        roles = [partial(self.payer, api, it, payees) for it in [CUSTODY, *zip(WALLETS)]]
        roles += [self.opener, self.haunter, self.salter, partial(self.follower, api)]
        roles += [partial(self.flooder, it) for it in FLOODERS]
        roles += [partial(self.ring, it) for it in RINGS] + [self.reader] * 4
        payees = self.busy + CALLERS * 10
        roles += [partial(self.payer, api, it, payees, 0.1) for it in self.traders]
        roles += [partial(self.payer, rpc, [it], payees) for it in CALLERS]
        return [*roles, self.streamer, self.crowd_opener, self.crowd_reader,
                partial(self.follower, rpc)]  # fmt: skip

    def going(self, pause_s=0.0):
        time.sleep(random.uniform(0, 2 * pause_s))
        return not (self.folder / "stop").exists()

    def open(self, *accounts, api=None):
        openings = [{"account": it, "owner": public(owner_of(it))} for it in accounts]
        body = sign(self.api.ledger_id, self.api.operator_key(), "openings", openings)
        (api or self.api).read("open", "/accounts", body, accounts=accounts)

    def open_and_fund(self):
        list(self.pool.map(self.open, ACCOUNTS))
        # The treasury's key stays with the operator's command.
        command = [self.kedge, "pay", "--cluster", self.api.cluster_file, "--nonce", "0"]
        command += map(str, [TREASURY, BANK, sum(FUNDS.values()), "--salt", "5f" * 16])
        until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the treasury")
        orders = [transfer(BANK, nonce, *it) for nonce, it in enumerate(FUNDS.items())]
        self.see_through(orders)
        for it in batches(self.crowd):
            self.open(*it)
        traders = enumerate(sum(self.traders, []))
        self.see_through([transfer(CROWD, *it, FUNDS[CROWD] // 6) for it in traders])
        until(lambda: self.standings(self.crowd[-1:])[0]["exists"], "the crowd to be final")

    def see_through(self, orders, **about):
        key = owner_of(orders[0]["payer"])
        return self.api.settle(key, orders, (*UNDECIDED, "in_flight"), "credited", **about)

    def draft(self, payees, payer, nonce):
        if random.random() < 0.04:
            return cancellation(payer, nonce)
        if random.random() < 0.15:
            stranger = random.choice([self.newcomer, NOBODY]) + random.randrange(-1, 4)
            return transfer(payer, nonce, random.choice([stranger] * 4 + [LIBRARY, PAYROLL]), 1)
        amount = random.choice([1, 20, 300, 1500])
        return transfer(payer, nonce, random.choice(payees), amount)

    def payer(self, api, accounts, payees, pause_s=0.04):
        key, old, draft = owner_of(accounts[0]), [], partial(self.draft, payees)
        while self.going(pause_s):
            count = random.choice([1, 1, 1, 3])
            slots = [(it, self.nonces[it] + step) for it in accounts for step in range(count)]
            orders = [draft(*it) for it in slots]
            # Beside it may go a rival for the same nonce, one that is early, or an old one again.
            rival, early = [draft(*slots[0])], [draft(slots[-1][0], slots[-1][1] + 1)]
            if random.random() < 0.25:
                self.pool.submit(api.pay, key, random.choice([rival, early, *old[-2:]]))
            if old and random.random() < 0.1:
                api.pay(key, random.choice(old))
            if self.pursue(api, key, orders):
                self.nonces |= {payer: nonce + 1 for payer, nonce in slots}
                old.append(orders)
        # A stray order must not land after the books are closed.
        for it in accounts:
            api.settle(key, [cancellation(it, self.nonces[it] + step) for step in range(4)])

    def pursue(self, api, key, orders):
        """Whether the nonces were used. Orders that were only ever refused may be abandoned."""
        only_refused = True
        while self.going():
            stage = random.choices(["acknowledged", "final", "credited"], [14, 1, 1])[0]
            if len(orders) == 1 and orders[0]["kind"] == "cancel":
                entry = api.cancel(key, orders[0])
            else:
                entry = api.pay(key, orders, stage, random.choice([1, 50, *[2000] * 8]))
            if is_decided(states(entry)):
                return True
            only_refused &= entry["outcome"] in ("refused", "unsent")
            if random.random() < 0.3:
                if only_refused:
                    break
                orders = [cancellation(it["payer"], it["nonce"]) for it in orders]
            time.sleep(0.03)
        return False

    def flooder(self, account):
        """Bursts at one merchant, enough to fill a small channel."""
        while self.going(2):
            nonces = range(self.nonces[account], self.nonces[account] + 300)
            orders = [transfer(account, it, MERCHANT, 1) for it in nonces]
            self.api.settle(key_of(account), orders)
            self.nonces[account] = nonces.stop

    def streamer(self):
        """Many orders on one stream, and then the same again until all their nonces are used."""
        while self.going(0.3):
            nonces = range(self.nonces[STREAMER], self.nonces[STREAMER] + 20)
            orders = [transfer(STREAMER, it, random.choice(self.busy), 1) for it in nonces]
            self.rpc.pay_stream(key_of(STREAMER), orders)
            self.rpc.settle(key_of(STREAMER), orders)
            self.nonces[STREAMER] = nonces.stop

    def salter(self):
        """Three callers sign one transfer, each with a salt of its own, and ask until they know."""

        def insist(batch):
            api, key = random.choice([self.api, self.rpc]), key_of(SALTED)

            def attempt():
                entry = api.pay(key, batch, timeout_ms=random.choice([1, 2000]), call="salted")
                return is_decided(states(entry)[:1])

            for _ in range(2):
                until(attempt, "a salted batch")

        with ThreadPoolExecutor(3) as threads:
            while self.going(0.05):
                order = transfer(SALTED, self.nonces[SALTED], random.choice(WALLETS), 1)
                salts = [transfer(SALTED, order["nonce"], SALTED, 1) for _ in range(3)]
                list(threads.map(insist, [[order, it] for it in salts]))
                self.nonces[SALTED] += 1

    def ring(self, ring):
        holder = ring[0]
        while self.going():
            payee = random.choice([it for it in ring if it != holder] * 3 + [NOBODY])
            order = transfer(holder, self.nonces[holder], payee, COIN)
            self.nonces[holder] += 1
            if (state := self.see_through([order], affordable=True)[0]) == "not_kept":
                holder = until(lambda: [it for it in ring if self.balance(it)], "the coin")[0]
            elif state == "credited":
                holder = payee

    def present(self, account):
        return self.api.read("account", f"/accounts/{account}", account=account)

    def standings(self, accounts):
        body = {"accounts": accounts, "anchored_height": None}
        return self.api.read("balances", "/balances", body, **body)["standings"]

    def balance(self, account):
        return int(self.present(account)["balance"])

    def opener(self):
        while self.going(0.7):
            self.open(self.newcomer)
            self.accounts.append(self.newcomer)
            self.newcomer += 1

    def crowd_opener(self):
        """The bucket also grows while it is copied, with gaps."""
        while self.going(0.2):
            account = self.crowd[-1] + BUCKETS * random.choice([1, 1, 1, 200])
            self.open(account, api=self.rpc)
            self.crowd.append(account)

    def reader(self):
        while self.going(0.02):
            self.read_something(self.api.call)

    def crowd_reader(self):
        while self.going(0.02):
            ask, still = random.choice([self.api, self.rpc]).call, random.choice(self.founders)
            accounts = [*CALLERS, *sum(self.traders, []), *random.sample(self.busy, 2), still]
            self.read_something(ask, accounts, accounts + self.crowd[-9:])

    def haunter(self):
        """Asks nodes that have fallen silent, so as to get their very first answers."""
        while self.going():
            with suppress(OSError, ValueError):  # It may be half written.
                self.api.reload()
                self.rpc.reload()
            node, end = random.choice([*self.api.silent, None]), time.monotonic() + 2
            while time.monotonic() < end and self.going(0.01):
                self.read_something(partial(self.api.call, node=node, timeout=0.5))

    def read_something(self, ask, subjects=WALLETS + CUSTODY + RINGS[0], among=None):
        account = random.choice(subjects)
        nonce = max(0, self.nonces[account] - random.choice([0, 1, 1, 2, 20, 300]))
        order, path = {"payer": account, "nonce": nonce}, f"/payments/{account}/{nonce}"
        roll = random.random()
        if roll < 0.45:
            ask("account", f"/accounts/{account}", account=account)
        elif roll < 0.65:
            ask("payment", path, **order)
        elif roll < 0.75:
            ask("record", path + "/record", **order)
        elif roll < 0.77:
            ask("evidence", path + "/evidence", **order)
        elif roll < 0.78:
            ask("balance evidence", f"/accounts/{account}/evidence", account=account)
        elif roll < 0.9:
            height = random.choice([None, random.randint(0, self.height)])
            among = among or [*self.accounts, TREASURY, NOBODY]
            accounts = random.sample(among, random.choice([2, 12]))
            body = {"accounts": accounts, "anchored_height": height}
            if (entry := ask("balances", "/balances", body, **body))["outcome"] == "answered":
                self.height = max(self.height, entry["reply"]["anchored_height"])
        else:
            self.turn_page("statement", account, ask)

    def turn_page(self, call, subject, ask):
        """The next page of a statement or a feed, or now and then an early one again."""
        cursors = vars(self.bookmarks).setdefault((call, subject), ["0.0"])
        cursor = random.choice([cursors[-1]] * 6 + [random.choice(cursors)])
        entry = page(ask, call, subject, cursor, random.choice([3, 100, 100]))
        reply = entry["reply"] or {}
        if cursor == cursors[-1] and (onward := reply.get("next") or reply.get("from")):
            cursors.append(onward)

    def follower(self, api):
        """One stream for each of the first shards, taken up again at any node."""

        def follow(shard):
            cursor = "0.0"
            while self.going(0.05):
                self.turn_page("feed", shard, self.api.call)
                reply = page(self.api.call, "feed", shard, cursor, 100)["reply"] or {}
                cursor = reply.get("from") or cursor
                for cursor in api.events(shard, cursor):
                    if not self.going():
                        return

        with ThreadPoolExecutor(self.shards) as threads:
            list(threads.map(follow, range(self.shards)))

    def spend_everything(self):
        """Every account spends all that it is said to have, and then cannot spend one more."""
        api, present, everyone = self.api, self.present, [TREASURY, *self.accounts, *self.busy]
        ledger = api.read("ledger", "/ledger")

        def is_at_rest():
            final = self.standings(everyone)
            is_whole = sum(int(it["balance"]) for it in final) == int(ledger["supply"])
            return is_whole and [it["nonce"] for it in final] == [
                present(it)["nonce"] for it in everyone
            ]

        def spend(account):
            while amount := int((now := present(account))["balance"]):
                order = transfer(account, now["nonce"], TREASURY, amount)
                self.see_through([order], affordable=True)
            self.see_through([transfer(account, now["nonce"], TREASURY, 1)])

        until(is_at_rest, "all money to arrive and be final")
        for it in batches(self.crowd):
            self.standings(it)
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(spend, everyone[1:]))
        until(is_at_rest, "the last payments to be final")

    def look_back(self):
        self.api.read("evidence", f"/payments/{BANK}/0/evidence", payer=BANK, nonce=0)
        self.api.read("balance evidence", f"/accounts/{BANK}/evidence", account=BANK)
        self.api.read("statement", f"/accounts/{BANK}/statement", account=BANK, cursor="0.0")

    def copy_feed(self, shard):
        """The whole feed as each member tells it. The first is kept, and the others' digests."""
        for seat in range(5):
            node = f"shard-{shard}-{seat}"
            records = until(partial(self.final_feed, shard, node), f"{node}'s feed")[0]
            digest = hashlib.sha256(json.dumps(records).encode()).hexdigest()
            kept = {"records": records} if seat == 0 else {}
            self.api.record.write("copy", shard=shard, node=node, digest=digest, **kept)

    def final_feed(self, shard, node):
        records, reply = [], {"next": "0.0", "more": True}
        while reply["more"]:
            reply = self.feed_page(shard, node, reply["next"])
            records += reply["records"]
        return all(it.get("anchored_height") for it in records) and [records]

    def feed_page(self, shard, node, cursor):
        return self.api.read(None, feed_path(shard, cursor), node=node)


def feed_path(shard, cursor):
    return f"/shards/{shard}/feed?from={cursor}&limit=4096"


def batches(items):
    return [items[it : it + 4096] for it in range(0, len(items), 4096)]


def page(ask, call, subject, cursor, limit):
    collection, name = ("shards", "shard") if call == "feed" else ("accounts", "account")
    path = f"/{collection}/{subject}/{call}?from={cursor}&limit={limit}"
    return ask(call, path, cursor=cursor, **{name: subject})
