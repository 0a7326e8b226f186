# 085. A resend with no salt cannot tell

## The problem

Two callers who run `kedge pay 1 2 250 --nonce 0` both exited 0, and 250 was paid once ([CL53](../bugs/cl53-a-resend-with-no-salt-takes-a-twin.md)).
It was called impossible, because a resend is promised its original outcome. But that promise is about the outcome, and the exit code also says whose payment it is.

## Options

| Option | Cost |
|---|---|
| Make `--nonce` without `--salt` a usage error | Every script that chooses its nonces stops, also on first runs, where nothing is in doubt. |
| Exit 9 only if the winner has a salt | Two callers with no salt are still both told that they paid. |
| **Exit 9 whenever a run with no salt finds its payment already there** | Chosen. Scripts that resend must give a salt. |

At most one answer ever says that an order was no replay, so at most one run with no salt exits 0. The outcome is still printed. A decline or a return is still exit 3, which is true whoever made the payment.
A first run whose answer is lost finds its own order when it retries, and so exits 9 too. It cannot tell either.

The check for salts from before 9ce1192c is deleted. That release printed none, and its own salts are handled as before.
