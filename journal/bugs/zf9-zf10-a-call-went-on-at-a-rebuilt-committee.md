# ZF9, ZF10. A free key got `key_reused`, and a live hold got 404

**Found by** a tester, on real processes. Both also showed after `last-resort start`.

## How they showed

Each took a call that was open while its shard lost blocks.

- **ZF9.** A resend found its key used, and then read that place in a block of the new committee. Another request was there, so the caller got 409 and never made the lost one again. Up to 56 of 80 callers met that.
- **ZF10.** A read of a hold, or a payee's resent capture, saw the hold ended. It looked for that end at the new committee, and answered 404.

## Cause

A call of several steps put together what two committees had said. Refunds and declined captures guarded their own writes by hand, and nothing guarded any other answer.

## Fix

[One rule in the teller's loop](../decisions/811-a-call-begins-again-after-a-loss.md) has any procedure begin again if a shard has lost what it read. A single task whose key's request is not at its place looks the key up again.

## Cost

An answer that took several steps, and rests on something that is not final, waits for one more round of reads. Those are refusals, and reads of holds that have changed or ended. A write that is carried out asks nothing more.

## Tests

- `a_key_is_not_called_reused_because_another_request_has_the_place_of_its_lost_one`
- `a_hold_whose_end_is_lost_while_it_is_read_is_ended_or_live_and_never_missing`
- `a_capture_that_is_to_be_declined_goes_only_to_the_committee_that_has_the_end_of_its_hold`. It replaces two tests whose members showed the hold as ended even after the rebuild. It loses the end after each question in turn, and also moves the bucket.
