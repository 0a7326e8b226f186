# SE33. `kedge prepare` could issue a certificate that was already revoked

## How it showed

**Found by** an independent review of [SE19](se19-certificates-cannot-be-revoked.md).

In an independent review of [SE19](se19-certificates-cannot-be-revoked.md), one copy of the operator's folder prepared a verifier and replaced it. Another copy then prepared
a verifier of that name. `kedge admit` waited for a minute, and said that its certificate was revoked.

## Cause

A new node's certificate was always for generation 0, and the roster revokes by name.

## Fix

It is for the least generation that the roster allows.

## Cost

None.

## Tests

- `a_node_is_admitted_though_another_copy_once_prepared_and_replaced_one_of_its_name`
