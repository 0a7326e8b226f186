"""A ledger with trial accounts and tellers, for one trial."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..api import Api, Record
from ..keyed.tellers import Json, Tellers
from ..ledger import NetworkedLedger, shell


class TrialLedger(NetworkedLedger):
    #: More tables for the topology.
    tables = ""

    def topology(self, committees: list[list[str]]) -> str:
        return f"{NetworkedLedger.topology(self, committees)}{self.tables}"

    @contextmanager
    def unreachable(self, hosts: list[str]) -> Iterator[None]:
        """What clients and tellers send to these machines is lost. Other nodes still reach them."""
        for it in hosts:
            shell("ip", "neigh", "replace", it, "lladdr", "02:00:00:00:00:01", "dev", self.bridge)
        yield
        shell("ip", "neigh", "flush", "dev", self.bridge, "nud", "permanent")

    @contextmanager
    def slow_to_reach(self, hosts: list[str]) -> Iterator[None]:
        """Clients and tellers can send these machines only 200 kbit a second in all."""
        card = ["dev", self.bridge]
        shell("tc", "qdisc", "add", *card, "root", "handle", "1:", "htb")
        shell("tc", "class", "add", *card, "classid", "1:1", "htb", "rate", "200kbit")
        for it in hosts:
            match = ["u32", "match", "ip", "dst", it, "flowid", "1:1"]
            shell("tc", "filter", "add", *card, "parent", "1:", "protocol", "ip", *match)
        yield
        shell("tc", "qdisc", "delete", *card, "root")


class Trial:
    def __init__(self, kedge: Path, folder: Path, record: Record) -> None:
        folder.mkdir()
        self.kedge, self.folder, self.record = kedge, folder, record
        #: The accounts whose buckets a story may move.
        self.movers: list[int] = []

    @contextmanager
    def running(
        self, shards: int, accounts: int = 10_000, tables: str = "", **settings: Json
    ) -> Iterator[TrialLedger]:
        self.shards = shards
        ledger = self.ledger = TrialLedger(self.kedge, self.folder / f"ledger-{accounts}")
        ledger.tables = f"[trial]\naccounts = {accounts}\nbalance = {10**9}\ncustodial = true\n"
        ledger.tables += tables
        ledger.settings = {"proof": {"cpu_ms": 30}} | settings
        try:
            ledger.open(shards)
            self.api = Api(ledger.cluster_file, self.record)
            self.tellers = Tellers(ledger, self.record)
            try:
                yield ledger
            finally:
                self.tellers.processes.close()
        finally:
            ledger.close()

    def expect(self, ids: str, holds: object, what: str, got: object) -> None:
        print(ids, "held:" if holds else f"BROKEN: {what}:", str(got)[:300])
        self.record.expect(holds, ids, what, got)

    def bench(self, *flags: object, cluster: Path | None = None) -> "subprocess.Popen[bytes]":
        words = ["bench", "--json", *flags, "--cluster", cluster or self.ledger.cluster_file]
        self.ledger.children.append(
            load := subprocess.Popen(
                self.ledger.command(*words), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
        )
        return load


def report(load: "subprocess.Popen[bytes]") -> Json:
    found: Json = json.loads(load.communicate()[0])
    return found


def payment(payer: int, payee: int, **more: object) -> Json:
    return {"from": str(payer), "to": str(payee), "amount": "1", **more}


def tried(happened: object, what: str) -> None:
    """A trial whose trouble did not take hold has shown nothing."""
    if not happened:
        raise RuntimeError(f"there was no {what}")
