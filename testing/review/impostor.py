"""Attacks on the links between nodes, by somebody who has stolen every node's certificate.

A tap stands at a member's address and passes on all that comes. Ahead of a true message it sends
forgeries, made of that message so that they have the right boot, term and height. It has no signing
key, and never lies about replication in a colleague's name, since no promise covers that.
"""

import json
import os
import random
import socket
import ssl
import struct
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from pathlib import Path

from .ledger import committee_of

HELLO_BYTES = 2 + 32 + 8 + 1 + 8 + 5 * 8 + 8
#: Where a hello says what its link carries, and the value for heartbeats, votes, entries and probes.
TRAFFIC_BYTE, CONSENSUS = 2 + 32 + 8, 0
#: A frame is its length, a version, and the index of one of these.
KINDS = [
    "committee", "catch-up", "shard", "main", "verifier", "gossip", "reach", "newest anchor",
    "probe", "relayed", "deposit", "preload",
]  # fmt: skip
#: In place of that index, this marks the operator's switch of level, with which a link begins.
SWITCH = 0xFF
REPLICATION = [*KINDS[:2], "relayed"]
#: In a frame for a shard, the next byte is the index of one of these.
SHARD_KINDS = [
    "endorsement", "want endorsement", "prove", "pulse", "verdict", "proved", "anchors", "pull",
    "receipts", "nudge", "moving", "segment", "want logged", "detour",
    "endorsed", "want main block",
    "certificate",
    "full pulse", "prove streamed", "streamed segment", "preloading",
]  # fmt: skip
#: A segment's frame as far as its height and span, which a flip anywhere in it would seldom hit.
SEGMENT_HEAD_BYTES = 7 + 8 + 4 + 4


def context(folder, node, protocol=ssl.PROTOCOL_TLS_CLIENT):
    tls, own = ssl.SSLContext(protocol), folder / "nodes" / node
    tls.load_cert_chain(own / "certificate.pem", own / "tls.key")
    tls.load_verify_locations(own / "authority.pem")
    tls.verify_mode = ssl.CERT_REQUIRED
    return tls


def receive(stream, count):
    data = b""
    while len(data) < count:
        if not (more := stream.recv(count - len(data))):
            raise ConnectionResetError
        data += more
    return data


def flip(data, start=0):
    """One bit from `start` on."""
    index = random.randrange(min(start, len(data) - 1), len(data))
    return data[:index] + bytes([data[index] ^ 1 << random.randrange(8)]) + data[index + 1 :]


def kind_of(frame):
    def name(names, index):
        return names[index] if index < len(names) else "other"

    kind = "switch" if frame[5] == SWITCH else name(KINDS, frame[5])
    return name(SHARD_KINDS, frame[6]) if kind == "shard" else kind


def peer_address(api, node):
    host, port = api.cluster["nodes"][node].rsplit(":", 1)
    return host, int(port) - 1


class Forger:
    """Sends forgeries in one name, and dials again whenever the node has hung up.

    The true message waits for that handshake, except on a consensus link. A node hangs up on every
    outsider there, so a busy machine would hold heartbeats back for longer and longer.
    """

    def __init__(self, dial: Callable, forged: Counter, is_awaited: bool) -> None:
        self.dial, self.forged, self.is_awaited = dial, forged, is_awaited
        self.thread = ThreadPoolExecutor(1)
        self.stream: ssl.SSLSocket | None = None
        self.last: Future | None = None

    def forge(self, frame: bytes, kind: str) -> None:
        if self.is_awaited or (self.last and self.last.done() and self.stream):
            self.send(frame, kind)
        else:
            self.last = self.thread.submit(self.send, frame, kind)

    def send(self, frame: bytes, kind: str) -> None:
        try:
            self.stream = stream = self.stream or self.dial()[0]
            stream.sendall(frame)
            self.forged[kind] += 1
        except OSError:
            self.stream = None


class Tap:
    """Each has a process of its own. Most forgeries end their link, and five taps that shared one
    interpreter spent so long on handshakes that a busy machine's members could not keep a leader.
    """

    def __init__(self, folder, nodes, node, listener, behind):
        self.nodes, self.node, self.behind, self.forged = nodes, node, tuple(behind), Counter()
        self.listener = socket.socket(fileno=listener)
        self.client = cache(partial(context, Path(folder)))
        self.server = context(Path(folder), node, ssl.PROTOCOL_TLS_SERVER)
        self.server.num_tickets = 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                stream, _ = self.listener.accept()
                threading.Thread(target=self.serve, args=[stream], daemon=True).start()

    def dial(self, name, hello):
        stream = socket.create_connection(self.behind, timeout=2)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream = self.client(name).wrap_socket(stream, server_hostname=self.node)
        stream.sendall(hello)
        return stream, receive(stream, HELLO_BYTES)

    def serve(self, raw):
        with suppress(OSError), ExitStack() as link:
            caller = link.enter_context(self.server.wrap_socket(raw, server_side=True))
            sender = caller.getpeercert()["subjectAltName"][0][1]
            hello, forgers = receive(caller, HELLO_BYTES), {}
            onward, answer = self.dial(sender, hello)
            caller.sendall(answer)

            def forge(name: str, frame: bytes, kind: str) -> None:
                if name not in forgers:
                    dial = partial(self.dial, name, hello)
                    forgers[name] = Forger(dial, self.forged, hello[TRAFFIC_BYTE] != CONSENSUS)
                    link.callback(forgers[name].thread.shutdown, wait=False, cancel_futures=True)
                forgers[name].forge(frame, kind)

            # The same seat of another committee, or any other node at all.
            others = [it for it in self.nodes if it not in (sender, self.node)]
            outsiders = [it for it in others if committee_of(it) != committee_of(self.node)]
            double = random.choice([it for it in outsiders if it[-1] == sender[-1]] or outsiders)
            anybody = random.choice(others)
            while True:
                length = receive(caller, 4)
                frame = length + receive(caller, *struct.unpack("<I", length))
                if (kind := kind_of(frame)).endswith("segment"):
                    head, rest = frame[:SEGMENT_HEAD_BYTES], frame[SEGMENT_HEAD_BYTES:]
                    forge(sender, flip(head, 7) + rest, f"{kind}, misplaced")
                if kind not in REPLICATION:
                    forge(sender, flip(frame, 7), f"{kind}, altered")
                    forge(anybody, frame, f"{kind}, in another's name")
                elif random.random() < 0.1:
                    forge(double, flip(frame, 7), f"{kind}, from outside")
                onward.sendall(frame)


@contextmanager
def tapped(ledger, api, members):
    """Restarts a committee behind taps, and then without them. It gives the forgeries' counts."""
    forged = Counter()
    ledger.stop(*members)
    with ExitStack() as taps:
        for node in members:
            listener, behind = ledger.displace(*peer_address(api, node))
            with listener:
                about = [str(ledger.folder), list(ledger.argv), node, listener.fileno(), behind]
                tap = subprocess.Popen([sys.executable, "-m", __name__, json.dumps(about)],
                                       pass_fds=[listener.fileno()], stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE)  # fmt: skip
            taps.callback(lambda it: forged.update(json.loads(it.communicate()[0])), tap)
            ledger.start(node, "--set", 'listen.peers="{}:{}"'.format(*behind))
        ledger.wait(*members)
        yield forged
        ledger.stop(*members)
    for node in members:
        ledger.start(node)


if __name__ == "__main__":
    tap = Tap(*json.loads(sys.argv[1]))
    sys.stdin.read()
    print(json.dumps(dict(tap.forged)), flush=True)
    os._exit(0)  # Its threads are still in mid-handshake.
