# U25. One custodian read, froze and closed another's accounts

## How it showed

**Found by** a reading of the manual, and reproduced by an independent test.

Custodian B's default token read, froze and closed an account of A's, and froze the issuer of euros.

## Cause

The right to freeze had no scope.

## Fix

From level 4 a leader bars such a request: see [352](../decisions/352-whose-account-it-is.md).

## Cost

Where there are several custodians, only a recovery officer can freeze an issuer. An account that one had frozen for another is thawed by its own custodian.

**Reading is not fixed.** A custodian's tellers hold a node's token, which reads whole blocks, so a filter in the teller would hide nothing from the custodian. None was built. Any custodian can also still freeze an account whose owner signs for itself.

## Tests

`a_custodian_controls_neither_the_accounts_of_another_nor_their_common_issuer`. `test_a_custodians_default_token_cannot_read_the_account_of_another` is expected to fail.

## What cannot be told

- **Reading.** The released manual says that a token without `--accounts` covers all accounts, and that a node's token reads every one. An auditor's read with such a token and a prying custodian's are the same call.
- **An owner that signs for itself.** The operator opens an account for an owner's key. In one history the owner is custodian A's customer, and A must be able to freeze it when the key is stolen. In the other it is B's. The ledger is the same, since no opening names a custodian.
- **Below level 4,** members of an earlier release would not skip the request.
