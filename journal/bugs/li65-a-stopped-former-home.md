# LI65. A stopped shard blocked calls about accounts that had left it

**Found by** two independent testers, on real processes. It broke P12. No answer was wrong.

## How it showed

A bucket moved from shard 0 to shard 1, and then all of shard 0 was killed. Payments and plain balances worked. These failed as unreachable, from the command and at any front door that had not heard of the move:

- an opening in that bucket, a balance at the newest height, and its evidence;
- a statement from a cursor of the present home, and the whole statement of an account that was opened after the move.

After a second move, to shard 2, so did the lookup and the evidence of a payment that was made on shard 1, and a statement from there. A resend of that payment ended as unknown.

## Cause

Only plain reads and the pipeline listened to other shards. Every other call used the first home, or the client's guess, as a signpost, and had no other way while that was silent.

## Fix

All of it is in the client, and no message has changed. A call still goes the usual way first. `with_detour` begins a second way once the first is slow or blocked, and takes whichever finds the answer.

| What is sought | The second way | Why one liar cannot mislead it |
|---|---|---|
| the record of a nonce | After 0.3 s, every shard is asked whether it has the record. | A checked read believes a record only from two members, as before. |
| the home of an epoch | After 0.3 s, every shard is asked whether it was that home. | That takes two members, in any read. |
| a bucket's place at a cut | After 0.3 s, the maps are followed from every other shard. | Each map is checked against the cut. |
| the beginning of a statement | After a second, later homes are asked for their first lines. Earlier homes are passed over only if a later one begins with the account's opening, or the present one has no such account. | The home is confirmed by two members. The lines are one member's word, as in any statement. |
| the home for an opening | Each second, a [survey](pr30-an-old-map-beside-a-silent-shard.md) is taken. | A survey takes two members of each shard. |

Asking every shard used to begin with the roster. It now asks the known shards first, so it needs the main shard only to find a shard that is new to the client, or to be sure that none has the answer.

A batch that is sent again has each order looked up, and each shard is asked about 16 at a time. So once a lookup has taken 0.3 s, those of the next second ask every shard at once. That has no test, and its gain was not measured. A resend of 1,000 orders that went round a stopped first home took 1.1 to 3.5 s.

## What still needs a stopped shard

- A statement from before the account left it, since only that shard knows whether it has more lines. `kedge pay --file` reads the payer's statement from the beginning.
- The refusal of a cursor that names no home, since that is a place in the first home until shown otherwise.
- Saying that a nonce's record, or a stay, is pruned, if the trail to it is pruned too. The stopped shard may be the one that has it. This is as before.

## Cost

Nothing while the usual way answers in time. Otherwise a call makes a read or two of every shard, also when the usual way is merely slow. The search for an opening makes up to three for each later epoch. Only eight calls may begin this at a time ([LI67](li67-detours-held-up-sound-shards.md)).
In the testers' scripts, the first call at a door took 0.3 to 2.0 s with the first home stopped. Each page from a former home, other than the first, still takes 0.3 s longer.

An opening that is given up at one shard counts as unknown there. So if it then fails at the next, the call ends as unknown, and not as refused.

## Tests

In `crates/cli/tests/former_homes.rs`. The first three fail without the fix. The last fails if one member's word is taken for a stay.

- `a_stopped_first_home_blocks_no_call_about_the_present`
- `a_stopped_first_home_blocks_no_call_about_the_second`
- `a_statement_passes_over_a_stopped_home_only_if_the_account_was_opened_later`
- `one_member_cannot_claim_a_stay_for_a_shard_that_never_had_the_bucket`

Both testers' scripts were run again with a test build, and every call was answered.

An independent tester then checked statements, nonces, openings, balances at heights and `pay --file` against the feeds, on real processes, while buckets moved and whole shards were paused, with and without pruning. No answer was wrong, but a flood showed LI67.
