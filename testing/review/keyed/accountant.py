"""Reads statements and closing balances at the nodes, and at last copies the feeds."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlencode

from ..api import Api, until
from .callers import moment
from .cast import ACCOUNTS, MARKET_FUNDS, WAITERS
from .entry_books import in_first_currency
from .tellers import Json


class Accountant:
    def __init__(self, api: Api, wary: threading.Event) -> None:
        self.api, self.wary = api, wary
        #: The times of some lines of each account, so that periods begin and end exactly on lines.
        self.times_us: dict[int, list[int]] = {it: [] for it in ACCOUNTS}

    def read_something(self) -> None:
        if self.wary.is_set():
            return
        account = random.choice(ACCOUNTS)
        self.listing(account, "desc")
        if times := self.times_us[account]:
            before = random.choice(times)
            since = random.choice([before - 10**6, *(it for it in times if 0 < before - it < 3e6)])
            self.listing(account, random.choice(["asc", "desc"]), since, before)
            body = {"accounts": ACCOUNTS, "before": moment(before / 1e6)}
            self.api.call(
                "closing balances", "/balances", body, accounts=ACCOUNTS, before_us=before
            )

    def listing(self, account: int, order: str, since_us: int = 0, before_us: int = 0) -> None:
        """All of a period, or else the newest lines. Each page comes from any node."""
        query: Json = {"order": order, "limit": random.choice([7, 50])}
        if before_us:
            query |= {"since": moment(since_us / 1e6), "before": moment(before_us / 1e6)}
        began, more = time.monotonic(), True
        lines: list[Json] = []
        while more and (before_us or len(lines) < 20):
            page = self.api.read(None, f"/accounts/{account}/statement?{urlencode(query)}")
            lines += page["lines"]
            query["from"], more = page["next"], page["more"]
        self.times_us[account] += [it["record"]["time_us"] for it in lines[:1]]
        rows = [
            [it["record"]["shard"], it["record"]["place"], int(it["change"]), int(it["balance"])]
            for it in lines
        ]
        asked = {"account": account, "order": order, "since_us": since_us, "before_us": before_us}
        self.api.record.write("listing", began=began, lines=rows, **asked)

    def close_books(self, first_shards: int) -> None:
        self.api.reload()
        ledger = self.api.read(None, "/ledger")

        def is_at_rest() -> bool:
            body = {"accounts": [0, *ACCOUNTS, *WAITERS]}
            standings = self.api.read(None, "/balances", body)["standings"]
            return sum(int(it["balance"]) for it in standings) + MARKET_FUNDS == int(
                ledger["supply"]
            )

        def copy(shard: int, seat: int) -> list[Json]:
            node = f"shard-{shard}-{seat}"
            return list(until(partial(self.final_feed, shard, node), f"{node}'s feed"))

        until(is_at_rest, "all money to arrive and be final")
        with ThreadPoolExecutor(5 * ledger["shards"]) as threads:
            copies = [threads.map(partial(copy, it), range(5)) for it in range(ledger["shards"])]
        wholes = []
        for shard, feeds in enumerate(map(list, copies)):
            holds = all(it == feeds[0] for it in feeds)
            self.api.record.expect(holds, "D16 B18", "members' feeds differ", shard)
            wholes.append(feeds[0])
        for shard, records in enumerate(in_first_currency(wholes)):
            self.api.record.write("feed", shard=shard, records=records)
            self.copy_plain_feed(shard)
        self.api.record.write("closed", supply=int(ledger["supply"]), first_shards=first_shards)

    def copy_plain_feed(self, shard: int) -> None:
        """As a program reads it that knows only one currency."""
        records: list[Json] = []
        page: Json = {"next": "0.0", "more": True}
        while page["more"]:
            page = self.api.read(None, f"/shards/{shard}/feed?from={page['next']}&limit=4096")
            records += page["records"]
        self.api.record.write("plain feed", shard=shard, records=records)

    def final_feed(self, shard: int, node: str | None) -> list[Json]:
        """Nothing, until all of it is final."""
        records: list[Json] = []
        page: Json = {"next": "0.0", "more": True}
        while page["more"]:
            path = f"/shards/{shard}/feed?from={page['next']}&limit=4096&level=2"
            page = self.api.read(None, path, node=node)
            records += page["records"]
        return records if all(it.get("anchored_height") for it in records) else []
