# 410. No ledger runs below level 4

## The problem

Twenty-nine known bugs existed only below level 4, and about 55 branches kept those levels running. Two of the bugs were in the upgrade itself. A node that happened to restart with the new build migrated its folder unasked (U39), and any peer could raise a node to level 3 with no signature (U33). A new ledger also began at level 2, and stayed there if `kedge bootstrap` was killed at the wrong moment (NW1).

## Options

| Option | Result |
|---|---|
| Go on rolling from levels 2 and 3 | Every branch stays, and so does every bug until the operator switches. |
| Upgrade only by backup and restore | The ledger loses its identity, and so its cursors and evidence. |
| Migrate at the start, as before, but only when no old peer answers | That was `links/elders.rs`. After a power cut no old peer answers, so all nodes migrated unasked. |
| **Stop, run `kedge migrate`, start, and switch** | Chosen. Payments pause for two restarts and one amendment. |

Only the last was built. The others were rejected from reading the code and the known bugs.

## What was decided

- **A migration is one write.** After a trial start, it gives the folder the version of level 4. Everything else, such as building the new index, already ran at every start. So nothing can be half migrated.
- **The mark is level 4, and not 5.** A node at level 5 must be able to show the operator's switch to a peer with an empty disk, and a migrated ledger has none yet. Level 4 needs no proof, since it is the floor.
- **The roster goes from level 2 or 3 straight to 5.** Each shard takes up the strict rules at any level from 4 on, so a step at 4 would add only one more state to be interrupted in.
- **`kedge upgrade` waits for the object store only before the switch.** The second wait covered blocks that became final with no copy while the switch was made. Nodes now deposit from their first start, and take no payment before the switch, so there are no such blocks.
- **`kedge dev` tries every folder before it marks any.** One folder that fails leaves the whole ledger to the old build.
- **Old programs are refused only the replies that they would decode:** rosters and snapshots. Refusing every call would have stopped running tellers at the switch, and any caller that was generated from the schema with the same gRPC library.
- **`Links::send` drops a message that is above its node's level.** The host is raised before it can learn of a level, so only a bug reaches that check. It turns such a bug into a lost message and a line in the log, where an old peer would have closed the link.

## What was checked

`testing/frozen/1858dafc` was written by the real program before any format changed. All six frozen ledgers open whole under `kedge dev`, and the five from below level 4 also by `kedge migrate`.

`python -m testing.review.keyed.rolling OLD NEW --old-tellers --rate 200` rolled a ledger of the real 1858dafc forward, back and forward, switched it through crashes, and then replaced its tellers. It was run early, and again once the formats of level 5 were in. All 25,874 and 33,587 payments were credited once. That was a debug build on four busy cores, where credit p99 was about 6 s before any node had been restarted, so it says nothing of the limit of 1.5 s.

## Wrong guesses

- The roster was at first refused to every caller of the Rust gRPC library that named no level. That took it from callers generated from the schema too. Programs of 249b0461 and earlier cannot be told from those, so only their snapshots are refused.
- A rebuilt shard's folders were marked with the lowest level, whatever the roster in them said. That was harmless while nothing checked a message's level. With the check, such a member could not have sent its own roster, so a rebuild now marks them with the roster's level.
- `kedge status` showed a migrated ledger as healthy and "at level 4" while it refused every payment, since it printed the nodes' level and not the roster's. It now exits 1, and names `kedge upgrade`.
- A forgotten node was expected to be only cut off. With the real program it also kept its shard leaderless, since members that have all restarted together wait to hear from the fifth.
- The frozen exchange at first passed with its old fill. A teller uses a fill again only for about half an hour, so the test now counts the dealer and the till together. Run by hand, the till gave the money back after 139 s.
- The teller checks a split's payees before it signs, so the frozen ledger's partly returned split needed a payee that is closed while its leg is on the way.
