# 849. A lease for a shard was tried, and not kept

[Decision 813](813-no-lease-for-a-shard.md#k22) left one fix of K22 to try: a lease that the main shard or the object store renews. The store's half was built as a trial, and not committed.

- A member's look at `fenced/shard-N` gave it 15 s from the moment that it asked, if that did not retire it. The store also had to show the member's own report, so that an empty mount point renewed nothing.
- A member with no lease refused calls as if it were catching up.
- A rebuild waited 17 s after it had written the fence.

Two stories were run once each, on real processes. In both the main shard is silent, so its half of the lease would have changed nothing. The first is K22's expected failure. In the second the main shard and the store are lost for good, one shard runs on, and the operator takes the last backup 20 s later.

| With no lease, a member refuses | An old member's balance | Its statement | A survivor's balance | The last backup |
|---|---|---|---|---|
| Nothing, as now | Stale | Not asked | Given | Made |
| Reads of accounts | Refused | **Given** | **Refused** | Made |
| All but its status and the roster | Refused | Refused | **Refused** | **None: "nothing has shard 0"** |

The wrong guess was that a lease costs only the reads of a region that is cut off. A member cannot tell that from the loss of the main shard and the store, when it has the only copy of its payments. A whole lease then keeps the operator from saving them, which is worse than a stale balance. The narrow one passes the expected failure, and only hides the bug.

## What is left to try

A lease would need a way out that the operator signs, as a suspension is, and that [the manual](../../docs/operating/restoring.md) puts before the last backup. It also needs the main shard's half, or every outage of the store would stop all reads. Neither was built.

## TO6

No attempt was made. [Decision 848](848-what-is-left-after-a-disaster.md#to6) still has all that is known.
