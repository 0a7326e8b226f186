# CL23. One main member could pass an old height off as the newest

## How it showed

**Found by** an independent review of 38db579.

An account had paid away 999,999, and that was final. One main member gave the cut of height 0 as the newest. `evidence balance`, `backup`, `audit` and `balance --anchored`
all succeeded there. An old roster passed in the same way.

## Cause

Signatures show that a cut or a roster was once true, and not that it is the newest. The first answer won.

## Fix

For the newest cut and the newest roster, the client hears two main members and takes the later answer. A main shard that can answer at all has three.

## Cost

One more round trip for those reads, also in each front door. Successive reads go round the members, so while one is silent some of them wait 0.3 s for it.
The gateway's test rig has two main members where it had one.

## Tests

- `an_old_height_is_not_taken_for_the_newest`
- `an_old_roster_is_not_taken_for_the_newest`

## Review

An independent review found that one main member could still end the read by refusing it, which is [CL27](cl27-one-member-denies.md).
It read the change to the gateway's rig: no limit or assertion changed with it.
