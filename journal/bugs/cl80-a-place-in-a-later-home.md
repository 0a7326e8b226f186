# CL80. A record's place repeated the statement of an account that had moved

## How it showed

**Found by** an independent review.

An independent review read the API's page, which says that a record's place serves as a cursor too. It moved an account, made two payments from it, and asked for the
statement from the second one's place. The page began with the first. It would also have had any line of the old home from that height on. No line was ever skipped.

## Cause

A statement's cursor names one of the account's homes by its epoch. A record's place has no epoch, so it was read as epoch 0: that height and position, but on the first shard.
The statement went on from there, through every later home from its start.

## Fix

Every `next` has the ledger's mark, and no record's place has. So `Client::statement`, which every front door uses, refuses a cursor with neither a mark nor an epoch once the bucket
has left its first home. It still takes `0.0`. A place in a later home exists only after that departure, so the check cannot come too early.

An epoch in each line's place would have mended less. A payment's answer and the feed give places too, and a record would have had two.

## Cost

A bare place that was in the first home is refused as well, since nothing tells the two apart. A bare place costs one more question. Whoever adds the mark by hand, or asks a member
through the `Node` service, must give the epoch too.

## Tests

- `a_records_place_does_not_repeat_the_statement_of_an_account_that_has_moved`
- `a_records_place_does_not_repeat_the_statement_of_an_account_that_has_come_back`
- `a_bare_place_is_refused_only_for_an_account_that_has_moved_though_its_move_is_pruned`

The review's gRPC client used to drop the mark from each `next`, and now keeps it. The lab's reader marks the cursor that it makes.

## Review

An independent review found the fix sound, and added the last two tests. All three fail without it. It tried a bucket that left and came back, two moves in the middle of paging,
and a first home that had pruned the move. With the first home stopped, a bare place gives an error, as any cursor of that home does.

The commands, the console, the Python client, the shop and the review's readers begin at `0.0` and go on from cursors that they were given, so none is refused. The two changed
harnesses check the same pages as before.

The refusal goes by the mark. So a feed's `next`, which was never promised to serve in a statement, is still taken there for a place in the first home. So is a place that was
marked by hand with no epoch, and a restored ledger takes a record's place only with a mark. [CL81](cl81-cursors-that-name-no-home.md) has since mended these, and the `Node` service.

It also corrected the API's page, which still said that a member's cursors have no mark (RE9).
