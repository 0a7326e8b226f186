# SE19. A node's certificate cannot be revoked

## How it showed

A machine was replaced. A program with its old certificate listened at its address, and the operator's client believed its status.

## Cause

Clients, and nodes of other committees, checked only that the authority issued the certificate to that name, and that it had not expired.

## Fix

`kedge replace` gives the new machine a certificate of a later generation than any before, also for a verifier or a stand-in, and revokes the earlier ones in two places:

- **The roster,** with a new clause. Every node then refuses them, on its links and for the calls that it forwards, and so does a Rust client that has read the roster.
- **The operator's `cluster.toml`,** under `[retired]`. That needs no main shard. If that is down, `replace` goes on and warns, and `kedge revoke NODE` makes the amendment later.
  That command also names the nodes that have not heard.

Open connections are cut, and sessions of TLS are not resumed, since that would skip the check.

**Some of this is open.**

- A client with plain TLS knows nothing of generations: `curl`, Prometheus, a browser and the Python client. It believes a thief who has the node's address, and shows him its token.
  A Rust client with an old cluster file does so too, until it reads the roster. So does a node [that has not heard](bug-se18-revoked-token-at-a-lone-node.md).
- The seat keeps its signing key, because evidence is checked against the genesis alone and never expires. The thief has no link to send a signature on, but it counts
  as one of the three if others who lie carry it. A restore makes every key new.

## Cost

Each replacement is an amendment, which counts against [the revocations' limit](bug-se14-revocations-use-up-amendments.md). A machine that was replaced by mistake
is shut out at once, and needs `kedge renew` to return. Calls to a node that are under way when its replacement is heard of end as unknown.

## Tests

- `the_certificate_of_a_replaced_machine_is_good_for_nothing`
- `a_front_door_shows_no_token_to_a_replaced_member_or_verifier`
- `a_machine_is_replaced_while_the_main_shard_is_down_and_revoked_once_that_is_back`
- `a_replaced_machine_that_wakes_is_not_heard_by_other_committees`
- `a_revoked_certificate_loses_its_links_to_another_committee_and_gets_no_new_ones`
- `a_client_with_plain_tls_does_not_believe_a_replaced_machine` and `the_signing_key_of_a_replaced_machine_is_good_for_nothing` are expected to fail.

## Review

An independent review read `replace` against two copies of the folder, a repeated or interrupted command, a stand-in, `renew`, `restore` and the limit on amendments.
It found [SE32](bug-se32-a-renewal-from-the-future.md) and [SE33](bug-se33-prepared-with-a-revoked-certificate.md). Only the operator's key can sign a retirement, and a write
that one cuts ends as unknown.
