"""What a teller does with its callers' connections."""

import json
import threading
import time
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from itertools import dropwhile
from socket import SHUT_RDWR

from .caller import terms
from .dev import Dev
from .http2 import DATA, END_STREAM, HEADERS, RESET, Call
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, within


@open_bug("OU9")
def test_a_caller_that_waits_for_100_continue_over_http2_can_pay(site, trigger):
    ledger = Dev(site)
    payee = ledger.open()
    expectation = {"expect": "100-continue"} if trigger else {}
    call = Call(ledger.teller, "POST", "transfers", idempotency_key="order-1", **expectation)
    with closing(call.socket), suppress(OSError):
        frames = call.frames()
        if trigger:
            next(frames, None)
        call.send(DATA, END_STREAM, json.dumps(terms(1, payee, 5)).encode())
        next(frames, None)
    promise(ledger.teller.balance(payee) == 5, "the call was ended while it waited")


@open_bug("OU10")
def test_a_probe_with_no_token_keeps_its_connection(site, trigger):
    teller = Dev(site).teller
    headers = {} if trigger else {"Authorization": f"Bearer {teller.token}"}

    def is_closed():
        try:
            probe.request("GET", "/readyz", headers=headers)
            probe.getresponse().read()
        except (OSError, HTTPException):
            return True
        time.sleep(0.5)
        return probe.sock is None

    with closing(HTTPConnection(teller.address, timeout=TIMEOUT_S)) as probe:
        promise(not within(TIMEOUT_S if trigger else 15, is_closed), "the teller has closed it")


@open_bug("ZL3")
def test_a_teller_lets_go_of_an_answer_that_is_not_read(site, trigger):
    """Nothing counts the bytes of such answers either, so they can fill its memory."""
    call = Call(Dev(site).teller, "GET", "accounts/1", window=0 if trigger else 65535)
    # Nodes reset such a call after 10 s.
    giving_up = threading.Timer(15 if trigger else TIMEOUT_S, call.socket.shutdown, [SHUT_RDWR])
    giving_up.start()
    site.cleanup.callback(giving_up.cancel)
    has_ended = False
    # A connection that breaks does not count, since a starved test can be late with a ping.
    with closing(call.socket), suppress(OSError):
        answer = dropwhile(lambda frame: frame[0] != HEADERS, call.frames())
        has_ended = any(
            kind == RESET or (kind, flags) == (DATA, END_STREAM) for kind, flags in answer
        )
    promise(has_ended, "the teller still keeps the answer")
