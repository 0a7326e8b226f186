"""Clocks that are wrong, reads that fail, and losses of power that take back unsynced writes.

hardware.c does these inside a node. A file that is made, renamed or deleted stays so.
"""

import os
import random
import shutil
import struct
from pathlib import Path

from ..ledger import shell

KNOBS = [
    "clock_offset_s",
    "failed_reads_in_1000",
    "sync_delay_us",
    "failing_initial",
    "reads_failed",
]
UNDO, SYNCED = struct.Struct("=qqq"), -1


def unsynced(notes):
    """The (offset, old size, old bytes) of each write to one file since its last sync, in order."""
    writes, start, synced = {}, 0, 0
    while start + UNDO.size <= len(notes):
        offset, old_size, length = UNDO.unpack_from(notes, start)
        end = start + UNDO.size + length
        if offset == SYNCED:
            synced = max(synced, old_size)
        elif end <= len(notes):  # Otherwise the node died before it made this write.
            writes[start] = offset, old_size, notes[end - length : end]
        start = end
    return [it for start, it in writes.items() if start >= synced]


class Hardware:
    """From the next start of each node until `remove`, it runs with hardware.c loaded."""

    def __init__(self, ledger):
        self.ledger, self.usual = ledger, dict(ledger.argv)
        library = ledger.folder / "hardware.so"
        source = Path(__file__).with_suffix(".c")
        shell("cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl", "-lpthread")
        for node, argv in self.usual.items():
            self.folder(node).mkdir()
            (self.folder(node) / "knobs").write_bytes(bytes(8 * len(KNOBS)))
            words = ["env", f"LD_PRELOAD={library}", f"REVIEW_DATA={ledger.data(node)}"]
            program = argv.index(ledger.kedge)
            ledger.argv[node] = [*argv[:program], *words, *argv[program:]]

    def remove(self):
        """The nodes must have been stopped."""
        self.ledger.argv |= self.usual
        for it in self.usual:
            shutil.rmtree(self.folder(it))

    def folder(self, node):
        return self.ledger.data(node).with_suffix(".hardware")

    def turn(self, nodes, knob, value):
        for it in nodes:
            with (self.folder(it) / "knobs").open("r+b") as file:
                os.pwrite(file.fileno(), struct.pack("=q", value), 8 * KNOBS.index(knob))

    def reads_failed(self, node):
        return struct.unpack(f"={len(KNOBS)}q", (self.folder(node) / "knobs").read_bytes())[-1]

    def forget(self, node):
        """Each file of a stopped node loses all its unsynced writes, or the later ones. It counts them."""
        count = 0
        for notes in self.folder(node).glob("*.undo"):
            writes, path = unsynced(notes.read_bytes()), notes.with_suffix(".file")
            kept = random.choice([0, 0, random.randint(0, len(writes))])
            notes.unlink()
            if not path.exists():  # It was deleted as it was written to.
                continue
            with path.open("r+b") as file:
                for offset, old_size, old in reversed(writes[kept:]):
                    os.pwrite(file.fileno(), old, offset)
                    os.ftruncate(file.fileno(), old_size)
                    count += 1
            path.unlink()
        return count
