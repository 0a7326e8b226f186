# K65. A teller's batches take the nonces of a payer that is its own lane

**This bug is open.**

**Found by** a reading of the known issues. Every batch takes a nonce of an account that its signer owns. Where a teller's key has no lanes, that is the payer: a trial account that the custodian does not own, or any account on a shard with no lanes. So even a declined payment by key cancels the order that a wallet has signed with that nonce.

No fix was built. A batch would need another guard against replays, which verifiers would have to check.

`test_a_declined_payment_by_key_leaves_its_payers_nonce_to_a_wallet` is expected to fail.
