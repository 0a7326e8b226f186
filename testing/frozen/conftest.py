import json
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from .ledger import Ledger
from .questions import name_the_dealer, settle

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
KEDGE = Path(os.environ.get("KEDGE", ROOT / "target/debug/kedge")).resolve()
FIRST = ["9ce1192c/whole", "9ce1192c/pruned", "9ce1192c/holed", "9ce1192c/killed"]
USED = ["249b0461/used", "1858dafc/used", "4a168be5/used"]
BELOW_LEVEL_4 = [*FIRST, "249b0461/used"]
FROZEN = [*FIRST, *USED]


class Thawed(Ledger):
    """A copy of a frozen ledger, for the current build to open."""

    def __init__(self, name, folder):
        super().__init__(KEDGE, folder)
        self.release = name.split("/")[0]
        self.has_hole = name.endswith("/holed")
        subprocess.run(["tar", "-xf", HERE / f"{name}.tar.xz", "-C", folder], check=True)
        self.record = json.loads((folder / "record.json").read_text())
        name_the_dealer(self.record)

    @contextmanager
    def resumed(self, teller=False):
        """Runs the ledger, once it has finished by itself whatever was in flight."""
        # A teller opens accounts of its own.
        with self.running("" if teller else "--no-teller"):
            if self.has_hole:
                # The upgrade has the operator sign the gaps that a ledger already has.
                self.ask("accept-loss shard-0 17 32")
            settle(self)
            yield self


@pytest.fixture(scope="class")
def thaw(request, tmp_path_factory):
    """Unpacks ledgers, and keeps their folders and logs only if a test fails."""
    parent = tmp_path_factory.mktemp("frozen")
    failures = request.session.testsfailed

    def unpack(name):
        folder = parent / str(len(list(parent.iterdir())))
        folder.mkdir()
        return Thawed(name, folder)

    yield unpack
    if request.session.testsfailed == failures:
        shutil.rmtree(parent)


@pytest.fixture(scope="class", params=FROZEN)
def ledger(request, thaw):
    """Each frozen ledger in turn, running. The tests of one class share a copy."""
    with thaw(request.param).resumed() as ledger:
        yield ledger
