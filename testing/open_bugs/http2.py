"""Just enough of HTTP/2 to make one call, and to decide what to send and take."""

import socket
from collections.abc import Iterator

from .caller import Caller
from .waiting import TIMEOUT_S

DATA, HEADERS, RESET, SETTINGS, PING = 0, 1, 3, 4, 6
END_STREAM = ACK = 1
END_HEADERS = 4
INITIAL_WINDOW_SIZE = 4


class Call:
    """It has sent its headers. The server may send `window` bytes of the answer's body."""

    def __init__(
        self, caller: Caller, method: str, path: str, window: int = 65535, **fields: str
    ) -> None:
        host, port = caller.address.split(":")
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_S)
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, INITIAL_WINDOW_SIZE.to_bytes(2) + window.to_bytes(4), stream=0)
        head = {":method": method, ":scheme": "http", ":authority": host, ":path": f"/v1/{path}"}
        head["authorization"] = f"Bearer {caller.token}"
        head |= {name.replace("_", "-"): value for name, value in fields.items()}
        block = b"".join(b"\0" + literal(name) + literal(value) for name, value in head.items())
        self.send(HEADERS, END_HEADERS | (END_STREAM if method == "GET" else 0), block)

    def send(self, kind: int, flags: int, payload: bytes, stream: int = 1) -> None:
        head = len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4)
        self.socket.sendall(head + payload)

    def frames(self) -> Iterator[tuple[int, int]]:
        """The kinds and flags of the call's frames, until the connection ends."""
        with self.socket.makefile("rb", buffering=0) as file:

            def take(size: int) -> bytes:
                taken = b""
                while len(taken) < size and (more := file.read(size - len(taken))):
                    taken += more
                return taken

            while len(head := take(9)) == 9:
                kind, flags, payload = head[3], head[4], take(int.from_bytes(head[:3]))
                if int.from_bytes(head[5:]):
                    yield kind, flags
                elif kind in (SETTINGS, PING) and not flags & ACK:
                    self.send(kind, ACK, payload if kind == PING else b"", stream=0)


def literal(text: str) -> bytes:
    """A string as HPACK has it, with no compression."""
    if len(text) < 127:
        return bytes([len(text)]) + text.encode()
    high, low = divmod(len(text) - 127, 128)
    return bytes([127, low | 128, high] if high else [127, low]) + text.encode()
