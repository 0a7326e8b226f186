# ED10 and ED11. A second `kedge admit` did not finish what the first had begun

## How it showed

**Found by** an independent review of [TO5](to5-co28-an-admitted-and-empty-shard.md).

Power was cut at random moments of `kedge admit`, and the command was run again as the nodes were starting. In eight tries of ten it failed
with "the main shard did not answer", and nothing became final until it was run a third time (ED10).

If the command was killed just after a shard had taken its word, a second `admit` or `dev-grow` never noted that the shard had started (ED11).
`kedge dev` goes by that note, and would have given the word again to five empty disks. This half was found by reading.

## Cause

The command stopped looking for empty shards if no main member answered at its first glance. It then waited for the main shard, which waited
for the empty shard. And it looked only at shards that were empty, or had never had the word.

## Fix

It looks until the main shard has a leader, or until `--timeout`. It notes every added shard that it finds working.

## Cost

None. With the main shard down, the command fails after its timeout, as it did before.

## Review

A second independent review read the fix, and ran no new case. Its one doubt is of a folder that still lists one shard as unstarted, while a copy has admitted another
and left it empty. If `admit` looks before that other's nodes are up, it should time out, and then succeed when it is run again.

## Tests

- `admit_starts_that_shard_though_it_is_run_before_the_nodes_are_back`
- `a_shard_that_took_the_word_of_an_interrupted_admission_is_noted_as_started`
