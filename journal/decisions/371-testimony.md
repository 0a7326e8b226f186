# 371. A shard with no leader testifies

## The problem

After a loss of all power, [one dead machine stopped every shard](../bugs/u34-one-dead-machine-stops-every-shard.md). Of 325 machines, 320 are in shards, so the likely case is a shard with four running members.

## Options

Only the last was built. The others were reasoned about.

| Option | |
|---|---|
| The main shard stops waiting after a while | Five old main disks beside a silent shard would sign a height again. |
| Shards serve on the main shard's provisional answer | A shard that went back together with the main shard would deny a final payment, which `a_shard_that_goes_back_together_with_the_main_shard_denies_no_final_payment` forbids. Nothing would become final either. |
| Four members elect without the fifth | A payment that is on the dead machine and two old disks is lost, within the assumed faults. That is also why a dead main machine still stops all. |
| **Four members each show the newest main block on their disk** | A main block proves itself, so it need not have committed. The shard itself stays down, and loses nothing. |

Three witnesses would do if no disk of the shard were old. Four allow for one old disk, and miss only what `kedge switched-off` would miss. It matters only once three main disks are old, which is past the assumed faults.

The main member waits five more seconds after the fourth witness. So in an ordinary start, the fifth disk and the committee's own answer still count.

## A shard that never started

Five empty disks may stand in for volumes that are not mounted, so they answer for no shard that has had a block, nor for one of the genesis. An added shard gets its first account by a move. The source has logged that move's anchor, and shows it to a main shard whose disks are older. What is left is main disks from between that anchor and the new shard's first, with five missing volumes there and no later block anywhere else.
