# 028. A second reading

An independent review read the tree at c797282 as somebody who is about to take it over, against the
[habits](../../CONTRIBUTING.md#code). Growing, HTTP, backups, revocation, `pay --file` and the Python client had
had the least reading, so those were read for correctness too. Scripts looked for repeated lines, unused public
items, long functions, and names, paths, links and commits in the docs that do not exist.

Another then read all that the first had not, at 8978022: `merkle`, `proof`, `committee`, `shard`, `anchor`,
`store`, `host` and `node`, without their tests. In `lab` it read the simulator's plan, phases, audit and oracle,
and the fault runner with its checker. It also read what changed in those crates up to 5da2c21, which
includes [retention](030-retention.md) and copying large buckets. It found no wrong answer. A [third](#the-third-reading) read
all of `lab` and `review`, and followed a payment through the crates once more.

## One wrong answer

**`kedge pay --file` could pay a line twice.** It learns what has been paid from the payer's statement, and took
every order there for the payer's own. But a payment within one shard is one record in two statements, so money
that came *in* showed the other payer's nonce. That hid the account's own order with the same nonce, and its line
was paid again. A higher nonce would have stopped the run instead.

Funding the payout account from its own shard was enough. Four tests missed it, with kills, edited files and
three runs at once, because their payer had its money from the genesis and was never paid. The rule in the
module's comment was right, and the code lacked one word of it: *whose* orders.
`payments_into_the_account_are_not_taken_for_its_own` showed a payee paid twice before ca3bbe8.

## One that could cost time

**Any entry counted as a round of the log.** A round waits until the one before is committed, and for 2 ms. But
parcels and full pieces are proposed between rounds, and each started that wait again. So a steady stream of
parcels could keep orders waiting until the seal, and credits for as long as it lasted. Now only what is written
when a round is due begins one. This was found by reading, and is shown by a unit test. Nobody timed it.

## Docs that could have cost money

- The runbook had an operator save each old shard's feed before a restore with `kedge follow`. Without
  `--from`, that begins after the last anchored block, and so saved none of what was about to be lost.
- The API said that any reason but `UNKNOWN` means no effect. A revocation ends `PayStream` with
  `token_revoked` while its payments go on. The guide and the schema now call those unknown.
- The Rust `Wallet` said that two wallets on one account get a conflict. With the very same transfer, both
  report the one payment.

## Mended

| Found | Done |
|---|---|
| There was no glossary. | [There is.](../../docs/concepts/glossary.md) |
| Two of the eleven [planted bugs](016-planted-bugs.md) no longer applied. | They do, and seeds 54 and 0 of the simulator caught them at 953cba3. |
| Five types each had the same two conversions for serde. | `serde_with` derives them. `serde_plain` is smaller, but drops the parser's message and quotes the text, which may be a token. |
| A lone signature was checked in four places. | `PublicKey::signed` |
| The rule for a host's name, a committee's keys, a client's rest between questions and the gateway tests' certificates were each written twice. | Each is written once. |
| In the gateway, `Cut` and `Place` each meant two things. | Its own are `Breakoff` and `Lease`. |
| Nothing but tests called `Archive::forget_from`. | It is built only for them. |
| One of the five counts of refusals did not start at zero for Prometheus. | It does. |
| `Recorded` was put together three times. | `Recorded::at` |
| The identity file and the notes each had their own way to replace a file. | `disk::replace` |
| The simulator's table of lies had 76 lines. | Two of them are functions of their own, and it is under 70. |
| Nothing in CI applied the planted bugs. | `cargo xtask ci planted` checks that each applies, though not that it builds or is caught. |
| The list of a leader's parts lacked four. | It has them. |
| The architecture named a file that had moved, sent readers of the seal to a file that members do not seal with, and said that `store` does no I/O. | Corrected. |

The docs' other paths, links, flags and names of tests were all there. No file has 500 lines, and a search found
no comment that tells the story of a change.

## Left

- **Some words have two meanings:** hand-over, round, stranded, `Lookout` and `Standing`. The [glossary](../../docs/concepts/glossary.md)
  lists them. `MainBlock::registry` is the root of the whole roster.
- **Cursors are parsed three times,** and most strictly over HTTP.
- **`host/replica/writer.rs` holds two ideas:** it also judges whether its disk is slow.
- **`kedge token --id` issues a token for an id that is revoked,** because it asks no node. The token opens nothing.
- **Only tests and a benchmark scan an index backwards,** or call `first_at_or_after` and `last_at_or_before`.

## The third reading

It was of a249855, and found no wrong answer. `lab` was changed only in form, but for the first row: 200 seeds gave the same
report before and after, and eight the same trace, byte for byte.

| Found | Done |
|---|---|
| In the simulator, a later cut of a link replaced an earlier one, even if it ended sooner. | The longer holds. So a seed with two such cuts now runs differently. |
| Nobody could check evidence without our code. | [Its bytes are documented,](../../docs/integrating/evidence.md) with examples that a test holds the ledger to. A checker in Python that used the page's code passed both, and none of 17,240 flipped bits. |
| Commands panicked if nobody read their output. `kedge dev-grow` then stopped half way. | A remark that cannot be written is dropped, and a result that cannot is an error. Clippy forbids `println!` there. |
| A node's panic hook ended it before a panic of `fjall` could be taken for damage. | See below. |
| `load` read CSV by hand. | The `csv` crate reads it, so fields may be quoted. It is no shorter, because that crate neither bounds a line nor numbers the ones after a blank. |
| Three of the simulator's files held two ideas or more. Its errands and bad orders went by position and number. | They are split, and named. |
| The history checker had a `Witness` and a `Verdict` that were not the glossary's. | They are `Source` and `Judgement`. |
| Quantiles, the load average, finding `kedge` and waiting for health were each written twice or more in `lab`. | Each is written once. |
| Some figures had no commit. | They have. |

**The index.** The second review had written a fix and taken it out, since 6,120 flipped bits caused no panic, and a renamed folder
caused two, the second in a destructor, which nothing can catch. We had thought that catching was the only remedy. But the hook runs at
the *first* panic. It now leaves a mark in the index's folder, and lets the panic go on if it is about to be caught. So a node
survives one that can be caught, and ends only once for any other, where it used to end at every start. A test on real nodes
shows each. A panic on `fjall`'s own thread also ends the node once: we could not cause one, and test only the mark.

Left as they are:

- **Other simulated faults can still cut each other short.** A later pause replaces an earlier one, and the end of one spell of
  bad weather, slow disks or lying ends any that overlap it.
- **A committee has three names:** an enum in `client`, another in the simulator, and `Option<ShardId>` in the scenarios.
- **The recorder and the storm's rude clients each open their own gRPC channel** with much the same lines.
- **`review` shares nothing with `lab`,** though both replay feeds, and nor do the simulator's oracle and the history checker. That is on purpose.
