# TB7. The console misread keys

## How it showed

**Found by** an independent test of clients. A paid key read as unused, and a returned capture as done.

## Cause

The search dropped leading slashes, and followed only single payments.

## Fix

It keeps them, and shows how each leg ended.

## Tests

`test_a_payment_is_found_by_its_key`.
