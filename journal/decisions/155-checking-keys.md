# Checking keys, and the bugs that the checks catch

## The problem

The simulator ran real tellers, and counted each key's debits. But a feed shows only a request's key, digest and outcome. So nothing tested
a deadline, the reason for a decline, `is_final`, or the earlier home that a lookup names. A leg passed if any batch had ever held one like it.
The tamper run had no block with requests.

## What was chosen

- `oracle/wishes.rs` keeps every batch that was signed and not refused, by its lane's nonce. It finds the request behind each `Requested`, and
  works its outcome out again. Reading the request back from a member would have been shorter, and would have trusted the member.
- Each answer to a caller is kept with the anchored heights of that moment. `is_final`, and any receipt's arrival, need the block to be among them.
- A key that a member calls used must be on three disks by then.
- Three in four misuses of a key now differ from the first request in one field: the amounts, the deadline or the metadata. Before, all differed in
  the metadata, so a digest of that alone would have passed.
- The forger has its own executor of requests, and 41 new attacks. 22 change one signed thing in a lawful batch, so that only the signature can
  reject them.

## The planted bugs

All 16 were compiled into one build behind a temporary switch, from the same edits as the patches. `run.sh` itself was not run on them. Every seed had
the tellers' storm, as in `tellers_pay_each_key_once_in_a_dozen_storms`, which runs seeds 0 to 11. Those pass with no bug.

| Patch | First seed | The verdict |
|---|--:|---|
| `hole-in-a-lookup` | 19 | a used key is called unused |
| `lookup-misses-a-block` | 0 | a key is used twice |
| `lookup-misses-the-open-block` | 0 | P7: a stale read by key |
| `earlier-home-not-asked` | 2 | a key is used twice |
| `earlier-home-guessed` | 2 | a key is used twice |
| `epoch-unchecked` | none of 12 | see below |
| `keys-without-scope` | 0 | P1: a key that is called used is on no disk |
| `taken-lane-as-success` | 0 | P1: the same |
| `screening-left-out` | 0 | a key is used twice |
| `screening-forgets-closed-blocks` | 1 | a key is used twice |
| `screening-by-sealed-blocks` | 0 | P3: a member diverges |
| `recent-keys-lost-in-a-checkpoint` | 7 | P3: a checkpoint is not the anchored one |
| `tickets-before-the-last-step` | 0 | the ledger never falls quiet |
| `deadline-ignored` | 0 | done, and should be expired |
| `final-a-block-early` | 0 | P2: not yet anchored |
| `digest-without-the-deadline` | 0 | the outcome of other content is given |

The dozen storms missed two, so each has a scenario in `scenarios/keys.rs`, which fails with its bug. A hole needs a lookup at a member that is
still refilling its archive. An old epoch needs a bucket to leave and come back within eight blocks.

No check found a fault in Kedge itself.

## A wrong guess

The first misuse "with other legs" had both requests' legs, up to six. Seed 12 then failed with `TooLarge`: the smallest blocks hold eight operations,
and the callers are meant to send only what fits. It now changes the amounts.

## Not checked

Members that lie in a lookup, the end of the window, second keys in the simulator, and tellers in harsh or regional runs. Steps other than `Pay` are
in neither tool, since no node admits them. Of the design's traps, these have no patch: a key that is looked up after another check, an order
that is told "paid" when a request took its nonce, a window or retention that is too short, and a void request that is sent for ever.
