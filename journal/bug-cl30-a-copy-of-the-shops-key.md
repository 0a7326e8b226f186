# CL30. The example shop charges again from a copy of its key

## How it showed

The shop sold `tea`. Its key was copied to another folder, without `shop.db`, and the same order was run with the copy. The customer was charged twice.
This is open.

## Cause

The shop's books are its only record of which nonce an order has. A copy without them takes the order for a new one.

## What was tried

[CL20](bug-cl20-shop.md) put the books beside the key, so that the current folder no longer matters.

Not yet tried: keeping no books, and searching the customer's statement for the reference before each charge, as `kedge pay --file` does.
That must refuse once the statement is pruned, and the example would no longer show how to save a nonce before sending it.

## Tests

`test_a_copy_of_the_key_in_another_folder_does_not_charge_again`, which is expected to fail
