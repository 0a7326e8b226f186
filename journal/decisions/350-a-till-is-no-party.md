# 350. A till is no party to a request

**Problem.** Six bugs declined funded calls for good, or kept a source's money from it (K19, R4, RC1, MO3, AN1, MO6). Each came from a guess about whose money was in a till, and a wrong guess used up a caller's key.

| Option | Why, or why not |
|---|---|
| Keep each call's money in a hold of its own | It is exact. But a hold cannot be paid from another shard, so it takes a third write, and a slot for each exchange. Not built. |
| Renew a claim by a write on the till's shard | One more timer. Not built. |
| Count on a call's own payment at any age | Built first. A resend whose money had gone back then spent another call's, which `money_comes_back_from_tills_with_no_resend_and_a_late_resend_pays_once` forbids. |
| **A request whose till cannot do its part is void** | A wrong guess costs a retry and nothing else. The ledger knows a till by its name, which only an officer can give. |

A late resend looks up the keys with which leftovers go back, and so learns from the ledger whether its money is still there.

**Below level 4** a short till still declines. The first try used the new teller there too, which widened K19: a limit brought only the difference, so any race could decline it. The teller now follows the roster's level, and keeps the old precautions until the switch.

The void reuses `NotAllowed`, which every teller can read. An earlier teller answers 403, with the key free.
