"""A client leaves a teller that hangs, trickles or cannot be trusted."""

import asyncio
import socket
import ssl
import threading
import time
from contextlib import suppress

import httpcore
import httpx
import pytest

import kedge

URLS = ["http://bad.invalid", "http://good.invalid"]


def answer():
    return httpx.Response(200, json={"currencies": []})


def test_a_teller_that_is_not_trusted_is_passed_over(monkeypatch):
    def send(_, request):
        if request.url.host == "good.invalid":
            return answer()
        raise httpx.ConnectError("expired") from httpcore.ConnectError(ssl.SSLCertVerificationError())

    monkeypatch.setattr(httpx.Client, "send", send)
    assert not kedge.Teller(URLS, "token").currencies()


def test_a_cancelled_call_leaves_both_its_teller_and_its_connection(monkeypatch):
    hung = []

    async def send(client, request):
        if request.url.host == "bad.invalid":
            hung.append(client)
            raise asyncio.CancelledError
        return answer()

    async def run():
        teller = kedge.AsyncTeller(URLS, "token")
        for _ in range(3):
            with suppress(asyncio.CancelledError):
                await teller.currencies()

    monkeypatch.setattr(httpx.AsyncClient, "send", send)
    asyncio.run(run())
    assert [client.is_closed for client in hung] == [True]


def read_trickle(kind, padding, timeout):
    """Reads an answer that comes at ten bytes a second."""

    def trickle():
        with suppress(OSError), listener.accept()[0] as caller:
            caller.recv(65536)
            body = b" " * padding + b'{"currencies":[]}'
            caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
            for byte in body:
                caller.sendall(bytes([byte]))
                time.sleep(0.1)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=trickle, daemon=True).start()
        teller = kind(f"http://127.0.0.1:{listener.getsockname()[1]}", "token", timeout=timeout)
        finish = asyncio.run if kind is kedge.AsyncTeller else list
        return finish(teller.currencies())


@pytest.mark.parametrize("kind", [kedge.Teller, kedge.AsyncTeller])
def test_a_timeout_ends_an_answer_that_trickles(kind):
    with pytest.raises(kedge.ReadFailed):
        read_trickle(kind, 600, timeout=0.1)


@pytest.mark.parametrize("kind", [kedge.Teller, kedge.AsyncTeller])
def test_an_answer_that_keeps_coming_may_outlast_the_wait_of_one_attempt(kind, monkeypatch):
    monkeypatch.setattr("kedge.teller.attempts.MAX_WAIT_SECONDS", 3)
    assert not read_trickle(kind, 40, timeout=60)
