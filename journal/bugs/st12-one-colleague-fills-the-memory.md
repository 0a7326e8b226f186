# ST12. One colleague could make a member hold 16 GiB

## How it showed

**Found by** an independent review of 38db579.

On a ledger of four accounts, a member that was catching up took 512 MiB of junk as a checkpoint, or as one archived block, and asked for more.

## Cause

Neither can be checked until it is whole, so all of it is held in memory. The only limit was 16 GiB, whatever the size of the ledger.

## Fix

One colleague may send 256 MiB. That doubles only when two different colleagues have needed more, so one liar cannot raise it. It is
remembered for as long as the process runs, so that neither a bad checkpoint nor a later fetch has to learn it again.

## Cost

A liar can still make a member hold 256 MiB, or up to twice the size of a true checkpoint. The reported budget counts what a checkpoint took.
A checkpoint or record of over 256 MiB is begun twice for each doubling, and needs two colleagues that have it. That was not run at such a size.

## Tests

`a_colleague_cannot_send_a_checkpoint_without_end`, and `a_colleague_cannot_send_an_archived_block_without_end`.

## Review

An independent review lowered the first allowance in the simulator, until true checkpoints needed two and three doublings. Both returning members caught up under load.
It added `an_allowance_grows_to_any_size_that_two_colleagues_need_and_never_for_one`.
