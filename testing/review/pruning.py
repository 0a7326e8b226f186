"""Judges each answer of "no longer kept": it must be true, and speak only of what is old enough.

What *is* answered is judged like any other answer, so nothing can be wrong or in part.
"""

from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from math import inf

from .books import BUCKETS, place, ticket

REASONS = ("not_kept", "pruned")


class Pruning:
    def __init__(self, checker):
        self.checker, self.books = checker, checker.books
        self.settings = checker.calls["retention"]
        sent = defaultdict(list)
        for fact in self.books.orders.values():
            if (when := checker.sent_at(fact)) < inf:
                sent[fact.record["shard"]].append((when, fact.block))
        #: For each shard, when orders were first sent, and the earliest block of any from then on.
        self.times, self.blocks = defaultdict(list), defaultdict(lambda: [inf])
        for shard, orders in sent.items():
            self.times[shard], blocks = zip(*sorted(orders))
            self.blocks[shard] = [*accumulate(reversed(blocks), min, initial=inf)][::-1]

    def is_old(self, shard, block, entry):
        """Whether it may have gone. A block is not sealed while it still takes orders."""
        sealed = self.blocks[shard][bisect_right(self.times[shard], entry["ended"])] - 1
        return any(
            it["ended"] < entry["ended"] and block + it["blocks"] <= sealed for it in self.settings
        )

    def require(self, holds, what, entry):
        self.checker.require(holds, "retention", what, entry)

    def judge_refusal(self, entry):
        if "nonce" in entry:
            self.judge_outcome(entry, entry)
        elif "cursor" in entry:
            self.judge_page(entry)
        elif entry["call"] == "balances":
            self.judge_height(entry)
        else:
            self.require(False, "this needs no history", entry)

    def judge_outcome(self, entry, order):
        """The nonce is used, and its record, or one of its receipt's, is old."""
        fact, trail = self.books.orders.get((order["payer"], order["nonce"])), []
        onward = fact and fact.record.get("ticket")
        while fact:
            trail.append(self.is_old(fact.record["shard"], fact.block, entry))
            fact = onward and self.books.receipts[ticket(onward)].arrived
            onward = fact and fact.record.get("onward")
        self.require(any(trail), "an unused nonce, or a recent outcome, is not kept", entry)

    def judge_page(self, entry):
        """The cursor to go on from is further on, and passes over nothing recent."""
        asked, given = place(entry["cursor"]), place(entry["reply"]["from"])
        if entry["call"] == "statement":
            history = self.books.histories[entry["account"]]
            passed = [it.fact for it in history if asked <= it.cursor < given]
            shard = self.books.stays[entry["account"] % BUCKETS][given[0]]
            opened = history[0].fact
            is_whole = not self.is_old(opened.record["shard"], opened.block, entry)
            self.require(not is_whole, "a new account's statement is not whole", entry)
        else:
            passed, shard = [], entry["shard"]
            self.require(given[1] > 1, "a feed is pruned, and no block has gone", entry)
        blocks = [(it.record["shard"], it.block) for it in passed]
        if given[1] > 1:  # No block comes before the first.
            blocks.append((shard, given[1] - 1))
        is_right = asked < given and all(self.is_old(*it, entry) for it in blocks)
        self.require(is_right, "the cursor passes over what is kept", entry)

    def judge_height(self, entry):
        """Some shard's block at that height is old, or the one in which an account left it."""
        if (height := entry["anchored_height"]) is None:
            height = self.checker.final_height(entry["began"])

        def is_old(shard, feed):
            count = bisect_right(feed, height, key=lambda it: it.height)
            return self.is_old(shard, feed[count - 1].block if count else 0, entry)

        # An account that is in flight is shown as it left.
        buckets = {it % BUCKETS for it in entry["accounts"]}
        sent = [it.sent for it in self.books.in_flight(height)]
        moves = [it for it in sent if it.record.get("bucket") in buckets]
        is_right = any(is_old(*it) for it in self.books.feeds.items()) or any(
            self.is_old(it.record["shard"], it.block, entry) for it in moves
        )
        self.require(is_right, "a recent height is not kept", entry)
