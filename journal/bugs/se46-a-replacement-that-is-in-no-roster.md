# SE46. A renewal shut out a replacement that the main shard had not been told of

**Fixed since.** Generations now come [only from amendments](../decisions/187-new-keys.md), which closes what this file calls open. The tests that were expected to fail pass.

## How it showed

**Found by** an independent review of [SE45](se45-a-renewal-without-the-main-shard.md).

An independent review of [SE45](se45-a-renewal-without-the-main-shard.md) replaced a verifier with `--files-only`, started it, and renewed its certificate from an old copy of the operator's folder, with the main shard working.
The new certificate was of generation 0, which the replacement had revoked. That is [TO6](to6-ed8-renewing-shuts-a-machine-out.md) once more.

## Cause

Since [SE42](se42-a-renewal-that-replace-cannot-see.md), `renew` takes the main shard's roster to name every replacement. One that was made without the main shard is not in it until `kedge revoke NODE`.
Colleagues name a member's generation once they have seated it, but nobody names a verifier's, or that in a stand-in's certificate.

## Fix

`renew` certifies at least the generation in the certificate that the node itself shows, which the authority has signed. It takes none that is ahead of its own clock, so a wrong clock's generation is not handed on.

**What is left:** an old copy still issues a revoked certificate if that node does not answer, or if its generation is in the future. Run `kedge revoke NODE` when `replace` says so, or renew from the copy that replaced it.
Nothing is lost, and renewing again after either mends it.

## What was tried

Nothing more was built. Going by the clock for every node that does not answer would cover the first case, but would widen what is left of SE42, where a certificate that should be revoked is not. Shutting one node out is the lesser harm.

## Cost

None. The Rust client gains `shown_generations`.

## Tests

- `an_old_copy_that_renews_shuts_out_no_running_replacement_that_the_roster_lacks`
- `an_old_copy_that_renews_shuts_out_no_stopped_replacement_that_the_roster_lacks` is expected to fail.

## Review

An independent review read the fix, without running it, and found no fault.

Another ran it on real ledgers, from two copies of the folder, with the main shard stopped and started at random. No renewal of a running node gave a revoked certificate.
But `kedge revoke NODE` had the same blind spot, which is [SE47](se47-a-revocation-from-an-old-copy.md).
