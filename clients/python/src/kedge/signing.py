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
from .model import Cancellation, Opening, Order, PublicKey, Transfer
from .text import read_text

MAX_BATCH = 4096
SECRET_MARK = "secret:"

Name = Literal["orders", "openings"]
Items = Sequence[Order] | Sequence[Opening]


class Key:
    """A secret key. Its files are those of `kedge key new`."""

    def __init__(self, secret: bytes) -> None:
        if not isinstance(secret, bytes) or len(secret) != 32:
            raise InvalidArgument("a secret key is 32 bytes")
        self._key = Ed25519PrivateKey.from_private_bytes(secret)
        self._public = PublicKey(self._key.public_key().public_bytes_raw())
        self._doubtful_file: str | Path | None = None

    @property
    def public(self) -> PublicKey:
        """The owner to give accounts to. A file that may hold a public key gives none, but signs."""
        if self._doubtful_file:
            raise InvalidArgument(
                f"{self._doubtful_file} seems to hold a public key. If it is a secret key, keep it "
                f"in a file NAME.key of mode 600, or write `{SECRET_MARK}` before its digits"
            )
        return self._public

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
            text = read_text(path)
        except (OSError, ValueError) as error:
            raise InvalidArgument(f"cannot read a key: {error}") from None
        if text.lstrip().startswith(PublicKey.MARK):
            raise InvalidArgument(f"{path} holds a public key; give the secret key's file")
        try:
            key = cls(secret := _digits(text))
        except (ValueError, InvalidArgument):
            raise InvalidArgument(f"{path} is not a key; `kedge key new` makes one") from None
        if _is_curve_point(secret) and (own := _secret_of(secret, Path(path).parent)):
            raise InvalidArgument(f"{path} holds the public key of {own}; give that file")
        if SECRET_MARK not in text and not _is_kept_as_secret(path) and _is_public_key(secret):
            key._doubtful_file = path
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
            name: [item.model_dump(mode="json", exclude={"salt", "is_bill", "rests_on"}) for item in items],
            "signer": self._public.hex(),
            "signature": signature.hex(),
        }


def _is_kept_as_secret(path: str | Path) -> bool:
    file = Path(path)
    return file.suffix == ".key" and (os.name != "posix" or file.stat().st_mode & 0o077 == 0)


def _digits(text: str) -> bytes:
    return bytes.fromhex(text.strip().removeprefix(SECRET_MARK))


def _secret_of(public: bytes, folder: Path) -> Path | None:
    """The `*.key` file in the folder that has this public key, if any."""
    for path in folder.glob("*.key"):
        with suppress(OSError, ValueError, InvalidArgument):
            is_key_sized = 64 <= path.stat().st_size < 80
            if is_key_sized and Key(_digits(read_text(path))).public == public:
                return path
    return None


def _is_curve_point(encoded: bytes) -> bool:
    """Whether the curve's equation has an x for the y that these bytes give, by Euler's criterion."""
    prime = 2**255 - 19
    d = -121665 * pow(121666, -1, prime)
    y = int.from_bytes(encoded, "little") % 2**255
    return pow((y * y - 1) * (d * y * y + 1), (prime - 1) // 2, prime) != prime - 1


def _is_public_key(encoded: bytes) -> bool:
    """Whether they give a point of the curve's prime order, as 1 in 16 of all values do."""
    prime, order = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
    y = int.from_bytes(encoded, "little") % 2**255 % prime
    if y in (1, prime - 1) or not _is_curve_point(encoded):
        return False
    # Montgomery's ladder multiplies the point by that order. A z of 0 is the neutral point.
    u = (1 + y) * pow(1 - y, -1, prime) % prime
    points = [(1, 0), (u, 1)]
    for bit in map(int, f"{order:b}"):
        (x, z), (other_x, other_z) = points[bit], points[1 - bit]
        total = (x * other_x - z * other_z) ** 2, u * (x * other_z - z * other_x) ** 2
        double = (x * x - z * z) ** 2, 4 * x * z * (x * x + 486662 * x * z + z * z)
        points[1 - bit] = total[0] % prime, total[1] % prime
        points[bit] = double[0] % prime, double[1] % prime
    return points[0][1] == 0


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
