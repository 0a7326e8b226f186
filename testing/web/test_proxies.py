"""What proxies do to a teller's calls: they change paths, and put many callers on one connection."""

import json
import posixpath
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from http.client import HTTPConnection
from urllib.parse import quote, unquote, urlsplit

import pytest
import requests
from ledger import PATIENCE, Ledger
from test_teller import Teller, summary

from testing.processes import paused

FLAGS = ["--custodial"]
DATA, HEADERS, RESET, SETTINGS, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 7, 8
END_STREAM, END_HEADERS, ACK, CANCEL = 1, 4, 1, 8
MAX_STREAMS = 1024


def sent_raw(teller: Teller, method: str, path: str) -> tuple[int, str]:
    with closing(HTTPConnection(urlsplit(teller.url).netloc, timeout=PATIENCE)) as connection:
        connection.request(method, path, headers={"Authorization": f"Bearer {teller.token}"})
        response = connection.getresponse()
        body = json.load(response)
    return response.status, body.get("reason", body["status"])


def tidied(path: str) -> str:
    """As nginx passes a path on when it replaces a prefix."""
    return quote(posixpath.normpath(unquote(path)))


def by_body(teller: Teller, call: str, key: str) -> requests.Response:
    body = {"account": "1", "key": key}
    response: requests.Response = teller.call("POST", f"/v1/keys/{call}", json=body)
    return response


@pytest.mark.parametrize("key", ["order-7/capture", "a/cancel", "50%2F50", "Q+z/8==", "a?b#c é"])
def test_a_key_that_pays_is_read_and_not_cancelled_behind_a_proxy(teller: Teller, key: str) -> None:
    assert summary(teller.pay(1, 2, 5, key)) == (200, "credited")
    path = f"/v1/accounts/1/keys/{quote(key, safe='')}"
    assert sent_raw(teller, "GET", tidied(path)) == (200, "credited")
    for passed_on in (path, tidied(path), tidied(unquote(path))):
        assert sent_raw(teller, "POST", f"{passed_on}/cancel") == (400, "malformed")
    for call in ("read", "cancel"):
        assert summary(by_body(teller, call, key)) == (200, "credited")


@pytest.mark.parametrize("key", ["/b", "b/", "b//c", "b/./c", "c/../b", "../../2/keys/b"])
def test_a_key_that_a_proxy_would_turn_into_another_never_pays(teller: Teller, key: str) -> None:
    assert summary(teller.pay(1, 3, 5, key)) == (400, "malformed")
    batch = {"transfers": [{"key": key, "from": "1", "to": "3", "amount": "5"}]}
    assert summary(teller.call("POST", "/v1/transfers/batch", json=batch)) == (400, "malformed")
    sweep = teller.call(
        "POST", "/v1/sweeps", {"Idempotency-Key": key}, json={"from": "1", "to": "3"}
    )
    assert (summary(sweep), teller.gain(3)) == ((400, "malformed"), 0)

    assert sent_raw(teller, "POST", f"/v1/accounts/1/keys/{key}/cancel") == (400, "malformed")
    assert summary(by_body(teller, "read", key)) == (404, "not_found")
    assert summary(by_body(teller, "cancel", key)) == (200, "cancelled")
    # Once such a key is used, as an earlier release let it be, a resend gets its outcome.
    assert summary(teller.pay(1, 3, 5, key)) == (409, "key_cancelled")
    for other in ("b", "b/c"):
        assert summary(by_body(teller, "read", other)) == (404, "not_found")


def test_only_a_path_that_ends_in_cancel_cancels(teller: Teller) -> None:
    for key in ("d", "d%2Fcancel"):
        assert sent_raw(teller, "POST", f"/v1/accounts/1/keys/{key}") == (405, "malformed")
    assert summary(by_body(teller, "read", "d")) == (404, "not_found")


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


class Connection:
    """Just enough of HTTP/2 to choose each frame."""

    def __init__(self, teller: Teller) -> None:
        address = urlsplit(teller.url)
        self.socket = socket.create_connection((address.hostname, address.port), PATIENCE)
        self.reader, self.token = self.socket.makefile("rb"), teller.token
        room = frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + room)
        while self.next_frame()[0] != WINDOW_UPDATE:
            pass
        self.socket.sendall(frame(SETTINGS, ACK, 0))

    def next_frame(self) -> tuple[int, int, bytes]:
        head, flags, _ = struct.unpack(">IBI", self.reader.read(9))
        return head & 255, flags, self.reader.read(head >> 8)

    def payment(self, stream: int, key: str) -> bytes:
        """The first call puts its other headers in the table, and later ones refer to them."""
        shared = {":method": "POST", ":scheme": "http", ":path": "/v1/transfers"}
        shared["authorization"] = f"Bearer {self.token}"
        if stream == 1:
            block = b"".join(b"\x40" + text(name) + text(it) for name, it in shared.items())
        else:
            block = bytes(128 + 61 + position for position in range(len(shared), 0, -1))
        block += b"\0" + text("idempotency-key") + text(f"{key}-{stream}")
        body = json.dumps({"from": str(10 + stream % 50), "to": "9", "amount": "1"}).encode()
        frames = [(HEADERS, END_HEADERS, block), (DATA, 0, body[:9]), (DATA, 0, body[9:])]
        frames.append((DATA, END_STREAM, b""))
        return b"".join(frame(kind, flags, stream, it) for kind, flags, it in frames)

    def await_answers(self, count: int) -> None:
        while count:
            kind, flags, payload = self.next_frame()
            assert kind != GOAWAY or payload[4:8] == bytes(4), payload
            count -= kind == DATA and flags & END_STREAM


def text(string: str) -> bytes:
    """A string of under 255 bytes, in HPACK."""
    length = len(string)
    return bytes([length] if length < 127 else [127, length - 127]) + string.encode()


def paused_teller(ledger: Ledger) -> AbstractContextManager[None]:
    return paused([json.loads((ledger.folder / "teller.json").read_text())["pid"]], ledger.folder)


def test_a_full_connection_of_bodies_in_small_frames_is_answered(
    ledger: Ledger, teller: Teller
) -> None:
    connection, streams = Connection(teller), range(1, 2 * MAX_STREAMS, 2)
    burst = b"".join(connection.payment(it, "burst") for it in streams)
    with closing(connection.socket), ThreadPoolExecutor(1) as sender:
        with paused_teller(ledger):
            sender.submit(connection.socket.sendall, burst)
        connection.await_answers(len(streams))


def test_callers_that_hang_up_do_not_end_the_calls_of_others(
    ledger: Ledger, teller: Teller
) -> None:
    connection, patient, hasty = Connection(teller), range(1, 40, 2), range(41, 240, 2)
    calls = [connection.payment(it, "mixed") for it in [*patient, *hasty]]
    resets = [frame(RESET, 0, it, struct.pack(">I", CANCEL)) for it in hasty]
    with closing(connection.socket):
        with paused_teller(ledger):
            connection.socket.sendall(b"".join(calls + resets))
        connection.await_answers(len(patient))
