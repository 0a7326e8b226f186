"""Machines whose wall clocks are wrong."""

import datetime
import subprocess

from .ledger import Ledger
from .site import ROOT


def now() -> str:
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def restart_with_clock(ledger: Ledger, name: str, offset_s: int) -> None:
    library = ledger.site.root / "wrong_clock.so"
    if not library.exists():
        source = ROOT / "testing/web/wrong_clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    ledger.stop(name)
    ledger.start(name, environment={"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(offset_s)})
    ledger.ask("wait", name)
