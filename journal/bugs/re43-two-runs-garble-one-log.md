# RE43. Two runs of `kedge pay --file` that share a log garble the nonces that they say

It was a gap in the fix of [RE38](re38-a-killed-file-has-no-nonces.md), which was worse, since no nonce was said at all.

## How it showed

**Found by** an independent tester, on real processes, while testing RE38.

Two files of 150 lines, with different payers, were run at once with `2>>pay.log`. In three rounds of three, the log had lines such as `sending : sending 1314//138141`.
[A restore](../../docs/operating/restoring.md) goes by those lines if a run is killed, and cannot read a nonce from such a one.

## Cause

`remark!` wrote each piece of its text to stderr by itself.

## Fix

The macro formats the whole line, and writes it once. Three more rounds had no garbled line.

## Cost

None.

## Tests

`a_nonce_is_said_in_one_write`, in `crates/cli/tests/payouts.rs`, fails without the fix.

## Review

An independent tester ran four files of 150 lines at once into one log, three times. All 1,800 nonces were on whole lines.
