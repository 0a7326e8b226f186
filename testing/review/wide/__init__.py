"""A ledger in three regions, with its history in a real S3 server."""
