# K31. The oldest retired certificates were believed again

## How it showed

**Found by** an earlier review of security.

After about twenty replacements, `curl` and Prometheus believed the first retired machines.

## Cause

The authority's certificate lists the retired, and is cut to the 64 KiB that rustls reads.

## Fix

Once it is cut, the operator also gets `authority-full.pem`, for OpenSSL and Go. `kedge replace` says whom to give it to.

## Cost

A client of rustls that is not Kedge's own can use only the short file.

## Tests

`an_authority_rules_out_the_first_of_sixty_retired_nodes`, which now asks OpenSSL. Go was not tried.
