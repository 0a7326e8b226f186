# X24 and X25. Two tests failed by chance

**Found by** CI, once each.

## X25: the test of a search

`a_search_is_asked_of_three_members_at_most…` wanted exactly three live calls of a reader at one instant, and saw four. The newer code was suspected, since the test had passed 150 times on a busy machine at 4a168be5. It passed 120 times of 120 on the newer code too.

CPU load was the wrong fault. Stopping the whole test for 750 ms, 0.9 s after its start, failed it 5 times of 12. The rig has no address for three main members, so its client asks every node for the roster in the background. Those questions time out after a second, and each timeout may start another inquiry unless one has just been made. After a stall none has, so a random node is asked again, and that was the fourth call. The product is right.

The test now counts only statements, and requires at most three at every look, which is every 2 ms.

The same stalls, of up to a second and about half of the time, were then put to every test program that reads a real clock and starts no ledger. They named five more tests.

| Test | Race | Now |
|---|---|---|
| `a_payment_that_is_cancelled_does_not_take_another_nonce` | A wallet believes its next nonce for a second. After that it read the cancellation first, and rightly paid. | The leader holds the payment until the cancellation has run. |
| `a_dial_whose_first_packet_is_lost…` | It had 950 ms of real time. | It runs on a paused clock, so TCP's own repeat can never rescue it. |
| Three of refusals and unknown outcomes | Their 2 s included TLS handshakes. | The client connects first. The 2 s are still real. |

`payments_to_a_stopped_shard_do_not_keep_the_whole_of_their_connection` was refused for overload once in 15 such runs, and is unchanged.

## X24: the test of a rebuild under load

Main members made a folder again that the test had moved aside. [751](../decisions/751-tests-that-raced.md) has the fix.
