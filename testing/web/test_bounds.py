"""No caller can make a node hold more than its limits, or keep others out."""

import socket
import time
from contextlib import ExitStack

import pytest

from ledger import PATIENCE, eventually

FLAGS = ["--shards", "1", "--set", "gateway.forwarded_calls=8", "--set", "gateway.unsent_ms=4000"]
FLAGS += ["--set", "gateway.unread_ms=2000"]


def send(ledger, text):
    host, port = ledger.addresses["main-0"].split(":")
    connection = socket.create_connection((host, port), timeout=PATIENCE)
    connection.sendall(text.encode())
    return connection


def head(token, length):
    return (
        f"POST /v1/payments HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
    )


def test_a_huge_request_is_turned_away_without_waiting_for_its_end(ledger):
    with send(ledger, head(ledger.token, 2**40) + " " * (2**20 + 1)) as connection:
        assert connection.recv(12) == b"HTTP/1.1 413"
    with send(ledger, "GET / HTTP/1.1\r\nPadding: ".ljust(2**16, "x")) as connection:
        assert connection.recv(12) == b"HTTP/1.1 431"


def test_no_body_is_waited_for_without_a_good_token(ledger):
    with send(ledger, head("none", 100)) as connection:
        assert connection.recv(12) == b"HTTP/1.1 401"


def test_slow_requests_crowd_out_only_their_own_token_and_are_ended(ledger):
    slow = ledger.kedge("token", "pay")
    with ExitStack() as stack:
        headless = stack.enter_context(send(ledger, "GET /v1/ledger HTTP/1.1\r\n"))
        stalled = []

        def crowd():
            stalled.append(stack.enter_context(send(ledger, head(slow, 100) + "{")))
            response = ledger.get("/v1/accounts/1", token=slow)
            return response.status_code == 429 and [response]

        [refusal] = eventually(crowd)
        assert (refusal.json()["reason"], refusal.headers["Retry-After"]) == ("queue_full", "1")
        assert ledger.get("/v1/accounts/1").ok
        assert stalled[0].recv(12) == b"HTTP/1.1 408"
        assert headless.recv(12) in (b"", b"HTTP/1.1 408")
    eventually(lambda: ledger.get("/v1/accounts/1", token=slow))


def test_a_client_that_asks_and_never_reads_is_cut_off(ledger):
    request = "GET /v1/openapi.json HTTP/1.1\r\nHost: kedge\r\n\r\n"
    with send(ledger, request * 1000) as connection, pytest.raises(ConnectionError):
        for _ in range(PATIENCE):
            time.sleep(1)
            connection.sendall(request.encode())
