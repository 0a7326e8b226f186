"""A ledger of one shard with one spare, and a healer that runs only when the test says so."""

import re
from collections.abc import Sequence

from testing import processes

from .caller import Json
from .deployed import Deployed
from .ledger import members
from .site import Site
from .waiting import eventually

AFTER_S = 2
#: A healer fills the lowest seat that is overdue, so a slow member cannot take this one's spare.
LOST = "shard-0-0"
SPARE = "spare-0"


class Healing(Deployed):
    """With one spare, no healer takes the seat back from a spare that is slow to start."""

    def __init__(self, site: Site, zones: str = "", settings: Sequence[str] = ()) -> None:
        """`zones` has a letter for each seat of a committee, and then one for the spare."""
        super().__init__(site, settings=[f"heal.after_ms={AFTER_S * 1000}", *settings])
        self.spare_address = site.address()
        self._spare_zone = f"@{zones[-1]}" if zones else ""
        if zones:
            each = iter(2 * zones[:-1])
            text = self.topology.read_text()
            self.topology.write_text(re.sub(r":\d+", lambda it: f"{it[0]}@{next(each)}", text))
        self.init()

    def admit_spare(self) -> None:
        spare = self.spare_address + self._spare_zone
        self.local("prepare", "--dir", self.folder, "--force", "--spare", spare)
        self.install(SPARE)
        self.start(SPARE)
        self.ask("admit", "--dir", self.folder)

    def start_healer(self, *flags: object) -> None:
        self.arguments["healer"] = ["heal", "--cluster", self.folder / "cluster.toml", *flags]
        self.start("healer")

    def log(self, name: str) -> str:
        return self.site.log(f"{self.folder.name}-{name}")

    def has_ended(self, name: str) -> bool:
        with processes.found([self.pids[name]], self.site.root) as running:
            return all(it.has_ended() for it in running)

    def leader(self) -> Json:
        def found() -> Json:
            statuses = self.status()
            leaders = (statuses.get(it, {}) for it in members(0))
            return next((it for it in leaders if it.get("leading")), None)

        return eventually("the shard has a leader", found)

    def lose_for_long(self, name: str) -> None:
        self.kill(name)
        eventually(f"{name} is overdue", lambda: seat_of(name) in self.leader()["overdue"])

    def seated(self) -> list[str]:
        """The members whose seats have gone to the spare."""
        return [it["node"] for it in self.node("main-1").get("spares").ok()["spares"]]

    def seat_spare(self) -> None:
        """Has the spare take the seat of `LOST`, which is overdue."""
        self.start_healer()
        assert eventually("the spare has a seat", self.seated) == [LOST]
        self.kill("healer")

    def heal(self) -> None:
        self.admit_spare()
        self.lose_for_long(LOST)
        self.seat_spare()
        self.ask("wait", LOST)


def seat_of(member: str) -> int:
    return int(member[-1])
