"""Machines in regions a, a, b, b and c, and what can go wrong between regions."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ..ledger import SeparateLedger, shell, topology
from .s3 import S3

ZONES = "aabbc"


def zone_of(node: str) -> str:
    return ZONES[int(node.partition("-at-")[0][-1])]


def with_zones(hosts: list[str]) -> list[str]:
    return [f"{host}@{zone}" for host, zone in zip(hosts, ZONES, strict=True)]


def dropper(hosts: list[str], share: float) -> str:
    """Classic BPF for `tc`, which drops that share of the IPv4 packets that go to these hosts."""
    count = len(hosts)
    lines = [(0x28, 0, 0, 12), (0x15, 0, count + 1, 0x800), (0x30, 0, 0, 33)]
    lines += [(0x15, count - at, 0, int(it.split(".")[3])) for at, it in enumerate(hosts)]
    keep, drop, dice = (6, 0, 0, 0), (6, 0, 0, 2), (0x20, 0, 0, 0xFFFFF038)
    lines += [keep, dice, (0x25, 1, 0, int(share * 2**32)), drop, keep]
    return ",".join([str(len(lines)), *(" ".join(map(str, it)) for it in lines)])


class WideLedger(SeparateLedger):
    settings: dict[str, dict[str, Any]]

    def __init__(self, kedge: Path, folder: Path) -> None:
        SeparateLedger.__init__(self, kedge, folder)
        self.store = S3(folder.with_name("s3"), f"{self.subnet}.254")
        self.settings["objects"] = self.store.settings | {"local_blocks": 64, "base_blocks": 256}
        self.settings["links"] = {"added_round_trips_ms": [20, 60, 70]}

    def topology(self, committees: list[list[str]]) -> str:
        return str(topology(list(map(with_zones, committees)), self.settings))

    def close(self) -> None:
        self.store.server.kill()
        self.store.server.wait()
        SeparateLedger.close(self)

    def region(self, zones: str) -> list[str]:
        return [it for it in self.argv if zone_of(it) in zones]

    def sides(self, zone: str, others: str) -> list[tuple[list[str], list[str]]]:
        inside, outside = self.region(zone), self.region(others.replace(zone, ""))
        return [(inside, outside), (outside, inside)]

    def leading_zone(self) -> str:
        return zone_of(self.status()["main"]["leader"] or "main-0")

    @contextmanager
    def unplugged(self, nodes: list[str]) -> Iterator[None]:
        """They fall silent for clients too, and close no connection."""
        self.plug(nodes, "down")
        yield
        self.plug(nodes, "up")

    @contextmanager
    def parted(self, zone: str, others: str = "abc") -> Iterator[None]:
        """Clients and the store still reach both sides."""
        for senders, receivers in self.sides(zone, others):
            self.cut(senders, receivers)
        yield
        for it in self.argv:
            self.mend(it)

    @contextmanager
    def lossy(self, zone: str) -> Iterator[None]:
        """A fifth of the packets between this region and the others are lost, each way."""
        for senders, receivers in self.sides(zone, "abc"):
            code = dropper([self.hosts[it] for it in receivers], 0.2)
            for card in map(self.card, senders):
                shell("tc", "qdisc", "add", *card, "ingress")
                shell("tc", "filter", "add", *card, "ingress", "bpf", "da", "bytecode", code)
        yield
        self.end_queues("ingress", "drops")

    @contextmanager
    def congested(self, zone: str, kbit: int) -> Iterator[None]:
        """Each machine gets only so much from across this region's border, behind 300 ms."""
        for receivers, senders in self.sides(zone, "abc"):
            for card in map(self.card, receivers):
                shell("tc", "qdisc", "add", *card, "root", "handle", "1:", "htb")
                shell("tc", "class", "add", *card, "classid", "1:1", "htb", "rate", f"{kbit}kbit")
                shell("tc", "qdisc", "add", *card, "parent", "1:1", "bfifo", "limit", kbit * 38)
                for it in senders:
                    match = ["u32", "match", "ip", "src", self.hosts[it], "flowid", "1:1"]
                    shell("tc", "filter", "add", *card, "parent", "1:", "protocol", "ip", *match)
        yield
        self.end_queues("root", "overlimits")

    def card(self, node: str) -> list[str]:
        return ["dev", f"v{self.hosts[node]}"]

    def end_queues(self, place: str, counter: str) -> None:
        count = 0
        for card in map(self.card, self.argv):
            count += json.loads(shell("tc", "-s", "-j", "qdisc", "show", *card, place))[0][counter]
            shell("tc", "qdisc", "delete", *card, place)
        if not count:
            raise RuntimeError(f"the fault did not take hold: there were no {counter}")
