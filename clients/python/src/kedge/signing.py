"""Keys, and the bytes that they sign, as docs/integrating/paying-by-nonce.md#signing gives them."""

import os
import secrets
import struct
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .errors import InvalidArgument
from .model import Cancellation, Opening, Order, Transfer
from .text import read_text

MAX_BATCH = 4096

Name = Literal["orders", "openings"]
Items = Sequence[Order] | Sequence[Opening]


class Key:
    """A secret key. Its files are those of `kedge key new`."""

    def __init__(self, secret: bytes) -> None:
        if not isinstance(secret, bytes) or len(secret) != 32:
            raise InvalidArgument("a secret key is 32 bytes")
        self._key = Ed25519PrivateKey.from_private_bytes(secret)
        self.public: bytes = self._key.public_key().public_bytes_raw()

    @classmethod
    def generate(cls) -> Self:
        """A new key. Every node refuses its secret as an owner, so no mix-up can publish it."""
        while _is_curve_point(secret := secrets.token_bytes(32)):
            pass
        return cls(secret)

    @classmethod
    def load(cls, path: str | Path) -> Self:
        # Its digits would serve as a secret, which anybody could then spend with.
        if Path(path).suffix == ".pub":
            raise InvalidArgument(f"{path} is named as a public key; give the secret key's file")
        try:
            key = cls(secret := bytes.fromhex(read_text(path)))
        except OSError as error:
            raise InvalidArgument(f"cannot read a key: {error}") from None
        except (ValueError, InvalidArgument):
            raise InvalidArgument(f"{path} is not a key; `kedge key new` makes one") from None
        if _is_curve_point(secret) and (own := _secret_of(secret, Path(path).parent)):
            raise InvalidArgument(f"{path} holds the public key of {own}; give that file")
        return key

    def save(self, path: str | Path) -> None:
        """Writes a new file that only its owner can read. It never replaces one."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            print(self._key.private_bytes_raw().hex(), file=file, flush=True)
            os.fsync(file.fileno())
        if os.name == "posix":
            # Until its folder is synced, a power cut can take the file's name.
            folder = os.open(Path(path).parent, os.O_RDONLY)
            try:
                os.fsync(folder)
            finally:
                os.close(folder)

    def sign(self, ledger_id: bytes, name: Name, items: Items) -> dict[str, Any]:
        """The body of a request that carries these items."""
        signature = self._key.sign(signing_bytes(ledger_id, name, items))
        return {
            name: [item.model_dump(mode="json") for item in items],
            "signer": self.public.hex(),
            "signature": signature.hex(),
        }


def _secret_of(public: bytes, folder: Path) -> Path | None:
    """The `*.key` file in the folder that has this public key, if any."""
    for path in folder.glob("*.key"):
        with suppress(OSError, ValueError, InvalidArgument):
            is_key_sized = 64 <= path.stat().st_size <= 66
            if is_key_sized and Key(bytes.fromhex(read_text(path))).public == public:
                return path
    return None


def _is_curve_point(encoded: bytes) -> bool:
    """Whether the curve's equation has an x for the y that these bytes give, by Euler's criterion."""
    prime = 2**255 - 19
    d = -121665 * pow(121666, -1, prime)
    y = int.from_bytes(encoded, "little") % 2**255
    return pow((y * y - 1) * (d * y * y + 1), (prime - 1) // 2, prime) != prime - 1


def signing_bytes(ledger_id: bytes, name: Name, items: Items) -> bytes:
    if not 1 <= len(items) <= MAX_BATCH:
        raise InvalidArgument(f"one signature covers 1 to {MAX_BATCH} items, not {len(items)}")
    kind = f"kedge/{name}".encode()
    head = bytes([len(kind)]) + kind + ledger_id + struct.pack("<BI", 1, len(items))
    return head + b"".join(_encode(item) for item in items)


def _encode(it: Order | Opening) -> bytes:
    match it:
        case Transfer():
            return struct.pack("<B4Q16s", 0, it.payer, it.nonce, it.payee, it.amount, it.reference)
        case Cancellation():
            return struct.pack("<B2Q", 1, it.payer, it.nonce)
        case Opening():
            return struct.pack("<Q32s", it.account, it.owner)
    raise InvalidArgument(f"{it!r} is neither an order nor an opening")
