# SE31. A revocation did not pass from one shard to another

## How it showed

**Found by** whom is not recorded.

In the simulator, a committee that reached another shard but not the main shard never heard of a revocation. Nor did such a verifier. So they took the token for as long as
that lasted. A single member that reaches its colleagues was not affected: it hears within a second.

## Cause

A node compared editions only with main members and with its colleagues.

## Fix

Every node that knows of an amendment goes round all the others, as main members did. It tells one its edition at each comparison, and one that is behind asks for the roster.

## Cost

Once a ledger has been amended, each node sends one more small message every 5 s, which in a large ledger needs a connection.
If only one link leads to a node, the news can take 5 s for each node of the ledger.

## Tests

- `a_committee_that_reaches_only_another_shard_hears_of_a_revocation`
- `a_verifier_that_reaches_only_a_shard_hears_of_a_revocation`
- `a_member_that_reaches_only_its_colleagues_hears_of_a_revocation_within_a_second`, which passed before too

## Review

An independent review read the change, and found nothing. An edition is only a claim, and the roster that follows it is checked as before.
