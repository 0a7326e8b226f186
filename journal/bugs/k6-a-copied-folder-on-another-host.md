# K6, K3. A copied folder, and a named seat (no fix)

## How it showed

**Found by** an independent reading of the known issues, as [CO21](co21-clones.md) and [CO20](co20-a-named-seat-beside-two-old-disks.md).

Both are shown there to have no cure. A narrowing was proposed for each.

## Cause

See those entries.

## Fix

**K6: note the host in the folder, and refuse to start on another.** The case that this would refuse was tried first, on real processes. A running follower's folder was copied, and started at another address. In 20 s the copy never became ready, the original stayed healthy, and every write succeeded. Links carry messages one way, and colleagues dial the listed address, so the copy hears nobody. To do harm it must take over that address, or be relocated to. A disk that is moved from a dead machine does just the same, and must start. So the note would refuse only what is harmless or wanted, and was not built.

**K3: have `kedge switched-off` refuse a seat that is not excused, unless the operator accepts the risk.** An excused seat holds up no roll call, so the command is only ever needed for one that is not. The flag would be given every time, and would prevent no loss. It was not built.

## Tests

Expected to fail: `a_cloned_machine_loses_no_entry`, `a_named_seat_beside_two_old_disks_loses_no_entry`.
