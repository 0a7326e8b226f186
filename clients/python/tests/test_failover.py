"""A client leaves a teller that hangs, trickles or cannot be trusted."""

import asyncio
import socket
import ssl
import threading
import time
from contextlib import contextmanager, suppress

import pytest

import kedge
from kedge.teller import wire

URLS = ["http://bad.invalid", "http://good.invalid"]


EMPTY = b'{"currencies":[]}'
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 17\r\n\r\n" + EMPTY
KINDS = [kedge.Teller, kedge.AsyncTeller]


@contextmanager
def serving(*connections):
    """A URL whose connections each get these answers, and are then closed."""

    def serve():
        for answers in connections:
            with suppress(OSError), listener.accept()[0] as caller:
                for answer in answers:
                    caller.recv(65536)
                    caller.sendall(answer)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_a_teller_that_is_not_trusted_is_passed_over(monkeypatch):
    def send(_, request):
        if request.address.host == "good.invalid":
            return wire.Response(200, EMPTY)
        raise ssl.SSLCertVerificationError("expired")

    monkeypatch.setattr(wire.Blocking, "send", send)
    assert not kedge.Teller(URLS, "token").currencies()


def test_a_cancelled_call_leaves_both_its_teller_and_its_connection():
    async def run():
        asked, left = asyncio.Event(), asyncio.Event()

        async def hang(reader, writer):
            await reader.readuntil(b"\r\n\r\n")
            asked.set()
            await reader.read()
            left.set()
            writer.close()

        async with await asyncio.start_server(hang, "127.0.0.1") as hung:
            with serving([ANSWER] * 2) as good:
                urls = [f"http://127.0.0.1:{hung.sockets[0].getsockname()[1]}", good]
                async with kedge.AsyncTeller(urls, "token") as teller:
                    call = asyncio.create_task(teller.currencies())
                    await asked.wait()
                    call.cancel()
                    await asyncio.wait_for(left.wait(), 120)
                    asked.clear()
                    assert not (await teller.currencies() or await teller.currencies())
        assert not asked.is_set()

    asyncio.run(run())


@pytest.mark.parametrize("kind", KINDS)
def test_an_answer_is_read_however_a_proxy_frames_it_and_a_broken_one_is_asked_for_again(kind):
    chunks = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n11\r\n%s\r\n0\r\n\r\n" % EMPTY
    early, unsized = b"HTTP/1.1 100 Continue\r\n\r\n" + ANSWER, b"HTTP/1.0 200 OK\r\n\r\n" + EMPTY
    twice = ANSWER.replace(EMPTY, b'{"currencies":  ]') + ANSWER
    connections = [chunks, early, unsized], [b"no HTTP\r\n"], [ANSWER[:-3]], [twice], [ANSWER]
    with serving(*connections) as url, asyncio.Runner() as runner:
        teller, finish = kind(url, "token", timeout=120), runner.run if kind is KINDS[1] else list
        assert not any(finish(teller.currencies()) for _ in range(4))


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


@pytest.mark.parametrize("kind", KINDS)
def test_a_timeout_ends_an_answer_that_trickles(kind):
    with pytest.raises(kedge.ReadFailed):
        read_trickle(kind, 600, timeout=0.1)


@pytest.mark.parametrize("kind", KINDS)
def test_an_answer_that_keeps_coming_may_outlast_the_wait_of_one_attempt(kind, monkeypatch):
    monkeypatch.setattr("kedge.teller.attempts.MAX_WAIT_SECONDS", 3)
    assert not read_trickle(kind, 40, timeout=60)
