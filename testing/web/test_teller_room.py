"""One caller cannot take the room of a teller that the others need."""

import json
import resource
import socket
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from test_teller import FLAGS, summary, teller

__all__ = ["FLAGS", "teller"]


@contextmanager
def connections(teller, count, greeting=b""):
    address = urlsplit(teller.url)
    with ExitStack() as stack:
        opened = []
        for _ in range(count):
            opened.append(
                stack.enter_context(socket.create_connection((address.hostname, address.port)))
            )
            opened[-1].sendall(greeting)
        yield opened


def teller_pid(ledger):
    return json.loads((ledger.folder / "teller.json").read_text())["pid"]


def is_waiting(connection):
    """Whether the teller has neither answered on it nor closed it."""
    try:
        connection.recv(1, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return True
    except ConnectionResetError:
        pass
    return False


def test_bodies_that_give_no_length_and_stall_hold_up_no_other(teller):
    stalled = (
        f"POST /v1/transfers HTTP/1.1\r\nHost: teller\r\nAuthorization: Bearer {teller.token}\r\n"
        "Idempotency-Key: slow\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n"
    )
    with connections(teller, 200, stalled.encode()) as opened:
        answer = teller.call("POST", "/v1/transfers", {"Idempotency-Key": "k"}, data="[]")
        assert "must be a JSON object" in answer.text
        assert all(map(is_waiting, opened))


def test_a_teller_with_no_room_closes_its_oldest_stranger_for_a_new_caller(ledger, teller):
    pid = teller_pid(ledger)
    before = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (400, before[1]))
    try:
        with connections(teller, 450) as opened:
            assert teller.call("GET", "/livez").status_code == 200
            assert [is_waiting(opened[it]) for it in (0, 250)] == [False, True]
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, before)


@pytest.mark.parametrize("body", ["", "null", "null\n"])
def test_null_is_no_body(teller, body):
    answer = teller.call("POST", f"/v1/accounts/1/keys/none-{len(body)}/cancel", data=body)
    assert summary(answer) == (200, "cancelled")


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("transfers", {"from": "1", "to": "2", "amount": "1", "metadata": [{"": 0}] * 400_000}),
        ("transfers/batch", {"transfers": [{"from": "1", "metadata": [{"": 0}] * 400}] * 1000}),
    ],
)
def test_a_body_of_many_small_values_takes_little_more_memory_than_its_text(
    ledger, teller, path, body
):
    def peak_kib():
        status = Path(f"/proc/{teller_pid(ledger)}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0])

    before = peak_kib()
    answer = teller.call("POST", f"/v1/{path}", {"Idempotency-Key": "large"}, json=body)
    assert summary(answer) == (400, "malformed")
    assert peak_kib() - before < 128 << 10
