"""A checker of evidence, written from docs/integrating/evidence.md alone. It spells a claim as HTTP does."""

import json
import subprocess
import tempfile
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .books import BUCKETS

VERSION = b"\1"
KINDS = dict(enumerate("opened cancelled declined paid sent received handed_over adopted".split()))
KINDS |= {13: "debited", 14: "resolved"}
BINDING, CARRIED = 1 << 47, 1 << 46
MARKS = {"sent": BINDING} | dict.fromkeys(["received", "debited", "resolved"], BINDING | CARRIED)
HAS_DEBTS = 8192


def require(holds):
    if not holds:
        raise ValueError("this is not evidence")


def digest(name, data):
    return blake3(data, key=name.ljust(32, b"\0")).digest()


def leaf(name, fields):
    encoded = VERSION + fields
    if len(encoded) < 64:
        return digest(name, encoded.ljust(63, b"\0") + bytes([len(encoded)]))
    return digest(name, encoded + b"\0")


def root(path, top):
    position, siblings = path
    for level, sibling in enumerate(siblings):
        pair = sibling + top if position >> level & 1 else top + sibling
        top = digest(b"\xff" * 32, pair) if any(pair) else top
    return digest(b"\xfe" * 32, bytes([len(siblings)]) + top)


class Reader:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def take(self, count):
        self.offset += count
        require(self.offset <= len(self.data))
        return self.data[self.offset - count : self.offset]

    def number(self, size=8, below=None):
        number = int.from_bytes(self.take(size), "little")
        require(below is None or number < below)
        return number

    def choice(self, names):
        return names[self.number(1, len(names))]

    def account(self):
        return self.number(8, 2**40)

    def path(self):
        position, depth = self.number(4), self.number(4, 33)
        require(position < 2**depth)
        return position, [self.take(32) for _ in range(depth)]

    def ticket(self):
        shards = {it: self.number(2, 1024) for it in ("source", "destination")}
        return shards | {"sequence": self.number()}

    def transfer(self, marks):
        payer = self.number() & ~marks
        require(payer < 2**40)
        order = {"payer": payer, "nonce": self.number(), "payee": self.account()}
        return order | {"amount": str(self.number()), "reference": self.take(16).hex()}

    def record(self):
        require(kind := KINDS.get(self.number(1)))
        record = {"kind": kind}
        if kind == "opened":
            return record | {"account": self.account(), "owner": self.take(32).hex()}
        if kind == "cancelled":
            return record | {"payer": self.account(), "nonce": self.number()}
        if kind in ("handed_over", "adopted"):
            record |= {"bucket": self.number(2, BUCKETS), "epoch": self.number()}
            record |= {"root": self.take(32).hex(), "total": str(self.number())}
            return record | {"ticket": self.ticket()}
        if kind == "received":
            record["is_return"] = self.choice([False, True])
        record["transfer"] = self.transfer(MARKS.get(kind, 0))
        if kind == "declined":
            record["reason"] = self.choice(
                ["insufficient_funds", "no_such_payee", "destination_busy"]
            )
        if kind in ("sent", "received"):
            record["ticket"] = self.ticket()
        if kind == "debited":
            record |= {"account": self.account(), "key": self.take(16).hex()}
            # The shard, the block and the position of the entry's first record.
            self.take(2 + 8 + 4)
        if kind in ("received", "resolved"):
            record["delivery"] = self.choice(["credited", "returned", "refunded", "forwarded"])
            if record["delivery"] in ("returned", "forwarded"):
                record["onward"] = self.ticket()
        return record

    def header(self):
        """Its bytes, whose state is longer once debts are allowed, and its shard."""
        header = self.take(338)
        has_debts, shard = divmod(Reader(header[64:]).number(2), HAS_DEBTS)
        require(has_debts < 2 and shard < 1024)
        return header + self.take(32 * has_debts), shard

    def record_claim(self):
        """The claim, its position, and the header's `records` that it makes."""
        claim, fields, path = self.record(), self.data[1 : self.offset], self.path()
        return claim, path[0], root(path, leaf(b"kedge/record", fields))

    def balance_claim(self):
        """The same, and the header's `buckets`."""
        account, holding = self.account(), self.take(48)
        account_path, total, path = self.path(), self.take(8), self.path()
        require((account_path[0], path[0]) == divmod(account, BUCKETS))
        bucket = root(account_path, leaf(b"kedge/account", holding)) + total
        fields = Reader(holding)
        claim = {"account": account, "owner": fields.take(32).hex()}
        claim |= {"balance": str(fields.number()), "nonce": fields.number()}
        return claim, path[0], root(path, leaf(b"kedge/bucket", bucket))


def shown(genesis, evidence, is_balance):
    reader, ledger_id = Reader(evidence), digest(b"kedge/genesis", genesis)
    require(reader.take(1) == VERSION)
    claim, index, top = reader.balance_claim() if is_balance else reader.record_claim()
    (header, shard), newest = reader.header(), reader.number(1, 2)
    listed_path, main = reader.path(), reader.take(168)
    require(top == (header[106:138] if is_balance else header[-96:-64]))
    require(
        root(listed_path, leaf(b"kedge/listed-header", header + bytes([newest]))) == main[72:104]
    )
    require(main[:32] == ledger_id and reader.number(4) == 3)
    last = -1
    for _ in range(3):
        has_mandate, seat = divmod(reader.number(1), 128)
        require(last < (last := seat) < 5)
        signature, key = reader.take(64), genesis[65 + 32 * seat :][:32]
        if has_mandate:
            edition, key = reader.take(8), reader.take(32)
            succession = VERSION + bytes([0, seat]) + edition + key
            operator = Ed25519PublicKey.from_public_bytes(genesis[33:65])
            operator.verify(reader.take(64), b"\x10kedge/succession" + ledger_id + succession)
        signed = b"\x10kedge/main-block" + ledger_id + VERSION + main
        Ed25519PublicKey.from_public_bytes(key).verify(signature, signed)
    require(reader.offset == len(evidence))
    return {
        "claim": claim, "shard": shard, "block": Reader(header[66:]).number(), "index": index,
        "height": Reader(main[32:]).number(), "newest": newest,
    }  # fmt: skip


@dataclass(frozen=True)
class Verifier:
    """Says what evidence shows, if anything, in two ways that share no code."""

    kedge: Path
    genesis: Path

    @cache
    def by_document(self, digits):
        for is_balance in (False, True):
            with suppress(ValueError, InvalidSignature):
                return shown(self.genesis.read_bytes(), bytes.fromhex(digits), is_balance)
        return None

    @cache
    def by_command(self, digits):
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(bytes.fromhex(digits))
            command = [self.kedge, "verify", file.name, "--genesis", self.genesis, "--json"]
            done = subprocess.run(command, capture_output=True)
        # Valid evidence of money that its payee is not shown to have exits 3 or 5.
        return done.returncode in (0, 3, 5) and json.loads(done.stdout)
