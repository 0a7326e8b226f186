# Two seeds of the final sweep

Two of the first 800 fresh plain seeds failed at 71e6aae3. Neither was a fault of the ledger.

**9000040, "livelock".** The sweep gave a seed 300 s by the clock, on an overloaded machine. Alone, the same binary ends that seed in 11 s of processor time, and it passes.

**9000705, "keys".** One leg of an exchange came back, and a caller refunded the other, as the manual advises. That refund is paid to the dealer's till, and the watch on tills gave it to the dealer.
The oracle left out every debit to an account that is not a customer's, to skip the payment into a hold. So it saw a refund without a leg.
It now skips such a debit only in a deal that makes a hold. In any other deal a debit to a stranger counts as a leg, where before it was unseen.

## Seed 10002552, at 0f77c639

The oracle said that a release was acknowledged on two disks. It was wrong. A change of limit had taken the first nonce of an ordinary account, and a client then asked to release that account and nonce as if they were a hold.
Both kinds of payment have no reference, so the oracle put the older record down to the release, which was still being replicated and could pay nothing. It now puts no payment of an account that the operator opened down to a release, and so checks the change of limit's own entry.
A first form took any opening for the operator's. A second reader saw that holds are opened too, so it would have failed every true release.
