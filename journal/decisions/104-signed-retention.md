# 104. Only the operator's signature ends the keeping of history

## The problem

A line in one `node.toml` deleted blocks for good, and old copies of that file came back (RE18). Members also decided alone that blocks were gone: after ten seconds of silence (ST82), or when files were away for a moment (ST93, ST98). Callers then got `not_kept`, which tells them to stop asking.

## Decision

- `kedge retention` is an amendment. A member prunes only while the newest main block in its own log commits to the roster that has it, so a stale roster deletes nothing.
- A member counts missing first blocks as pruned only if three others have pruned them and the fourth lacks them too. One of three is honest, so that traces back to a signature.
- Any other missing block is unavailable and alarmed. `kedge accept-loss` makes the refusal final, but only while all five lack the block, so a mistyped range costs nothing.

## Options not taken

- **The signed retention alone prunes.** Members with no setting are documented to keep everything, and would have deleted it when the operator signed.
- **Each shard logs "pruned through H".** That needs an entry and a checkpoint field in both kinds of committee, and followers would still have to check the leader's number against the signature.

## A wrong guess

At first a shard kept the key window only once it had used a key itself. An independent test showed a payee's shard pruning the arrival of a keyed payment, whose retry then got `not_kept`. A shard cannot know that another has keys, so none prunes within the window now.

## The reproductions

Three of the scripts that showed these bugs can no longer set up. Two prune with no signature and within the key window, and one fails syncs of `fjall`'s files. With those lines changed, all three pass. The script for ST82 also had to cut its logs: otherwise a replay writes the blocks again into a `.partial` file, which it does not count as a copy. With cut logs it still fails on the first release.
