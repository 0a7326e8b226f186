"""Readers of the event stream, of audits and of past balances. They judge nothing."""

import csv
import http.client
import json
import random
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial

from ...api import BROKEN, until
from ...promises.timing import within
from ..accountant import Accountant
from ..tellers import NAMES, Json, insist
from .traders import Traders

#: The buckets of each reader that takes pages. Another reads server-sent events.
RANGES = {"all": (0, 4095), "low": (0, 2047), "high": (2048, 4095)}
STREAM = "stream"


def digest(event: Json) -> int:
    return zlib.crc32(json.dumps(event, sort_keys=True).encode())


class Readers:
    def __init__(self, traders: Traders) -> None:
        self.traders, self.api, self.tellers = traders, traders.api, traders.tellers
        self.cursors = dict.fromkeys([*RANGES, STREAM], "beginning")

    def steps(self) -> list[Callable[[], object]]:
        pagers = [partial(self.page, it) for it in RANGES]
        return [*pagers, self.stream, self.balances]

    def page(self, reader: str) -> bool:
        """Whether it has reached the end. Each page comes from any teller."""
        low, high = RANGES.get(reader, RANGES["all"])
        query = f"from={self.cursors[reader]}&limit={random.choice([7, 300, 3000])}"
        entry = self.traders.call(None, "GET", f"/v1/events?{query}&buckets={low}-{high}")
        reply: Json = entry["reply"] if entry["code"] == 200 else {"events": [], "more": True}
        if events := reply["events"]:
            self.cursors[reader] = random.choice([reply["next"], events[-1]["id"]])
        about = {"began": entry["began"], "code": entry["code"], "more": reply["more"]}
        self.api.record.write("read events", reader=reader, got=[*map(digest, events)], **about)
        return not reply["more"]

    def stream(self) -> None:
        """It hangs up at some event or at a silence, and goes on at any teller."""
        got: list[int] = []
        with suppress(*BROKEN):
            for cursor, event in self.messages():
                self.cursors[STREAM] = cursor
                got += [digest(event)] if event else []
                if not event or random.random() < 0.002:
                    break
        self.api.record.write("read events", reader=STREAM, got=got, code=200, more=True)

    def messages(self) -> Iterator[tuple[str, Json | None]]:
        port, cursor = self.tellers.ports[random.choice(NAMES)], self.cursors[STREAM]
        headers = {"authorization": f"Bearer {self.traders.token}"}
        headers |= {} if cursor == "beginning" else {"last-event-id": cursor}
        link = http.client.HTTPSConnection("127.0.0.1", port, timeout=2, context=self.tellers.tls)
        with closing(link):
            link.request("GET", "/v1/events/stream?from=beginning", headers=headers)
            fields: dict[str, str] = {}
            for line in link.getresponse():
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()
                if line == b"\n":
                    if "id" in fields:
                        event = json.loads(fields.get("data") or "{}")
                        yield fields["id"], event if "type" in event else None
                    fields = {}

    def audit(self) -> bool:
        """Whether nothing is in flight."""
        output = self.tellers.ledger.cli("audit", "--json", "--timeout", 5).stdout
        if not output:
            return False
        reply = self.api.record.write("audit", reply=json.loads(output))["reply"]
        return all(it["in_flight"] == "0" for it in [reply, *reply["currencies"]])

    def balances(self) -> None:
        accounts = list(self.traders.numbers.values())[:13]
        for call, query in (("whole balances", "?level=2"), ("plain balances", "")):
            self.api.call(call, f"/balances{query}", {"accounts": accounts}, accounts=accounts)

    def await_rest(self) -> None:
        for shard, status in self.tellers.ledger.status().items():
            if shard != "main":
                until(partial(self.is_final, shard, status["sealed"]), "the last blocks")
        until(self.audit, "all money to arrive")

    def is_final(self, shard: int, block: int) -> bool:
        page = self.api.read(None, f"/shards/{shard}/feed?from={block}.0&limit=4096&level=2")
        return all(it.get("anchored_height") for it in page["records"])

    def await_empty_tills(self, known: set[int]) -> None:
        """Tellers return what is left in a till within ten minutes. If not, the judge says so."""

        def are_empty() -> bool:
            rows = csv.DictReader(self.tellers.ledger.insist("export", "--all").splitlines())
            return all(it["balance"] == "0" or int(it["account"]) in known for it in rows)

        within(600, are_empty)

    def close(self, accountant: Accountant) -> list[Json]:
        """Once all is at rest, copies the whole feeds and the whole stream."""
        for shard in range(self.api.read(None, "/ledger")["shards"]):
            feed = until(partial(accountant.final_feed, shard, None), "a whole feed")
            self.api.record.write("whole feed", shard=shard, records=feed)
        events: list[Json] = []
        page: Json = {"next": "beginning", "more": True}
        while page["more"]:
            path = f"/v1/events?from={page['next']}&limit=10000"
            page = insist(partial(self.traders.call, None, "GET", path))["reply"]
            events += page["events"]
        for reader in self.cursors:
            until(partial(self.page, reader), "the last events")
        self.api.record.write("all events", events=events)
        return events
