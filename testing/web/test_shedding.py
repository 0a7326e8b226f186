"""A teller that has fallen behind turns unread calls away, and answers all that it has taken."""

import json
import re
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from ledger import KEDGE, PATIENCE, Ledger, eventually
from test_proxies import ACK, DATA, END_STREAM, GOAWAY, RESET, Connection, frame
from test_teller import Teller, summary

from testing.processes import paused

FLAGS = ["--custodial"]
PING = 6
CONNECTIONS, STREAMS = 100, range(1, 600, 2)
# Longer than calls may lie unread.
PAUSE_S = 1.2


@pytest.fixture
def lone(ledger: Ledger, teller: Teller, tmp_path: Path) -> Iterator[tuple[Teller, int]]:
    """A teller with one thread, and its process."""
    command = [KEDGE, "teller", "--config", ledger.folder / "teller", "--threads", "1"]
    log = tmp_path / "teller.log"
    with log.open("w") as file:
        process = subprocess.Popen([*command, "--listen", "127.0.0.1:0"], stdout=file, stderr=file)
    with process:
        try:
            url = eventually(lambda: re.search(r"http://\S+", log.read_text()))[0]
            yield Teller(url, teller.token), process.pid
        finally:
            process.kill()


def last_taken(connection: Connection) -> int:
    """Reads until each call that the teller has taken is answered, and gives the last of those."""
    last, answered = STREAMS[-1], 0
    with closing(connection.socket):
        while answered < (last + 1) // 2:
            kind, flags, payload = connection.next_frame()
            assert kind != RESET
            if kind == PING and not flags & ACK:
                connection.socket.sendall(frame(PING, ACK, 0, payload))
            elif kind == GOAWAY:
                named, error = struct.unpack(">II", payload)
                assert not error
                last = min(last, named)
            answered += kind == DATA and flags & END_STREAM
    assert answered == (last + 1) // 2
    return last


def test_late_calls_are_turned_away_with_no_effect_and_probes_are_answered(
    ledger: Ledger, lone: tuple[Teller, int]
) -> None:
    teller, pid = lone
    pinger, *connections = (Connection(teller) for _ in range(1 + CONNECTIONS))
    pinger.socket.sendall(pinger.payment(1, "pinger"))
    payer, probe = (HTTPConnection(urlsplit(teller.url).netloc, timeout=PATIENCE) for _ in range(2))
    for number, connection in enumerate(connections):
        connection.socket.sendall(connection.payment(1, str(number)))
    for plain in payer, probe:
        plain.request("GET", "/livez")
        plain.getresponse().read()
    eventually(lambda: teller.gain(9) == 1 + CONNECTIONS)

    with paused([pid], ledger.folder):
        for number, connection in enumerate(connections):
            calls = (connection.payment(it, str(number)) for it in STREAMS[1:])
            connection.socket.sendall(b"".join(calls))
            if number == 2:
                pinger.socket.sendall(frame(PING, 0, 0, bytes(8)))
        headers = {"Authorization": f"Bearer {teller.token}", "Idempotency-Key": "plain"}
        body = json.dumps({"from": "1", "to": "9", "amount": "1"})
        payer.request("POST", "/v1/transfers", body.encode(), headers)
        probe.request("GET", "/livez")
    # The ping gets its turn only once all the others are in line.
    while pinger.next_frame()[0] != PING:
        pass
    with paused([pid], ledger.folder):
        time.sleep(PAUSE_S)

    with ThreadPoolExecutor(CONNECTIONS) as readers:
        lasts = list(readers.map(last_taken, connections))
    refusal = payer.getresponse()
    assert (refusal.status, refusal.headers["connection"]) == (429, "close")
    assert probe.getresponse().status == 200

    shed = {number: last for number, last in enumerate(lasts) if last < STREAMS[-1]}
    assert shed
    for number, last in shed.items():
        assert summary(teller.key(10 + (last + 2) % 50, f"{number}-{last + 2}"))[0] == 404
    assert summary(teller.key(1, "plain"))[0] == 404
    assert teller.gain(9) <= 1 + sum((it + 1) // 2 for it in lasts)
    metrics = teller.call("GET", "/metrics").text
    assert float(re.findall(r"behind_seconds_total ([\d.]+)", metrics)[0]) > 0
    assert int(re.findall(r"shed_connections_total (\d+)", metrics)[0]) > len(shed)
