# CL24. `kedge token --id` issued a token that was revoked already

## How it showed

**Found by** an independent review of 38db579.

After `kedge revoke 12`, `kedge token pay --id 12` exited 0. Every node refused that token.

## Cause

The command asked nobody.

## Fix

With `--id`, it learns the newest roster from whichever nodes answer, and refuses an id that is revoked. If none answers, it cannot know, and issues the token.

## Cost

With `--id` it takes up to two seconds if a node is silent.

## Tests

`no_token_is_issued_with_an_id_that_is_revoked`

## Review

An independent review read the fix, and found nothing.
