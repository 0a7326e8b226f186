# SE44. After twenty to thirty nodes were replaced, no command could read `authority.pem`

## How it showed

**Found by** an independent review of [SE19](se19-certificates-cannot-be-revoked.md).

An independent review of [SE19](se19-certificates-cannot-be-revoked.md) retired one node after another. rustls then refused the authority's certificate as badly encoded.
After 34 runs of `kedge replace`, `kedge status` could not reach a node that was running. Every command and Rust client needs that file for each handshake.

## Cause

Each node that has ever been replaced adds about 3 KB of name constraints, and rustls reads no certificate of more than 64 KiB.

## Fix

The certificate names the latest replacements that fit, and `kedge replace` warns of the nodes that it leaves out.

**A little of this is open.** A client that has only `authority.pem` believes the old certificates of those nodes again, until they expire. Nodes go by the roster, and Kedge's clients by `[retired]`, and neither has this limit.

## What was tried

Nothing more was built. Shorter names would only move the limit, and a second certificate in the file would vouch for all that the first rules out.

## Cost

None beyond that.

## Tests

- `an_authority_stays_readable_however_many_nodes_are_retired_and_rules_out_the_latest`
- `an_authority_rules_out_the_first_of_sixty_retired_nodes`

## Review

An independent review put forty retirements in a running ledger's topology, and then replaced a member, which gave a certificate of 63,472 bytes. The command, the Python client, `curl` and Prometheus all reached a node with it,
and `curl` and Prometheus refused the old machine's certificate. `backup`, `restore`, `prepare`, `admit` and `renew` worked. Nodes' folders and a restored ledger get a certificate without constraints.

The file is in no TLS message: the limit is that of rustls's reader of certificates. So a file without a limit would serve OpenSSL and Go, but no client that uses rustls could connect with it,
and Kedge's own would need a second file. That was not built.

Another replaced two nodes again and again from two copies of the folder, on real ledgers. Each copy's `authority.pem` went on reaching the nodes. It did not fill the file.
