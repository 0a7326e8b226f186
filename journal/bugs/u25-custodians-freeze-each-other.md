# U25. One custodian read, froze and closed another's accounts

## How it showed

**Found by** a reading of the manual, and reproduced by an independent test.

Custodian B's default token read, froze and closed an account of A's, and froze the issuer of euros.

## Cause

The right to freeze had no scope.

## Fix

From level 4 a leader bars such a request: see [352](../decisions/352-whose-account-it-is.md). That left accounts whose owners sign for themselves, which [500](../decisions/500-a-custodian-controls-what-it-owns.md) covers.

## Cost

Where there are several custodians, only a recovery officer can freeze an issuer, or any other account that no custodian's key owns. An account that one had frozen for another is thawed by its own custodian.

**Reading is fixed only for a teller's callers,** by [502](../decisions/502-a-teller-keeps-to-its-own.md) and [731](../decisions/731-customers-that-sign-for-themselves.md). A custodian's tellers hold a node's token, which reads whole blocks, so that hides nothing from the custodian. [501](../decisions/501-keeping-reads-apart.md) has the design.

## Tests

`one_of_several_custodians_controls_only_the_accounts_that_it_owns`, in the shard and on real processes, and `a_custodian_cannot_freeze_the_account_of_another_while_its_opening_is_in_the_log`. `test_a_teller_shows_nothing_of_an_account_that_another_custodian_owns`. `test_a_teller_shows_no_customer_of_another_custodian_that_signs_for_itself`. `test_a_custodians_token_for_the_nodes_cannot_read_the_account_of_another` is expected to fail.

## What cannot be told

- **Reading.** The released manual says that a token without `--accounts` covers all accounts, and that a node's token reads every one. An auditor's read with such a token and a prying custodian's are the same call.
- **An owner that signs for itself.** The operator opens an account for an owner's key. In one history the owner is custodian A's customer, and A must be able to freeze it when the key is stolen. In the other it is B's. The ledger is the same, since no opening names a custodian. So neither may freeze it.
- **Below level 4,** members of an earlier release would not skip the request.
