# 301. A review of ids, events, keys, files and changed tests

Its reader wrote none of the code. It covers what changed from 17a45b4b to 6f1112c0. Every run was on real processes, with development builds from before that commit, at a load of 130 to 280 on 32 cores. So none says anything about speed.

## What broke

| Found | How it ended |
|---|---|
| **A lost id can still repay another payment.** `4-1`, of 5, was lost in a rebuild. Account 4 then moved to a shard that was never rebuilt, and paid 777 to somebody else. That got the id `4-1`, and a refund by the lost id took the 777 back. | **Open.** The suffix goes by the shard, and would have to go by the bucket ([280](280-ids-after-a-rebuild.md)). The docs say to resend before any move, which is no fix: a move that waited through the rebuild comes first. That last case was reasoned, and not run. |
| With one member that keeps old blocks, events failed for ever with an error that asks for a retry. 17a45b4b gave them. | They are now `not_kept`. That is a price of [two members' word](281-events-on-two-members-word.md). |
| That first fix also said "start from a later time" when one of two keepers was down. A reader who obeyed would have skipped events. | Fixed, and run again. |
| Right payout files were refused: with a counter from 1 to 300 before the amount, or one tax of 0. | Fixed, and run again. |
| Imports refused long numbers in sequence, and sub-accounts that end in 00 and 01. An empty name was called rounded. | Fixed. The first two were run again. |

## What held

| Change | What was tried |
|---|---|
| Stored folders and ids | A ledger of 17a45b4b, with a rebuild by that build, was opened by 49e65a03. Three transfers, a hold, three replays, a statement and 4,108 events were the same. |
| Rolling | From 17a45b4b to 49e65a03, back and forward again: 6,847 of 6,847 payments were credited once. The limit of 1.5 s was missed, with a p99 of 9 s before any restart and 19 s at worst. |
| Ids after a rebuild | A teller that ran through a rebuild gave the same ids in statements and events as the payments had got. Reads by id worked with the main shard down. |
| Events from two members | They came with one member of each shard killed and another paused. |
| Keys from the object store | 17a45b4b evicted 60 used keys. With the store away, a resend was refused. With it back, and 12 kills, 54 resends gave their first ids and 9 were unavailable. None was paid twice. Back on 17a45b4b, the resends did not finish before the run's time was up. That fits the bug of that build, and was not looked into. |
| Files | 107 variants of a payout file and a customers' file, before the fixes above. None was misread, and only the empty name was refused for a wrong cause. |
| A paused payee's shard | `pay --wait acknowledged` took 5.6 s, and exited 0 with the payment in flight. |

These were only read: the bound on putting off a campaign, members that lag campaigning last, the client's line for status checks, and the teller's huge pages. The first two change only who asks for votes when. The lane on which heartbeats pass entries [was not kept](289-why-bad-links-move-leads.md).

## Changed tests

None was removed.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The oracle's P1 | Yes. It held a record against any entry that could have caused it. | Stricter, but for two pieces of the same microsecond, where any possible cause now counts. |
| `a_member_gives_no_outcome_from_a_false_entry_that_is_well_formed` | No. The new oracle meets the same false answer first. | Yes. Only the expected text changed. |
| The impostor's tap | Yes. Its own handshakes held true heartbeats back for seconds. | Where it matters. A forgery still goes first on a link that stands. One that waits for a redial comes late, or not at all. |
| The forger | Yes. A sound signature for a used nonce is told what took it. | Yes. Forgeries pay 2 and true orders 1, so one that took its nonce still fails. |
| Instructions in `rpc.py` | Yes. Another instruction can use the challenge up. | Yes. A refusal with the same challenge still fails. |
| `leader_lost_meanwhile` | Yes. It needs a paused seat to be active, and one that is silent for 8 s, or dead for 3, is rightly excused. | Yes. No judgement changed, and the longer waits end with the power cut. |
| `a_split_number_that_fills_a_missing_column_is_refused_if_other_lines_show_it`, which is new | No. | **No.** One case was changed when blank columns came to pass. Such a row is paid, as by 17a45b4b, and the docs say so. |
| `events_are_kept_for_as_long_as_two_members_keep_their_blocks`, which is new | Yes. A stall of one second could fail it. | Nearly. It now needs one read that waits, and the first fix gives none unless it is starved too. |
| `rehearse.py` | Yes. `kedge dev` adds a teller, after which the first release's `audit` fails, as the docs say. | **Not quite.** The sums are still checked, but by the build under test. `keyed/upgrade.py` still has the old build audit a migrated ledger. |
| `liars.py`, `rolling.py`, `rebuilding.rs`, `key_archive_tests.rs`, a planted patch | No. | Yes. Helpers, arguments and context changed, and no limit. |
