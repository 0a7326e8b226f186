"""Copies the shards' feeds into the record, for the judge to make its books from."""

import threading

from ..books import place
from .case import digest
from .cast import SHARDS
from .timing import at_once


class Scribe:
    """Saves each shard's final records as they come, since the last story prunes them."""

    def __init__(self, api, wait_for):
        self.wait_for = wait_for
        #: For each shard whose feed has been refused as pruned since its last page, the latest refusal.
        self.overtaken = {}
        self.api, self.cursors, self.pen = api, dict.fromkeys(SHARDS, "0.0"), threading.Lock()

    def run(self, over):
        while not over.wait(1):
            self.catch_up()

    def add(self, shard):
        with self.pen:
            self.cursors[shard] = "0.0"

    def save_books(self, compare=False):
        """With `compare`, it also copies all that each member still has."""
        self.catch_up()
        if compare:
            self.api.reload()
            at_once(
                lambda it: self.copy(*it),
                [(it, f"shard-{it}-{seat}") for it in self.cursors for seat in range(5)],
            )

    def page(self, shard, cursor, **options):
        return self.api.call(None, f"/shards/{shard}/feed?from={cursor}&limit=4096", **options)

    def catch_up(self):
        """Whether all that has been acknowledged is final, and saved."""
        with self.pen:
            return all([self.save(it) for it in self.cursors])

    def save(self, shard):
        while (entry := self.page(shard, self.cursors[shard], timeout=2))["outcome"] == "answered":
            self.overtaken.pop(shard, None)
            page = entry["reply"]
            final = [it for it in page["records"] if it.get("anchored_height")]
            self.api.record.write("feed", shard=shard, records=final)
            if rest := page["records"][len(final) :]:
                self.cursors[shard] = rest[0]["place"]
                return False
            self.cursors[shard] = page["next"]
            if not page["more"]:
                return True
        miss = self.api.record.write("unsaved", shard=shard, cursor=self.cursors[shard], node=entry["node"],
                                     began=entry["began"], result=entry["outcome"], reply=entry["reply"])  # fmt: skip
        if (entry["reply"] or {}).get("reason") == "pruned":
            self.overtaken[shard] = miss
        return False

    def copy(self, shard, node):
        """A digest of the feed as this member tells it, as far as it has been saved."""
        start, cursor, end, records, reply = "0.0", "0.0", self.cursors[shard], [], {}

        def is_answered():
            reply.clear()
            reply.update(self.page(shard, cursor, node=node, timeout=12)["reply"] or {})
            return "next" in reply or reply.get("reason") == "pruned"

        while place(cursor) < place(end) and self.wait_for(is_answered):
            if "next" not in reply:
                start = cursor = reply["from"]
                records = []
                continue
            records += [it for it in reply["records"] if place(it["place"]) < place(end)]
            cursor = reply["next"] if reply["more"] else end
        self.api.record.write("copy", shard=shard, node=node, span=[start, end], digest=digest(records),
                              last=reply.get("detail") and [cursor, reply["detail"]])  # fmt: skip
