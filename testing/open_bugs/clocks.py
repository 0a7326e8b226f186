"""Machines whose wall clocks are wrong."""

import subprocess

from .ledger import Ledger
from .site import ROOT


def restart_with_clock(ledger: Ledger, name: str, offset_s: int) -> None:
    library = ledger.site.root / "wrong_clock.so"
    if not library.exists():
        source = ROOT / "testing/web/wrong_clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    ledger.stop(name)
    ledger.start(name, environment={"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(offset_s)})
    ledger.ask("wait", name)
