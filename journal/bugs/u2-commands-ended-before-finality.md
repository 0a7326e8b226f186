# U2. `kedge pay` exited 0 for a payment that a rebuild then lost

## How it showed

**Found by** a review of the journal, and reproduced by an independent test of losses.

With stalled proofs, one payment, `--file` and `--stdin` all exited 0. After a rebuild their payees had nothing.

## Cause

The default wait was `credited`, which within one shard is the acknowledgement. `kedge cancel` had the same mistake.

## Fix

The default is `--wait settled`: both credited and final, as at a teller. `--wait credited` ends at the credit. A cancellation waits for finality.

## Cost

While nothing becomes final, the default exits 5, and `kedge cancel` exits 6.

## Tests

- `no_command_succeeds_by_default_with_what_a_rebuild_can_lose`
