# SE19. A node's certificate cannot be revoked

**This bug is open.**

## How it showed

A machine was replaced. A program with its old certificate listened at its address, and the operator's client believed its status.

## Cause

Clients, and nodes of other committees, check only that the authority issued the certificate to that name, and that it has not expired.

## What was tried

No fix was attempted. The old machine's colleagues already shut it out by its generation, which its certificate holds. For all others, the roster would need
a new kind of amendment that names a seat's least generation. Every client would have to read the roster before it trusted a node, and `curl` cannot.
The node's signing key would stay good even then.

Until that is built, shut the address out with a firewall. `kedge renew --days` makes certificates that expire sooner. A restore makes every key new.

## Tests

`the_certificate_of_a_replaced_machine_is_good_for_nothing` is expected to fail.
