# TT2, TY1. A machine that heard nobody took its excuse back

## How it showed

**Found by** an independent test of the core.

A member was left out of `kedge upgrade`, and came back with the old build. After a power cut, the main shard's roll call waited for it, and every payment was refused.

## Cause

A leader readmitted any seat that spoke, and excused only a silent one. An old build can speak, but cannot read the answers.

## Fix

Only a message that is addressed to this boot shows that a seat is present. One that hears nobody is excused like a silent one.

An independent test of this fix found that a machine which goes deaf while it runs still knows that boot, and kept its seat by asking for pre-votes (TY1). Those no longer count. Nor do roll calls and requests for a barrier, by which one that went deaf in the middle of its rejoining kept its seat. A leader answers each such request with a challenge, and the reply to that counts.

## Cost

Two more small messages a heartbeat while a member waits for its barrier. Its readmission begins a round trip later.

## Tests

`a_machine_that_speaks_and_hears_nobody_holds_up_no_roll_call`, `a_machine_that_goes_deaf_while_it_rejoins_holds_up_no_roll_call` and `a_machine_that_hears_keeps_its_seat_however_long_it_waits_for_its_barrier`
