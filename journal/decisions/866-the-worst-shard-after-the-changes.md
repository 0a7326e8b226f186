# 866. The worst shard after the changes

## The question for many machines

**With a billion accounts, and leads and proofs that leave slow machines, what is the worst shard's credit p99 at 600,000 a second over minutes? Do the region's faults and the surge of [865](865-the-limits-at-full-size.md) now meet their goals?** One machine steals too little to move a lead, and holds neither the accounts nor the proofs.

A first short load has the old gap between writes on half of the tellers. It shows what that change gains alone, and which generators are slow. The scripts are those of 865.
