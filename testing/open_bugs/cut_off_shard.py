"""A shard whose members run on, out of every other node's reach, while it is rebuilt elsewhere."""

import tomllib
from collections.abc import Mapping, Sequence

from .deployed import Deployed
from .ledger import members
from .site import Site

OTHERS = members("main") + members(1)


def cut_off_from(site: Site, addresses: Sequence[str]) -> Mapping[str, str]:
    """Once the file `cut` exists, a process with this environment cannot dial those nodes."""
    ports = [int(it.split(":")[1]) + offset for it in addresses for offset in (0, 1)]
    listed = "".join(f",{port}," for port in ports)
    return site.preload("cut_off", CUT_PORTS=listed, CUT_WHILE=site.root / "cut")


class CutOffShard:
    """A ledger of two shards, on which `payer` has 1,000. Shard 0 reaches the store by `mount`."""

    def __init__(self, site: Site) -> None:
        self.site = site
        self.ledger = ledger = Deployed(site, shards=2).init()
        topology = tomllib.loads(ledger.topology.read_text())
        self.outside = cut_off_from(site, topology["shards"][0])
        inside = cut_off_from(site, topology["main"] + topology["shards"][1])
        self.mount = site.root / "mount"
        self.mount.symlink_to(ledger.store)
        ledger.install(*OTHERS, *members(0))
        for name in members(0):
            mounted = ["--set", f"objects.url={self.mount}"]
            ledger.arguments[name] = [*ledger.arguments[name], *mounted]
        ledger.start(*OTHERS, environment=self.outside)
        ledger.start(*members(0), environment=inside)
        ledger.ask("bootstrap", "--dir", ledger.folder)
        self.payer, self.payee = ledger.open(2)
        ledger.pay(0, self.payer, 1000)
        ledger.await_store()
        self.old_members = [ledger.node(name) for name in members(0)]

    def rebuild(self) -> None:
        site, ledger = self.site, self.ledger
        (site.root / "cut").touch()
        # Restarts end the connections that are open.
        for name in OTHERS:
            ledger.stop(name)
            ledger.start(name, environment=self.outside)
            ledger.ask("wait", name)
        elsewhere = [*ledger.rebuilding(0), "--committee", ",".join(site.committee())]
        assert site.spawn("rebuild", elsewhere, self.outside).wait() == 0, site.log("rebuild")
        ledger.machines = site.root / "new-machines"
        ledger.start_rebuilt(0)

    def spend(self) -> None:
        self.ledger.pay(self.payer, self.payee, 1000, "--key", "owner.key")

    def shows_old_balance(self) -> bool:
        answers = [it.get(f"accounts/{self.payer}") for it in self.old_members]
        return any(it.get("balance") == "1000" for it in answers)
