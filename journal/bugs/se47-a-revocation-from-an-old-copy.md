# SE47. `kedge revoke NODE` from an old copy succeeded, and left a replaced machine's certificate good

**Fixed since.** Generations now come [only from amendments](../decisions/187-new-keys.md), which closes what this file calls open. The tests that were expected to fail pass.

## How it showed

**Found by** an independent review of [SE46](se46-a-replacement-that-is-in-no-roster.md).

An independent review of [SE46](se46-a-replacement-that-is-in-no-roster.md) ran `replace`, `renew` and `revoke` at random from two copies of the operator's folder, and stopped and started the main shard.
A node was replaced twice, the second time while the main shard was down. `replace` said to run `kedge revoke NODE` later. From the other copy that succeeded, and the second machine's certificate was not revoked.

## Cause

`revoke` took the latest replacement that its cluster file or the roster named. Neither had the second, so it confirmed the first once more.

## Fix

It revokes everything before the certificate that the node itself shows, if that is later. The command succeeds only if the node answers, so it has seen a certificate by the end.
A generation that is ahead of its own clock may be a thief's, and revoking up to it would shut the true machine out. So it revokes only what it knows of then, and fails.

**Some of this is open.** If the machine that answers is the one that was replaced last, the old copy still succeeds, and leaves that machine's certificate good.
No fix is possible: its files, the roster and every answer are just what they would be if there had been no second replacement. Run the command from the copy that ran `replace`.

## Cost

After a renewal that [went by the clock](se42-a-renewal-that-replace-cannot-see.md), `kedge revoke NODE` makes one more amendment, which revokes that machine's own older certificates.
If that clock was ahead, the command fails until that time has come, though every node has heard.
By reading, if a replaced machine has such a certificate, and shows it once that time has come, the command shuts out the true machine too, which then needs `kedge renew`.

## Tests

- `an_old_copy_that_revokes_a_node_revokes_the_machine_that_was_replaced_last`
- `an_old_copy_that_revokes_a_node_fails_if_a_later_replacement_is_ahead_of_its_clock`
- `an_old_copy_that_revokes_a_node_fails_while_the_machine_that_was_replaced_last_answers` is expected to fail.

## Review

The reviewer of SE46 wrote this fix. An independent review saw both of its tests fail without it, and found what is open.
