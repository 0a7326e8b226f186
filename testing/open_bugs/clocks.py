"""Machines whose wall clocks are wrong."""

import subprocess

from .ledger import Ledger
from .site import ROOT, Site


def clock_ahead(site: Site, offset_s: int) -> dict[str, str]:
    """The environment of a process whose wall clock is so far ahead."""
    library = site.root / "wrong_clock.so"
    if not library.exists():
        source = ROOT / "testing/web/wrong_clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(offset_s)}


def restart_with_clock(ledger: Ledger, name: str, offset_s: int) -> None:
    ledger.stop(name)
    ledger.start(name, environment=clock_ahead(ledger.site, offset_s))
    ledger.ask("wait", name)


def skip_to(ledger: Ledger, offset_s: int) -> None:
    """Restarts all that runs with its clock so far ahead, which stands for a wait."""
    names = list(ledger.pids)
    ledger.kill_all()
    ledger.start(*names, environment=clock_ahead(ledger.site, offset_s))
    ledger.ask("wait", *(name for name in names if name != "teller"))
