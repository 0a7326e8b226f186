# C9. Two certificates of tellers clashed

## How it showed

**Found by** an independent test of connectors. A caller could trust only one.

## Cause

All had one subject.

## Fix

Each has its own.

## Tests

`test_a_tellers_own_certificate_is_trusted_only_once_it_is_named`.
