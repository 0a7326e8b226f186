# 060. Splitting the replica

## The problem

`host/replica/mod.rs` had 660 lines, 23 fields and 27 submodules, and was the most edited source file. Work on leadership, on checkpoints and on history all had to pass through it.

## What was done

`leadership/`, `checkpoint/` and `archive/` each became one struct, and `Replica` only routes to them, in the order that it had. The wire messages were split by who handles them. Those are commits 370badda and cf5f77f2.

## How we know that nothing changed

A seed's digest covers every message's bytes and time, and every answer. All 200 were the same at 111171e2 and at cf5f77f2, and no two seeds shared one:

    kedge-lab sim --seeds 0..200 --json

That says nothing of code that the simulator does not run, and the split touched none.
