"""Members and verifiers sign false headers with their real keys, and offer them for anchoring."""

import random
import struct
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..evidence import VERSION, digest
from ..ledger import counters
from ..promises.liars import send_as
from ..promises.timing import within
from ..rpc import Rpc
from .trial import Trial, report, tried

MEMBERS = ["shard-0-0", "shard-0-1", "shard-0-2"]
HEADER_BYTES = 338
#: Where a header has its state, and some fields of that.
STATE, HEIGHT, BUCKETS, BALANCES = slice(64, 210), slice(66, 74), slice(106, 138), slice(170, 178)

#: A seat or a verifier's number, and the node whose key signs in that name.
Signers = list[tuple[int, str]]
THREE: Signers = list(enumerate(MEMBERS))
TWO: Signers = [(0, "main-0"), (1, "main-1")]


class Forger:
    def __init__(self, trial: Trial) -> None:
        self.ledger, self.rpc = trial.ledger, Rpc(trial.ledger.cluster_file, trial.record)
        self.ledger_id = bytes.fromhex(self.rpc.ledger_id)

    def newest(self) -> bytes:
        """Shard 0's last anchored header."""
        leader = self.ledger.status()["main"]["leader"] or "main-0"
        cut = self.rpc.read(None, "Node/Ask", {"cut": {}}, node=leader)["cut"]
        return bytes.fromhex(cut["anchors"][0])[1:][:HEADER_BYTES]

    def sign(self, node: str, name: bytes, body: bytes) -> bytes:
        secret = bytes.fromhex((self.ledger.folder / f"nodes/{node}/node.key").read_text())
        signed = bytes([len(name)]) + name + self.ledger_id + VERSION + body
        return Ed25519PrivateKey.from_private_bytes(secret).sign(signed)

    def offer(self, header: bytes, members: Signers, verifiers: Signers) -> None:
        accepted = digest(b"kedge/header", VERSION + header) + b"\1"
        candidate = header + struct.pack("<I", len(members))
        for seat, node in members:
            candidate += bytes([seat]) + self.sign(node, b"kedge/header", header)
        candidate += struct.pack("<I", len(verifiers))
        for number, node in verifiers:
            candidate += accepted + struct.pack("<H", number)
            candidate += self.sign(node, b"kedge/finding", accepted)
        for node in self.ledger.members("main"):
            send_as(self.rpc, MEMBERS[0], node, "main", b"\0" + candidate, 30)


def false_header(last: bytes, minted: int = 0, ahead: int = 1) -> bytes:
    """It follows `last`, and has other accounts, which no owner has signed for."""
    header = bytearray(last)
    header[32:64] = digest(b"kedge/state", VERSION + last[STATE])
    header[BUCKETS] = random.randbytes(32)
    for field, more in (HEIGHT, ahead), (BALANCES, minted):
        header[field] = struct.pack("<Q", int.from_bytes(last[field], "little") + more)
    return bytes(header)


def three_members_sign_a_theft(trial: Trial) -> None:
    """The last offer has two verifiers too. It must be anchored, or no offer has shown anything."""
    too_few: list[tuple[Signers, Signers]] = [
        (THREE, []),
        (THREE, TWO[:1]),
        (THREE, TWO[:1] * 2),
        (THREE, [(0, "main-0"), (1, "main-0")]),
        (THREE, [(0, "main-0"), (1, MEMBERS[1])]),
        (THREE, THREE[:2]),
        (THREE[:2], TWO),
        ([(seat, f"shard-1-{seat}") for seat in range(3)], TWO),
    ]
    with trial.running(2) as ledger:
        ledger.insist("pay", 2, 4, 1, "--wait", "final")
        last = (forger := Forger(trial)).newest()
        for members, verifiers in too_few:
            for minted in (0, 1000):
                forger.offer(header := false_header(last, minted), members, verifiers)
                time.sleep(1)
                got = minted, members, verifiers
                trial.expect("D82", forger.newest() != header, "a false header was anchored", got)
        done = ledger.cli("audit")
        trial.expect("D82", not done.returncode, "the audit failed", done.stdout + done.stderr)

        headers = []
        for minted in (1000, 0):
            headers.append(false_header(last, minted))
            forger.offer(headers[-1], THREE, TWO)
            time.sleep(3)
        tried(within(60, lambda: forger.newest() in headers), "anchor for five signers")
        done = ledger.cli("audit", "--timeout", 10)
        trial.expect("D82", done.returncode, "the audit passed", done.stdout + done.stderr)


def a_member_and_a_verifier_lie(trial: Trial) -> None:
    """Under load they offer a false header for each height ahead of the true one, until stopped."""
    with trial.running(2) as ledger:
        ledger.insist("pay", 2, 4, 1, "--wait", "final")
        forger, end = Forger(trial), time.monotonic() + 15
        load = trial.bench("--workload", "peak", "--rate", 200, "--seconds", 25, "--check")
        while time.monotonic() < end:
            last = forger.newest()
            for ahead in range(1, 5):
                members = [(seat, MEMBERS[0]) for seat in range(3)]
                forger.offer(false_header(last, 0, ahead), members, [(0, "main-0"), (1, "main-0")])
        tried(
            counters(ledger.status()["main"])["main-1"]["candidates_refused"], "lie that was heard"
        )
        ledger.stop(MEMBERS[0], "main-0")
        found = report(load)
        got = found["check"]["ok"], found["credited"], found["offered"]
        trial.expect("D52", got[0] and got[1] == got[2], "the lies cost more than time", got)


TRIALS = [three_members_sign_a_theft, a_member_and_a_verifier_lie]
