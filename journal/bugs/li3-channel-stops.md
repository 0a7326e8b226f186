# LI3. A channel stopped for good after a failed transfer of the lead

## How it showed

**Found by** an independent review of 38db579.

Two minutes after every fault had ended, with every member healthy, a receipt had not arrived. Its debit was final. No later receipt of that
channel could come either.

## Cause

A proposal that fails during a transfer of the lead makes the inbox fetch again from what is applied, though later bundles are in the log.
If the transfer failed, those were applied too. If answers were then lost for some seconds, the source learned that those bundles were
final, and forgot them. The destination went on asking for one that was gone.

## Fix

Before each pull, the inbox skips ahead to the last receipt that was credited.

## Cost

Nothing.

## Tests

`credits_resume_after_a_failed_transfer_and_a_spell_of_lost_answers`.

## Review

An independent review read the fix, and found no fault. It looked for a way to skip a receipt: the inbox moves only to the count that is applied.
