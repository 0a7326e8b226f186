# CO15. A machine that goes back to a snapshot of its memory can lose a payment

## How it showed

**Found by** an independent review of 38db579.

A virtual machine held the third copy of an entry, and went back to a snapshot of its disk and its memory. It was ready at once, and voted for a log without the entry.

## Cause

Rejoining rests on this: a seat can forget only by restarting. Such a machine keeps its boot.

## What was tried

**This is open, and no protocol can mend it.** The machine, and the two colleagues that it votes with, are in just the state that they would be in had the
entry never reached it. In that case they must elect. Only a signal from the hypervisor could tell the two apart, and Kedge reads none.
The [table of faults](../../docs/concepts/guarantees.md#the-faults-that-are-assumed) now rules such snapshots out. A snapshot of the disk alone is an old disk, which is survived.

## Cost

None, since nothing was changed.

## Tests

Expected to fail: `a_machine_that_goes_back_to_a_snapshot_of_its_memory_loses_no_entry`

## Review

An independent review read the argument, and it stands. Only the two colleagues that hold the entry saw the machine's later messages, and the election does not need
them. Broken connections and a jump of the clock are no proof, because a pause brings both.
