# YB4. A running Python client learned of no spare

## How it showed

**Found by** a tester.

A client's file listed two members. One died and was healed, and later the other died. The client then gave `unreachable` for good.

## Cause

It asked where the spares are only just after a miss, which is before any is seated. It then stayed with the live node, and so missed nobody. A member that died while the client was using another was never missed at all.

## Fix

A client that lists members asks every five seconds while it makes calls. Its first miss only brings the first question forward.

## Cost

One more request every five seconds. A client that makes no call between the two deaths still needs a new file.

## Tests

`test_a_running_client_learns_of_a_spare_that_it_has_not_missed`
