"""What a teller makes of a request's content."""

import json

import pytest

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise

DAY_S = 86_400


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


@open_bug("C17b")
@pytest.mark.parametrize(
    "odd", ['{"a":1,"a":2}', '{"$serde_json::private::RawValue":"[1]"}'], ids=["twice", "private"]
)
def test_metadata_is_kept_as_it_was_sent_or_refused(site, trigger, odd):
    teller, sent = Dev(site, "--custodial").teller, odd if trigger else '{"a":1,"b":2}'
    body = f'{{"from":"1","to":"2","amount":"1","metadata":{sent}}}'
    answer = teller.post("transfers", body.encode())
    if answer.code != 400:
        kept = teller.get(f"transfers/{answer.ok()['id']}").ok()["metadata"]
        promise(json.dumps(kept, separators=(",", ":")) == sent, kept)


@open_bug("C17e")
def test_a_period_may_end_on_the_last_date(site, trigger):
    date = "9999-12-31" if trigger else "9999-12-29"
    answer = Dev(site).teller.get(f"accounts/1/statement?before={date}")
    promise("since 1970" not in str(answer), answer)


@open_bug("U12")
def test_a_hold_lasts_its_week_though_its_tellers_clock_is_slow(site, trigger):
    ledger = Dev(site, "--custodial")
    clock = site.preload("wrong_clock", CLOCK_OFFSET_S=-8 * DAY_S if trigger else 0)
    slow = ledger.serve("ledger/teller", "slow", clock)
    hold = slow.post("holds", terms(3, 4, 100))
    if hold.code == 200:
        captured = ledger.teller.post(f"holds/{hold['id']}/capture", {})
        promise(captured.code == 200, captured)
