# U9, U14, U37, U54. History was called gone while its keepers were silent

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

With two keepers paused for 4 s, reads ended as `not_kept`, and a relay disabled its endpoint. A test had been loosened to read again after such an answer.

## Cause

Three members' word ended a read, in the client after a second of silence, and in the teller at once.

## Fix

The client does without a silent member only if a member that has pruned knows that no colleague's retention keeps more. The teller waits until too few members are left to answer. The test reads once again.

Waiting for all five in every case was rejected. One dead member would then turn every pruned read into a timeout, on ledgers whose retentions are all equal.

## Cost

While a member is down, a pruned read is unavailable if that member may keep more. TF1 mended two more such cases. A refund of a pruned payment is unavailable while two are down.

## Tests

`a_member_that_may_keep_more_is_waited_for_however_silent_or_unable_it_is`

`a_transfer_is_not_kept_only_once_every_member_has_said_so`

`events_are_kept_for_as_long_as_two_members_keep_their_blocks`
