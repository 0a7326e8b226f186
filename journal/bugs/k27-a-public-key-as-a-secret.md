# K27 and K28. A public key was taken for a secret one, or the reverse

**Fixed** by [decision 483](../decisions/483-marked-keys.md), which marks public keys. The rest of this page is about those that were saved as bare digits.

## How it showed

**Found by** earlier reviews of the handling of keys.

A saved public key in a file of mode 600 was taken as a secret, and anybody could spend from the accounts that it was given (K27). One in 16 secrets of another tool is accepted as an owner (K28).

## Cause

Both are 64 hexadecimal digits. The command took any private file whose name did not end in `.pub`, and Python ignored the mode.

## Fix

Digits that are a valid public key give no owner unless their file is a private `NAME.key`, or has `secret:` before them. That holds for `key show`, `teller init` and Python's `Key.public`. No new secret is such a key. An unmarked one still signs, so its accounts can be spent from.

K28 could not be fixed while the API took an owner as bare digits. The same digits are one caller's secret and another's public key, and the two calls are the same byte for byte.

## Cost

One in 16 keys of the first release or another tool needs such a file or the mark.

At first only the mark would do. An independent test found that this refused one in 16 of the files `operator/custodian.key` that 249b0461 writes (TN6), and that release cannot read a marked file. So the bare digits of a public key in a private `NAME.key`, away from its secret, are still taken. It is the same file as such a secret, byte for byte.

## Tests

`a_saved_public_key_is_not_taken_for_a_secret` and `test_a_saved_public_key_is_given_no_accounts_wherever_its_secret_is`. Also `a_secret_key_is_never_published_as_an_owner`.

## What cannot be told

Let D be 64 digits that are a valid public key.

| | One history | The other |
|---|---|---|
| K27 | 249b0461 drew D as a secret, and wrote `custodian.key` with mode 600. It must be taken. | Somebody saved the public key D under that name and mode. It should be refused. |
| K28 | A caller opens an account for its public key D. It must be opened. | Another tool drew D as a secret, and its user sends that. It should be refused. |

The file, or the call, is the same in both. Asking for a signature by the new owner would tell K28's apart, but released clients send none.
