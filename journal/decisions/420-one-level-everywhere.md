# 420. One level in the simulator, and one check in admission

## The problem

3,900 of CI's 4,980 seeds, and most scenarios, ran at level 2, which no new ledger has. [380](380-sweeps-at-level-4.md) kept it so, in order that no old seed would play anew. Some twenty places in the shard, the host and the gateway asked the roster for its level, and each had a weaker path with a known bug.

## Where a new ledger's rules come from

A shard's books record the block in which it took up the strict rules. A genesis with a level has no such block.

| Option | Why, or why not |
|---|---|
| Let each shard switch before its first submission, as an upgraded ledger does. | The first payment would wait for evidence of the roster, and a lying leader could leave the switch out. |
| Mark the books of height 0. | Every maker of a starting state would need the level: `init`, restores, rebuilds and admitted shards. |
| Work the rules out from the genesis and the books together. | **Chosen.** Members and verifiers already pass both to the transition function, and no format changes. |

`Rules::of` is now the only place that decides. The transition function reads it once for each piece.

## No new submission runs by the lenient rules

Before, the switch was proposed just ahead of a submission, but nothing made the submission wait. A strike that was due took the switch's turn for a second, and so did a block with no room. `evades_controls` covered two of the rules for that gap.

| Option | Why, or why not |
|---|---|
| Switch as soon as the roster allows, and refuse until then. | An idle shard would seal a block for nothing, also one that was just admitted. |
| Propose drafts only once the switch is in the log. | The switch can be void, if a struck key signed its evidence. |
| Hold submissions until the switch is applied. | **Chosen.** Admission already holds submissions behind adoptions. It costs one round of the log, once for each shard. |

Below level 4 the leader refuses every submission, moves included, with `NeedsUpgrade`. The refusal asks for a retry, because a teller can hear of a switch before a shard's leader does.

The oracle's model lost the lenient rules, and no longer reads proofs to learn where a shard switched. So any request that ran by them would now fail a seed. One test in `proof` pins them for replay.

## What the move showed

1,600 new seeds of 1858dafc with `--strict` all passed, so no product bug was expected, and the scenarios showed none at first. Those that failed counted editions from 0, expected a result of the lenient rules, or [depended on their dice](421-dice-for-each-part.md).

One wrong guess: a member that could not read its starting accounts used the level to tell whether it might fetch them. With the level in the genesis, a first start with a wrong `accounts.bin` would have waited for colleagues instead of failing. It now goes by whether the node has run before.
