"""The clients of a ledger that prunes: they also save its feeds, and ask about all of its past."""

import random
import threading
import time
from collections import defaultdict
from functools import partial
from itertools import takewhile

from .api import cancellation, key_of, states, transfer, until
from .books import place
from .clients import BANK, MERCHANT, WALLETS, Clients, feed_path, page


class Historians(Clients):
    def run(self):
        #: Each shard's final records so far, and the cursor after them.
        self.saved, self.cursors = defaultdict(list), defaultdict(lambda: "0.0")
        for shard in range(3):
            threading.Thread(target=self.save, args=[shard], daemon=True).start()
        super().run()

    def roles(self):
        return [*super().roles(), *(partial(self.antiquary, it) for it in (self.api, self.rpc))]

    def save(self, shard):
        """As the runbook says to. A shard that is not admitted yet is asked all the same."""
        while True:
            path = feed_path(shard, self.cursors[shard])
            reply = self.api.call(None, path, timeout=1.5)["reply"] or {}
            records = reply.get("records", [])
            final = list(takewhile(lambda it: it.get("anchored_height"), records))
            self.saved[shard] += final
            if "next" in reply:
                is_whole = len(final) == len(records)
                self.cursors[shard] = reply["next"] if is_whole else records[len(final)]["place"]
            time.sleep(0.02 if reply.get("more") else 0.2)

    def antiquary(self, api):
        """Tries to use an old nonce again, and asks what became of it, and what came after."""
        while self.going(0.03):
            payer = random.choice(WALLETS)
            if not self.nonces[payer]:
                continue
            order = {"payer": payer, "nonce": (nonce := random.randrange(self.nonces[payer]))}
            api.pay(key_of(payer), [transfer(payer, nonce, MERCHANT, 1)])
            api.cancel(key_of(payer), cancellation(payer, nonce))
            path = f"/payments/{payer}/{nonce}"
            call = random.choice(["payment", "record", "evidence"])
            api.call(call, path if call == "payment" else f"{path}/{call}", **order)
            shard = random.randrange(self.shards)
            block = random.randint(0, place(self.cursors[shard])[1])
            self.read_on(api, "feed", shard, f"{block}.0")
            self.read_on(api, "statement", random.choice([payer, *self.accounts[-9:]]), "0.0")

    def read_on(self, api, call, subject, cursor):
        """Follows the refusals' cursors to the first page that is kept."""
        while cursor:
            cursor = (page(api.call, call, subject, cursor, 20)["reply"] or {}).get("from")

    def look_back(self):
        """The first payment of all must be gone by now, or else this run has tried nothing."""
        orders = [transfer(BANK, 0, MERCHANT, 1)]

        def is_gone():
            return states(self.api.pay(key_of(BANK), orders)) == ["not_kept"]

        until(is_gone, "the first block to be pruned")

    def feed_page(self, shard, node, cursor):
        """What the member no longer keeps is taken from what was saved, which must reach so far."""

        def attempt():
            reply = self.api.call(None, feed_path(shard, cursor), node=node, timeout=15)["reply"]
            return reply and ("next" in reply or "from" in reply) and reply

        if "next" in (reply := until(attempt, f"{node}'s feed")):
            return reply
        if place(self.cursors[shard]) < (end := place(reply["from"])):
            raise RuntimeError(f"shard {shard} was pruned before its feed could be saved")
        records = [it for it in self.saved[shard] if place(cursor) <= place(it["place"]) < end]
        return {"records": records, "next": reply["from"], "more": True}
