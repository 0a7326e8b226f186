# 266. A review of tills, rebuilds and changed tests

Its reader wrote none of the code. It covers what changed after b3b0b9a7.

## A lower limit was given back twice

A lower limit puts what it frees into the till, and the call gives that back with its own payment in. A resend within 90 s saw that this payment had gone back, took the next number, and gave the freed amount back again under a new key.
That came out of whatever else was in the till: on real processes, another request's 900 became 500. The lender got only its own money, but the other request could be declined or told `cannot_fund`.
Now only the first payment back may exceed what was brought in. No check saw it, because every till still ended empty.

## One check had become weaker

The market's storms let a teller give leftovers back before they required empty tills. With a planted bug in which a resend gives nothing back, all twelve seeds passed.
Those twelve now run as they did before, with clocks that stand still and no such help, and seed 2 catches that bug. Forty further seeds pass in that way. The sweeps keep their clocks, and so cover late resends.

The keyed check's D115 waits for leftovers too, and stays so. A call that is cut short may leave money by design, so a check with no wait would fail by chance. `test_an_exchange_debits_both_sides_or_neither` still requires the dealer's money at once.

The other changed tests are as strict as they were. The key window's test has the same slack of blocks after ten restarts as after five, since a restart seals none. `prune-within-the-window` is still caught.

## What held on real processes

Each ran once or twice on 71e6aae3, at a load of 300 to 800.

| Trial | Result |
|---|---|
| 847 exchanges and 548 changes of limit on eight customers, cut short and resent at any age. Of four tellers, one was paused for three minutes, and two had clocks two hours off and were paused for up to 35 s. | None was declined or paid twice. The dealer and the float were right 91 s after the last resend. |
| Twelve refunds at once of a `partly_returned` exchange, through two tellers, for either leg | They added up to the paid leg at most. A refund to the till reached the dealer. |
| 9,810 reads of credited and returned payments and 52,954 pages of a statement, while leaders were paused, killed and emptied | All were right, also after three checkpoints were installed. |
| Replacements, a stand-in after one, new certificates, and two rebuilds | No good machine was retired. A restore was not tried. |

## A lost transfer's id stays open

After a rebuild lost `4-1`, a payment of 5, a refund of `4-1` paid back the 777 that the payer sent next.

| Option | Why not |
|---|---|
| Mark every id, as after a restore | Final transfers from before the rebuild would change their ids, and a resend would show a second id for one key. |
| Mark only later ids | Tellers, events, statements and commands would all need the height of each shard's every rebuild. No reply carries that. |
| Mark an id until it is final | One key would show two ids with no rebuild at all. |
| Burn the lost nonces | Nobody knows how many there were, and owners' signed orders need them. |
| Have a refund name the original's key | It changes the call, and as an option it would leave the default wrong. |
