# SE42. `kedge replace` did not revoke a renewal that it could not see

**Fixed since.** Generations now come [only from amendments](../decisions/187-new-keys.md), which closes what this file calls open. The tests that were expected to fail pass.

## How it showed

**Found by** whom is not recorded.

Another copy of the operator's folder renewed a node's certificate with its clock a month ahead. `kedge replace` then said that the node's certificates were revoked, and that one was not.
The same happened in one folder, if it was renewed again after its clock had been set.

## Cause

`renew` always put the time in a certificate as its generation, and `replace` outranks only the generations that it knows of, and its own time.
Since [SE32](se32-a-renewal-from-the-future.md) it reads the certificate in its folder, but a second renewal overwrote that with an earlier generation.

## Fix

If it has the roster and [three main members answer](se45-a-renewal-without-the-main-shard.md), `renew` reads no clock for the generation. It takes the greatest that the roster, two colleagues or its own folder name, and a later replacement outranks those.
It also keeps the generation of the certificate that it overwrites.

**A little of this is open.** Otherwise `renew` must still [go by its clock](to6-ed8-renewing-shuts-a-machine-out.md), and warns of that. A clock that is past the certificates' end is such a case.
If that clock is ahead, a replacement from another copy does not revoke the result. So it is if that copy has given out a machine by such a clock, and the roster never heard.

## What was tried

Nothing can mend that and keep TO6 mended. A copy that hears nobody issues the same certificate whether its clock is right, and a replacement came before, or ahead, and one comes after.
Nodes must accept the first and refuse the second.

## Cost

If a replacement was made while the main shard was down, and that is back but `kedge revoke NODE` has not been run, another copy can renew that node for too early a generation.
A member refuses such a certificate with an alarm. A verifier or a stand-in takes it, and is shut out once the revocation is made. A second `kedge renew` then mends either.

## Tests

- `a_replacement_revokes_what_another_copy_renewed_with_its_clock_ahead`
- `a_replacement_revokes_what_was_renewed_with_the_clock_ahead_and_then_renewed_again`
- `a_replacement_revokes_what_another_copy_renewed_with_its_clock_ahead_and_no_node_to_ask` is expected to fail.

## Review

An independent review renewed from an old copy while the main shard was down, and found [SE45](se45-a-renewal-without-the-main-shard.md). The test of a front door's clock still puts it three years ahead.

Another ran about 240 steps on three real ledgers: `replace`, `renew` and `revoke` of a member and a verifier, at random from two copies of the folder, with the main shard stopped and started. The clocks were right.
Every replacement outranked all earlier certificates, and no renewal gave a revoked one. It found [SE47](se47-a-revocation-from-an-old-copy.md).
