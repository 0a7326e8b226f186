# UD1, UE7. A rebuild undid an appointment or a dismissal that had exited 0

## How it showed

**Found by** a test of imports that wait through a rebuild.

`kedge teller init` exited 0. After a rebuild, the import said that its lanes were not the custodian's. `kedge teller dismiss` had the same fault, so a stolen key got back the rights that it had "lost for good".

## Cause

Both commands ended at the acknowledgement. [Decision 331](../decisions/331-openings-by-number.md) had covered only plain openings.

## Fix

Both wait for finality, by the code that `kedge import` uses, and fail if a shard has lost blocks meanwhile. `kedge currency add` also appoints, but the roster opens its issuer again after a loss.

An independent test of that found that a second `dismiss` said "dismissed already" of one that could still be lost (UE7). It waits too.

## Cost

Each takes a proof's time longer, and needs the main shard to exit 0. The rights still change at the acknowledgement.

## Tests

`an_appointment_or_a_dismissal_succeeds_only_once_it_is_final`
