"""The ledger that 249b0461 left in `testing/frozen`, run by this build and still at level 3."""

import re
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

from .ledger import Ledger, members
from .site import ROOT, Site


class Released(Ledger):
    def __init__(self, site: Site) -> None:
        super().__init__(site, "ledger")
        archive = ROOT / "testing/frozen/249b0461/used.tar.xz"
        subprocess.run(["tar", "-xf", archive, "-C", site.root, "./ledger"], check=True)
        pairs: dict[int, int] = defaultdict(lambda: int(site.address().split(":")[1]))

        def moved(port: re.Match[str]) -> str:
            pair, offset = divmod(int(port[0]), 2)
            return str(pairs[pair] + offset)

        for file in self.folder.rglob("*.toml"):
            file.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", moved, file.read_text()))
        for node in (self.folder / "nodes").iterdir():
            flags = ["--data", self.data(node.name), "--set=disk.reserve_bytes=1048576"]
            self.arguments[node.name] = ["node", "--config", node / "node.toml", *flags]
        self.start(*self.arguments)
        self.ask("wait")

    def data(self, name: str) -> Path:
        return self.folder / "data" / name

    def rebuild(self, shard: int) -> None:
        """Loses the shard's disks, and makes new ones. It does not start them."""
        self.kill(*members(shard))
        for name in members(shard):
            shutil.rmtree(self.data(name))
        flags = ["--accept-data-loss", "--dir", self.folder, "--shard", shard]
        self.ask("last-resort", "rebuild", *flags)
        for name in members(shard):
            (self.folder / "nodes" / name / "data").rename(self.data(name))
