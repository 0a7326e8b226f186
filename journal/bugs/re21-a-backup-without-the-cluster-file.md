# RE21. The documented backup of the operator's folder could not renew or replace

## How it showed

**Found by** an independent tester, on real processes.

With only `operator/` put back, as the documents had it saved, `kedge renew`, `replace` and `bootstrap` failed for lack of `cluster.toml`.

## Cause

Those commands read that file first, and nothing made it again, though all of it but a later token follows from `operator/`.

## Fix

A command that locks the folder makes the file if it is missing, with token 0, and says so. The documents ask for a backup of the whole folder, which has each node's settings too ([RE18](re18-a-setting-that-came-back.md)).

## Cost

None. If token 0 has been revoked, the operator must put another in the file.

## Tests

`a_backup_of_only_the_operators_secrets_renews_and_replaces` failed without the fix.

## Review

An independent tester replaced a member and renewed every certificate from an old copy of `operator/` alone, whose token 0 was revoked. It took a new token, as the command says, and nothing else.
