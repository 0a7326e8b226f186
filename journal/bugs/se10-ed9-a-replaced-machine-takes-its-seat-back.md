# SE10 and ED9. A replaced machine could take its seat back

## How it showed

**Found by** an independent review of 38db579 (SE10). Who found ED9 is not recorded.

Whoever had a replaced machine's folder wrote a larger number in its `generation` file, and started it. It got the seat, and the new machine
stopped (SE10). With the first mend, which checked only callers, a colleague that dialled such a machine still believed it, and sent it the
committee's messages (ED9).

## Cause

A generation was the machine's own word.

## Fix

The authority signs the latest generation that a machine may claim, in its certificate's serial number. Both ends of a link refuse a hello
that claims more, and a committee's message must have the generation of its link's hello.

## Cost

`kedge replace` and `kedge renew` must issue the right generation, which brought [another bug](to6-ed8-renewing-shuts-a-machine-out.md).
This fix left the old certificate good towards other committees and clients. `kedge replace` [now revokes it](se19-certificates-cannot-be-revoked.md), for nodes and
Rust clients that have heard of that. Clients with plain TLS still believe it, and the seat keeps its signing key.

## Tests

- `a_replaced_machine_cannot_take_its_seat_back`
- `nothing_is_sent_to_a_machine_that_claims_a_later_generation_than_its_certificate`

## Review

An independent review read both ends of a link, the generations that `replace` and `renew` issue, and the two tests. It ran nothing, and found no fault. Both ends make the same check,
before a hello's clock or its word of replacements is believed, and before any message is read or sent.

Since `replace` now revokes the old certificate too, the first test would probably pass without this check. The second revokes nothing, and still depends on it.
