"""How much memory a restore takes beside a shard's data folder."""

import os
import subprocess

from .deployed import Deployed
from .ledger import members
from .site import KEDGE, Site

ACCOUNTS = 1_500_000
#: A member takes about four times this for those accounts.
SPARE_BYTES = 50_000_000


def backed_up(site: Site) -> Deployed:
    """A ledger with no store. Its backup is `backup`, and its log has blocks that no archive has."""
    old = Deployed(site, settings=["disk.checkpoint_log_bytes=4096"], has_store=False)
    with old.topology.open("a") as topology:
        topology.write(f"\n[trial]\naccounts = {ACCOUNTS}\nbalance = 1000\n")
    old.init().boot()
    for _ in range(5):
        old.pay(1, 2, 1)
    old.ask("backup", "backup")
    return old


def bytes_for_data_folders(old: Deployed) -> int:
    """Kills the ledger, and gives how much more a restore takes than one that reads only the backup."""
    old.kill_all()
    for name in members(0):
        (old.folder / "nodes" / name / "data").symlink_to(old.data(name))
    return peak_bytes(old, "whole") - peak_bytes(old, "bare", "--backup-only")


def peak_bytes(old: Deployed, name: str, *flags: str) -> int:
    genesis = old.folder / "operator/genesis.bin"
    words = [KEDGE, "restore", "backup", old.topology, "--dir", name, "--genesis", genesis]
    child = subprocess.Popen([*map(str, words), "--force", *flags], cwd=old.site.root)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0
    return usage.ru_maxrss * 1024
