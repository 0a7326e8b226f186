# ST24, ST25. A false start to a refill spoiled later records, or kept the refill from ending

## How it showed

**Found by** an independent review of [ST14](st14-main-archive-never-pruned.md).

An independent review of [ST14](st14-main-archive-never-pruned.md) found both, in the simulator. Each takes a main member that lies, and a retention or lost records.
Neither gave a false cut.

- **ST24.** A liar changed one pointer in the first record of a refill. The member became healthy, and refused the cuts of later records, which were true.
- **ST25.** A member restarted with ten false records at the start of its archive. It fetched the rest, discarded them and fetched them again for ever, and never became healthy.

## Cause

**ST24.** A record that has a shard's header makes a true cut whatever its pointer for that shard says. The pointer was then believed, and written into the records that followed.

**ST25.** Only records that were marked as unchecked could be discarded, and the marks were in memory. After the restart the false ones had none, and the true ones did.

## Fix

**ST24.** A pointer that does not lead to the record in which the header was found is replaced with one that does.

**ST25.** The marks are gone. If the last 64 records before a hole can all be read and make no cut, all 64 are discarded and fetched again.

## Cost

True records among those 64 are discarded too. That takes a false one beside them, and the colleagues have them. [ST26](st26-a-short-hole-filled-falsely.md) is what is left.

## Tests

- `false_pointers_in_the_first_record_of_a_refill_spoil_none_of_those_that_follow`
- `a_main_member_that_restarts_during_a_refill_still_gets_rid_of_a_false_start`

## Review

An independent review read the fix, and found no way to discard a record without a liar. True records make their cut from the last 64 alone, and if one of those is missing or unreadable, nothing is discarded.
Only a member that is fetching the very next record discards, so no client can cause it. For several to discard at once, each needs a hole and a false record of its own.
Nothing checks first that a colleague has the true ones among the 64. If the other honest members have lost or discarded them too, only the liar has them.
