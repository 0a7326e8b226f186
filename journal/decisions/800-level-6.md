# 800. What came after 4a168be5 takes level 6

4a168be5 was released with level 5. Entries that travel, debts and much of the work on speed were written while that level was open, and [had joined it](../bugs/lv1-level-5-grew-after-its-release.md). Now this build does at level 5 what 4a168be5 does, and `kedge upgrade` turns the rest on.

## What waits for level 6

| What | At level 5 |
|---|---|
| The steps `RemoteDebits`, `Min`, `Max` and `Convert`, forced payments, and entries that travel | A teller answers 400, and a leader refuses the batch. |
| Debts, the right `credit`, loans in a genesis, and so the longer headers | Floats fund overdrafts. |
| Exchanges as entries, with their records, receipts, index rows and lines in a backup | They go through tills. |
| A signature of a long batch's hash | The whole batch is signed. |
| Annexes of archived blocks | A lookup reads the whole block. |
| Preloads of proofs and verifiers | The bytes go with the message. |
| Probes, lists of sub-accounts, lazy questions and submissions, and timings on links | The ordinary questions are asked, and a teller paces itself by its own gap. |
| Passes | The token is sent. |

## Three things that could not go by the level alone

A block is executed and its signatures are checked with no roster at hand: by a prover, a verifier, a rebuild, and a checker of evidence. So one encoding must have one meaning for ever.

| Problem | Options | Chosen |
|---|---|---|
| A long batch of 4a168be5 has a signature of its bytes, and the same bytes had come to need one of their hash. | Try both signatures, which doubles the cost of a refusal. Pass the level to every checker. Mark the batch. | **Bit 31 of the count of requests** marks it. No batch has that many, and the signature covers the bit. |
| Steps in several buckets leave a key unused in 4a168be5, and had come to travel. | Put the level into the shard's state. Mark the request. | **The remark `Assumption::Travel`**, which exchanges imply by theirs. An unmarked request runs and weighs as it did. |
| A token of version 2 had come to mean that nodes take passes, but 4a168be5 issues that version. | Ask the node, which would let any node pose as an old one ([730](730-passes.md)). A new version. | **Version 3**, issued only after the switch. A ledger whose genesis is at level 6 needs none. |

## The order

Nodes go first, then every other program, and then `kedge upgrade`. At level 5 either build's tellers and commands work with either build's nodes, so the first two steps can be undone.

After the switch, members put a timing before their replies, which an old teller takes for a broken link. That is kept on purpose. An old teller cannot read an entry that has travelled, so it is better that it answers 503 to everything than that it half works.

Only the roll from 4a168be5 is kept free of a stop. A ledger at level 4 is stopped and started, and `test_roll.py` has moved to the new release.

## What was run

The real 4a168be5 made [a frozen ledger](../../testing/frozen/README.md). `test_roll.py` rolled that ledger's 15 nodes and its teller forward, back and forward again, and switched it through crashes. The new build was a debug build, and all ran on four cores of a busy machine.

| Rounds so far, after | Entries | Sales with two refunds | Pairs of exchanges | Changed holds | Changes of a limit and back | Batches of 200 | Calls that replayed |
|---|--:|--:|--:|--:|--:|--:|--:|
| Forward | 86 | 48 | 41 | 34 | 33 | 19 | 465 |
| Back | 237 | 130 | 110 | 93 | 91 | 55 | 1,095 |
| Forward again | 426 | 233 | 197 | 168 | 162 | 102 | 2,265 |
| The switch | 442 | 242 | 206 | 175 | 169 | 107 | 3,342 |

It took 153 s. Every call succeeded, every resend got its first ids from whichever build then ran, every balance ended as it began, and the audit passed.

`testing.review.keyed.rolling` did the same with `kedge roll`, two tellers and 200 payments a second, and then replaced two machines and the tokens. All 40,151 payments were credited once. **Its waits show nothing:** at a load average of 155, the p99 was 6.8 s before the roll began and 8.5 s at worst. So B64's limit of 1.5 s was not met, and needs release builds on a quiet machine.

| Each was run once, by hand | Result |
|---|---|
| Each build's teller, relay, healer and 19 commands, with the other's nodes | All worked, and gave the recorded answers. |
| Each build's Python client, with the other's nodes and teller | A payment by nonce and a read worked. |
| 4a168be5 restoring a backup that this build made at level 5 | It restored and served. |
| 4a168be5's programs after the switch | The teller answered 503 and paid nothing. The relay, `audit` and `events` said that they were too old. `status` and `pay` still worked. |
| `test_level_5.py` on 594fa110 | Both tests failed. It took `remote_debits` at level 5, and could not rebuild a shard from the release's store. |

The TypeScript client was not run with an old teller.
