"""Losing old blocks from members' disks."""

import re

from .ledger import members
from .waiting import eventually

# Small files and quick blocks, so that seconds show what takes weeks at the defaults.
SMALL_FILES = [
    "block.interval_ms=20",
    "disk.checkpoint_log_bytes=4000",
    "disk.upkeep_ms=50",
    "store.archive_segment_heights=4",
    "store.index_file_heights=8",
]


def lose_a_file_of_blocks(ledger):
    """Every member loses the same few blocks, and the operator signs that."""
    ledger.stop(*members(0))
    for name in members(0):
        sorted(ledger.data(name).glob("archive-*"))[2].unlink()
    ledger.start(*members(0))
    alarm = r"no member has records (\d+) to (\d+)"
    lost = eventually("the alarm is raised", lambda: re.search(alarm, str(ledger.alarms())))
    ledger.ask("accept-loss", "shard-0", *lost.groups())
    ledger.ask("wait", *members(0))
