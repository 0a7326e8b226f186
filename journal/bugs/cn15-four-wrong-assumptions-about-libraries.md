# CN15, C17f, C17g, CN26. Four wrong assumptions about libraries

## How it showed

**Found by** an independent test of connectors. Go rounded metadata and gave up at 408. The relay's error hid its cause. Python failed with the oldest pydantic that it allowed.

## Cause

None had been checked against the library.

## Fix

Go maps metadata to raw JSON and retries 408, the error names `CA:FALSE`, and the bound is 2.10.6. The relay has since come to take a self-signed certificate that its `authority` lists.

## Tests

Each first case was run again, and passes. Only the relay's has a test in CI: `a_receiver_may_have_the_certificate_that_openssl_signs_itself`.
