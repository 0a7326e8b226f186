# SE38. One stolen member could have an honest colleague bear out its long proof

## How it showed

**Found by** an independent review of [SE25](se25-one-frame-passes-the-budget.md).

An independent review of [SE25](se25-one-frame-passes-the-budget.md) found it by reading. A test then sent a gatherer 49 MiB of rubbish as a segment, and the gatherer took it to the verifiers.

## Cause

A gatherer does not check its colleagues' segments. While it had large blocks in hand it kept up to 256 MiB of them, and verifiers took the length of what it sent as a second member's word. The liar could then send twice that.

## Fix

A gatherer sends no proof of over 48 MiB that it has put together from segments (`MAX_JOINED_BYTES`). That bears out only what a verifier reads anyway. A longer proof is always its sender's own work.

## Cost

A block that is cut, and whose segments have over 48 MiB together, is proved whole after two timeouts. By calculation that is about 100,000 operations beside millions of accounts, or 25,000 with the worst numbers.

## Tests

`a_gatherer_does_not_vouch_for_the_length_of_a_colleagues_segments` fails without the fix. `a_block_none_of_whose_segments_arrive_is_proved_whole` shows the way out.

## Review

An independent review saw the test fail without the fix, and read the ways in which a proof is put together. A whole task uses no colleague's bytes, and a block that is not sent on is proved whole
after its second timeout. The envelope is not counted, so a liar gains twice its length beyond 96 MiB. It found nothing else.
