# The simulator counts a seat that has yet to join as damaged

Seed 1818 failed on 9c424964: an added shard waited for an operator, "because three are empty".

Three members had been bootstrapped, and the other two had not yet joined. 22 ms later the nemesis gave one of the three an old disk, which was empty. So three disks were empty after an election, and the committee rightly stopped. The nemesis is meant to damage two seats at most, and had counted the two empty ones as sound.

`may_damage` now counts them. The product is unchanged: members cannot tell a disk that was never written from one that was wiped.
