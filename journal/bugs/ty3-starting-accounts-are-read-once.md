# TY3, TX1. Two stops that fixes brought in

## How it showed

**Found by** independent tests of the fixes of K40 and R1.

TY3: `accounts.bin` was out of reach for 3 s at all five members as they started. The shard stayed down, though the file was back. 249b0461 exits, and so recovers. `kedge node --check` also passed a damaged file, and no alarm named it.

TX1: beside nodes of 249b0461, a new teller answered 503 for a payment to a name whose shard was down.

## Cause

A member without its starting accounts asked only its colleagues for them, and the check took that for a start. A teller remembers a name only once members say that its opening is final, and old members cannot.

## Fix

TY3: the member tries its own file again every second, or less often if the file is large. The check compares the file with the genesis. A member that has started with a colleague's copy has an alarm that names the file.

TX1 is not fixed by this. Upgrade nodes before tellers.

## Cost

The check builds the starting state once more, and so does the start of a member that has a colleague's copy. The check also fails for a file that the member's checkpoints no longer need.

## Tests

`a_shard_starts_by_itself_once_the_file_that_all_its_members_lacked_is_back`, `a_damaged_file_fails_the_check_and_has_an_alarm_until_it_is_put_back`
