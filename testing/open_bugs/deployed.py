"""A ledger that is deployed as docs/operating/deploying.md says, with a folder for each machine."""

import json
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from .ledger import Ledger, members
from .site import Site
from .waiting import TIMEOUT_S, eventually

SETTINGS = [
    "disk.reserve_bytes=1048576",
    "gateway.plain_on_loopback=true",
    "proof.cpu_ms=1",
    "store.log_segment_bytes=1048576",
]


class Deployed(Ledger):
    """Writes the topology. `init` or `restore` makes the ledger, and `boot` starts it."""

    def __init__(
        self,
        site: Site,
        name: str = "ledger",
        shards: int = 1,
        settings: Sequence[str] = (),
        has_store: bool = True,
    ) -> None:
        super().__init__(site, name)
        self.machines = site.root / f"{name}-machines"
        self.store = site.root / "store"
        self.store.mkdir(exist_ok=True)
        self.topology = site.root / f"{name}.toml"
        lines = [
            f"main = {json.dumps(site.committee())}",
            f"shards = {json.dumps([site.committee() for _ in range(shards)])}",
            "treasury = 1000000000000",
            "[settings]",
            *SETTINGS,
            *settings,
            f'objects.url="{self.store}"' if has_store else "",
        ]
        self.topology.write_text("\n".join(lines))

    def init(self) -> Self:
        self.local("init", self.topology, "--dir", self.folder, "--force", "--allow-no-store")
        return self

    def restore(self, backup: str, old: Ledger) -> Self:
        flags = ["--dir", self.folder, "--force", "--genesis", old.folder / "operator/genesis.bin"]
        self.local("restore", backup, self.topology, *flags)
        return self

    def boot(self, environment: Mapping[str, str] | None = None) -> Self:
        names = sorted(it.name for it in (self.folder / "nodes").iterdir())
        self.install(*names)
        self.start(*names, environment=environment)
        self.ask("bootstrap", "--dir", self.folder)
        return self

    def install(self, *names: str) -> None:
        """Copies the nodes' folders from the operator's to new machines."""
        for name in names:
            shutil.rmtree(self.machines / name, ignore_errors=True)
            shutil.copytree(self.folder / "nodes" / name, self.machines / name)
            self.arguments[name] = ["node", "--config", self.machines / name / "node.toml"]

    def data(self, name: str) -> Path:
        return self.machines / name / "data"

    def lose(self, *names: str) -> None:
        """Kills the nodes, and empties their disks."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.data(name))

    def back_up_partly(self, lost_shards: int) -> Path:
        """Gives the first partial backup that is made. It must have every other shard, and keys."""
        partial = self.site.root / "backups/last.partial"

        def attempt() -> str | None:
            said = self.attempt("backup", "backups/last", seconds=20).stderr
            return said if partial.exists() else None

        said = eventually("a partial backup is made", attempt)
        assert said.count("cannot be read from its members") == lost_shards, said
        assert "idempotency keys" not in said, said
        return partial

    def snapshot(self, *names: str) -> Path:
        """Copies running nodes' disks as of one moment. Gives a folder with one for each name."""
        folder = self.site.root / "snapshots"
        with self.paused(*names):
            for name in names:
                shutil.copytree(self.data(name), folder / name)
        return folder

    def await_store(self) -> None:
        """Waits until the object store has every final block."""

        def has_caught_up() -> bool:
            reports = self.status().values()
            return {it["counters"]["blocks_not_stored"] for it in reports} == {0}

        eventually("the store has caught up", has_caught_up)

    def take_store_down(self, aside: Path) -> None:
        """Moves the object store to `aside`, and leaves a plain file in its place."""
        self.store.rename(aside)
        while not self.store.is_file():
            # A write that was under way may have made the folder again.
            shutil.rmtree(self.store, ignore_errors=True)
            self.store.touch()

    def rebuilding(self, shard: int) -> list[object]:
        """The command that rebuilds a shard."""
        flags = ["--dir", self.folder, "--shard", shard, "--timeout", TIMEOUT_S]
        return ["last-resort", "rebuild", "--accept-data-loss", *flags]

    def start_rebuilt(self, shard: int) -> None:
        self.install(*members(shard))
        self.start(*members(shard))
        self.ask("wait", *members(shard))

    def open(self, count: int, shard: int = 0) -> list[int]:
        """Opens accounts for a new key in `owner.key`."""
        accounts = [it for it in range(1001, 1021) if self.shard_of(it) == shard][:count]
        self.ask("open", *accounts, "--owner", self.new_key("owner.key"))
        return accounts
