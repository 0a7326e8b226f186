# 061. One policy for who leads and who proves

## The problem

Ten rules in three crates moved the lead: for speed, placement, stopping, disk, other committees, colleagues, replay, signatures, a halt, and elections. Each saw some of the facts, so one undid another.
Nine open bugs lay where they met (LI70, LI71, LI86, PR48, PR54 to PR58), and two fixes had been taken out because they made a third bug worse.

## What was chosen

Each member sends a `Report` with its probes. `leadership/policy.rs` turns each report into a standing, compared field by field, and the lead only moves up that order. `leadership/handover.rs` is the only caller of `hand_over_to`, and holds the only timers.

| Field | Held for |
|---|--:|
| not stopping, halted, or far behind in a replay | 0 |
| three among it and its links store entries | 1.3 s |
| hears a main member that has a leader | 2.05 s |
| could adopt a bucket; could take orders; has room itself | 1.3 s |
| fewest committees unheard | 2.05 s |
| not drained | 0 |
| not slow | 0, since the fact takes 1.4 s to establish |
| named by the operator | 0 |
| priority | 5 s, and 0.25 s more for each shard before it |
| fewest nodes unheard, if the leader misses another leader | 15 s |

A unit test plays all 1,385,980 sets of up to five faults. The lead always rests within three moves, where most is served. It has no timers, stale reports or one-way links; the simulator's scenarios have those.

The same reports say who is spared from proving. Provers also report how long their task will take, from how much of it they have burnt. One rule then replaces a slow one: a free member overtakes a task if it would finish first.

## Where the first design was wrong

| First design | What showed it | Now |
|---|---|---|
| A name outranks speed | `neither_a_priority_nor_the_operator_gives_the_lead_to_an_unfit_member` | A drain outranks speed, and a name does not |
| Only "could take orders" counts, not a member's own room | Two tests of the reserve | Own room counts, above other committees. So a leader that alone has room keeps the lead though it misses a whole shard |
| Every recovery is reported 5 s late | Tests allow 5 s from a mended link to a moved lead | Only a member that a fault has cost the lead is slow to report, and only its priority and room |
| Count committees, and never nodes | A lost link between two leaders then stays in use for ever | Nodes count, but after the priority, so a cut between regions sends no lead to the third |
| Count unheard *leaders* for that | With one link lost at each member, the leads chased each other's | Nodes, and only while the leader misses a leader |
| A fast follower may take over from a slow leader | With a fifth of a region's packets lost, each lead went first to its equally lossy neighbour | The heir must be far cheaper than that leader |
| Reported speed replaces what the leader has learned | Three tests of provers that lie | Only bad news is believed. Learned speed, auditions and the timeout for a stranded proof stay |
| Overtake whenever another would finish first | Two starved provers were overtaken one by one, so the leader never saw a shortage, and never refused payments | Only if the slow one is the exception: all other provers of the block, or two for a whole proof, have shown their speed since |

Two latent faults showed when the timing of transfers changed, both with a leader that hands out absurd tasks. A member kept any number of a former leader's tasks that waited for endorsements, and now keeps one a block.
A gatherer took the longest segment at each step, though it led nowhere, and now backtracks.

## LI24 and LI60

Forecasts alone fixed LI24. They took LI60's longest credit from 4.6 s to 1.77 s, against a bound of about 1.6 s. A throttled process still looked fast to itself, since its probes return while it runs.
So late timers now count in a member's cost. That fixed LI60, and a leader that runs a sixth of the time hands over within 4 s. Both are results in the simulator.

## What it costs

Each member of a shard pings one main member four times a second, and one further verifier if there are any. At 64 shards that is 256 pings a second for each main member (computed). A probe grew from 17 bytes to about 55.

The code is no shorter: the lines of the old rules went into measuring facts. What shrank is the number of places that decide.

## Tests that changed

Two tests demanded the very behaviour that a bug's expected failure forbade.

- `a_leader_that_holds_up_a_bucket_keeps_the_lead_if_no_follower_would` forbade the move that LI70 needs. It now demands no move when all are cut off, and otherwise exactly one, and the bucket's arrival.
- `drained_members_are_given_no_proof_while_the_verifiers_cannot_be_reached` cut off only the leader, which is PR48. It now cuts off all five.

The committee no longer retries a halted leader's transfer, so that test became two, of the policy and of the handover. Provers that lie now also withhold their forecasts, or those would have given them away.
