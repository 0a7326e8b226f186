# TT2, TY1. A machine that heard nobody took its excuse back

## How it showed

**Found by** an independent test of the core.

A member was left out of `kedge upgrade`, and came back with the old build. After a power cut, the main shard's roll call waited for it, and every payment was refused.

## Cause

A leader readmitted any seat that spoke, and excused only a silent one. An old build can speak, but cannot read the answers.

## Fix

Only a message that is addressed to this boot shows that a seat is present. One that hears nobody is excused like a silent one.

An independent test of this fix found that a machine which goes deaf while it runs still knows that boot, and kept its seat by asking for pre-votes (TY1). Those no longer count. One that goes deaf in the middle of its rejoining still does, through its roll calls.

## Tests

`a_machine_that_speaks_and_hears_nobody_holds_up_no_roll_call`
