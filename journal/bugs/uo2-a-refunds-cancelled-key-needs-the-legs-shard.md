# UO2. A refund's cancelled or reused key gets 503 while the leg's shard is down (open)

**Found by** an independent test of the fix of [TH8b](th8b-other-accounts-spoilt-a-resent-refund.md), whose cost it is.

Without the leg, the teller cannot be sure which account is its payee, and so whose key is meant. Its guess could give a false 409. That was worse than a 503, so the fix stays. No other was tried.

`test_a_refunds_cancelled_key_gives_its_outcome_while_the_legs_shard_is_stopped` is expected to fail.
