# UH4. A read of a key said `replayed: true`

**Found by** an independent check of the promises. While the payee's shard was down, the 503 of a key's read showed the debit as replayed, though the key was sent once.

The read fetches that debit as a resend does, and kept the flag. It now clears it. `test_a_keys_debit_is_shown_while_its_payees_shard_is_down` shows it.
