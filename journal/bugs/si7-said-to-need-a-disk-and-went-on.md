# SI7. A committee that was said to need a disk did not wait for one

## How it showed

**Found by** the simulator's harsh storms.

`kedge-lab sim --harsh --seeds 22510` failed at 54207d8. Two replacements in one shard had yet to be seated, and the outlook that `kedge status` goes by
said that the committee needed one of their disks. The simulator's operator stopped both, and demanded that the committee wait for them, also after a plain
`switched-off`. It did not wait.

## Cause

The outlook was wrong, and the committee kept its rules. In that run one roll call ended on a word, and that word was the last resort, seven seconds earlier.

The three that ran had then elected a leader. It could not commit until its second follower had fetched a checkpoint. That follower had a floor, but after
15 heartbeats below it a member calls the roll again ([rule 5](../../docs/internals/rejoining.md#the-rules)), and the new call waited for the two missing seats. The outlook took
that for the committee's wait. When the checkpoint came, the follower reached the floor that it had had all along.

No payment was at risk from the committee. But `kedge status` pointed to the last resort for a committee that was recovering by itself, and `kedge last-resort start`
would have agreed.

## Fix

A committee in which three active members follow one of them, in one term, is said to be recovering, and never to need a disk.

## Cost

None. If one of those three never catches up, its alarm says why. Stop it, and the outlook changes.

## Tests

`a_committee_whose_new_leader_waits_for_a_slow_follower_is_not_said_to_need_a_disk` is a scripted story, and takes the place of the expected failure that played the seed.

## Review

An independent review read the rules and the story, and did not replay the old seed. It agrees that the wait was not needed for safety. A silent member ignores Raft, so one that follows a leader
has a floor. That floor covers all that its boot could have forgotten, and a second roll call serves only to find a lower one if it cannot be reached.
