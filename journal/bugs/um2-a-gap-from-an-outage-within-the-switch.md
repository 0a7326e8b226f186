# UM2. An outage within the switch to level 4 can still leave a gap

**Open.** It is what is left of [UC1](uc1-an-upgrade-in-an-outage-of-the-store.md).

- **Found by:** an independent test of upgrades and recovery.
- **How it shows:** The store goes between the check of `kedge upgrade` and its amendment. Either a shard's five members all restart within `objects.wait_ms` of the switch, or 30 or more of its blocks become final between the outage and the switch. The shard then loses every disk before the store returns. A rebuild says "block 17 is final, and the object store cannot give it". Only a restore is left, which also loses what was paid at level 4. With 25 blocks and no restart, the rebuild is whole.
- **Cause:** A member's `Arrears` are only in memory, and are made only if it sees the level rise. They go back 32 blocks, and are sent `objects.wait_ms` later, when the main shard has dropped the oldest of those anchors.
- **Fix:** None was tried, for lack of time. A member could work out its arrears at each start at level 4. A longer backlog needs the main shard to take blocks whose anchors it has forgotten. By its code, `kedge upgrade` fails its second check in both cases, so the operator is told. The guide to upgrading now states the limit.
- **Expected failures:** `blocks_of_the_switch_to_level_4_are_deposited_though_their_members_restart_just_after_it`, `blocks_of_the_switch_to_level_4_are_deposited_though_there_are_forty`
