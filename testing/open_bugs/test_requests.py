"""What a teller makes of a request's content."""

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise


@open_bug("U27")
def test_a_key_with_other_terms_is_refused_though_their_digests_collide(site, trigger):
    teller = Dev(site, "--custodial", "--balance", 10**9).teller
    teller.post("holds", terms(1, 2, 4_892_982), "order-1").ok()
    again = teller.post("holds", terms(1, 2, 16_183_778 if trigger else 16_183_779), "order-1")
    promise(again.code == 409, again)


@open_bug("C17a")
def test_a_leg_that_is_an_array_is_refused(site, trigger):
    body = {"from": "1", "legs": [["2", "250", None]]} if trigger else ["1", "2", "250"]
    answer = Dev(site, "--custodial").teller.post("transfers", body)
    promise(answer.code == 400, answer)
