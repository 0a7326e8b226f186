# K19 and R4. A funded call was declined for good because its till was short

**Found by** a reading of the code, and an independent test then reproduced it.

**How it showed.** Racing limits, and exchanges at a till that had just been swept, got a lasting `insufficient_funds`.

**Cause.** The teller's read of a till reserves nothing, and the ledger took a till for any other payer.

**Fix.** At level 4 a request is void if a till cannot do its part. The teller works out the need again, and brings the money anew. A sweep can still send a live call's money back to its source.

**Cost.** The void reuses `NotAllowed`, which every teller can read. Below level 4 the race remains, and is wider now that a limit brings only the difference and a claim has no timer.

**Test.** `a_request_whose_till_is_short_keeps_its_key` in `crates/proof/tests/requests/rules.rs`.
