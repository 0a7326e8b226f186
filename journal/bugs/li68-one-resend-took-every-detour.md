# LI68. One resend kept all other calls from going round a stopped shard

**Found by** an independent tester, on real processes, while testing the fix of [LI67](li67-detours-held-up-sound-shards.md). That fix and [PR44](pr44-lookups-behind-a-stopped-home.md)'s caused it together. It broke P12. No answer was wrong.

## How it showed

An account paid on shard 0, then on shard 1, and then moved to shard 2. Shard 0 was killed, and one call sent 200 of its orders again. While that call waited, a lookup and two statements that needed only shard 1 failed as unreachable at the same front door, and a resend of orders that shard 1 had taken ended as unknown. It showed at three doors of three. At a fourth, without the large resend, all were answered within 1.1 s.

## Cause

Since PR44, all the lookups of a batch run at once. Each joined the line for a detour's turn, and each that needs the stopped shard keeps its turn for a second. So one call put 25 s of work in front of every other.

## Fix

The lookups of a batch share one place in that line. They may still use all eight turns while no other call wants one. [LI77](li77-a-resend-waits-once-for-each-order.md)'s fix has since replaced this.

## Cost

A resend of 1,000 orders that all went round took 1.6 and 2.6 s, against 1.1 and 3.5 s before, on a busy machine. Within one batch, orders that could be found still waited behind those that need the stopped shard, at eight a second, and could end as unknown. That was part of [LI69](li69-detours-wait-in-line.md).

Beside eight or more calls a second that need the stopped shard, most of a resend that could go round then ended as unknown. That was [LI77](li77-a-resend-waits-once-for-each-order.md).

## Tests

`one_resend_that_needs_a_stopped_home_does_not_keep_other_calls_from_going_round_it`, in `crates/cli/tests/former_homes.rs`, fails without the fix.

With the fix, the tester's script had every call answered within 2.1 s, other than the large resend.

Another independent tester reran that script. On a release build, those calls were answered within 2.7 s at three doors of three. With the programs from before the fix, they all failed.
