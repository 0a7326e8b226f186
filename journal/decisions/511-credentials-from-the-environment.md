# 511. Credentials from the environment

## The problem

Nodes took their credentials for S3 only from a file. Every machine then held a key that never expired, and a new key took a restart of all.

## Why not `AmazonS3Builder::from_env`

It would have been one line. The source of `object_store` 0.14.3 shows what it would also have done:

- It takes every `AWS_` variable. `AWS_ENDPOINT_URL_S3` wins over the configured endpoint, and `AWS_SKIP_SIGNATURE` turns signing off. A node that works today could have gone to another store.
- With no source, or with half of a web identity or a pod identity, it asks the metadata service. A forgotten `objects.credentials` would no longer stop a node at its start, and would show only as an outage.
- It leaves the rule that STS needs HTTPS to its own HTTP client, which Kedge replaces. Kedge's client for a plain HTTP store has no root certificates either, so roles get a client of their own.
- Its errors quote a service's answer, which can hold a token that Kedge has never seen and so cannot redact.

So Kedge chooses one source, and gives the library only that source's settings. The library does the fetching, caching and renewing. Of a failed fetch, only the status or the transport's error is repeated. Credentials that were given out are remembered, and redacted from the store's errors.

## The instance's role is asked for by name

It takes `AWS_METADATA_ENDPOINT`, which costs one line in the unit. A new setting was rejected because the earlier build refuses a `node.toml` with an unknown key, which would hinder a rollback. A special value of `objects.credentials` could be the name of somebody's file.

## What is not tested

All tests use mocks on loopback, and none has run against AWS. The library fixes the address of an ECS task's role, so no test fetches from that source.
