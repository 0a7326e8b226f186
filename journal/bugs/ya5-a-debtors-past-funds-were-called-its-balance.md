# YA5. A debtor's past funds were called its balance

**Found by** a tester's record of reads under faults, just after a power cut.

## How it showed

An account moved to another shard, was given credit there, and owed 3. A read at one height gave `funds: 4997`. When that shard stalled for over a second in the middle of the same read, it gave `balance: 4997`, which says that all of the money is the account's own.

## Cause

While an account's present home is silent, its former homes may say whether it had lent money. They were asked for any account that had ever moved, though they know only the time before the move.

## Fix

They are asked only if the account lived on another shard at the height of the read. Otherwise the read waits for the present home.

## Cost

None while shards answer. The Rust client's `past_figures` now takes the cut.

## Test

`a_former_home_does_not_say_whose_money_an_account_had_after_it_left`
