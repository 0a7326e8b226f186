"""What callers ask for, and its JSON. The teller checks the values, and this their types."""

import json
import operator
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, field
from datetime import datetime
from typing import Literal, SupportsIndex
from urllib.parse import quote
from uuid import UUID, uuid4

from ..errors import InvalidArgument
from ..model import reference

WaitFor = Literal["acknowledged", "final", "credited", "settled"]


def new_key() -> str:
    return str(uuid4())


@dataclass(frozen=True)
class Leg:
    """One payee's part of a transfer. The `amount` is in minor units, such as cents."""

    payee: int
    amount: int
    reference: str | bytes | UUID | None = None
    """Up to 16 bytes, shown on both statements."""


@dataclass(frozen=True)
class TransferRequest:
    """One payment of a batch. It keeps its key, so sending the same object again is safe."""

    payer: int
    legs: Sequence[Leg]
    _: KW_ONLY
    key: str = field(default_factory=new_key)
    metadata: object = None
    deadline: datetime | None = None


def encode(request: TransferRequest) -> bytes:
    """An item of a batch. It is encoded once, so that every attempt has the same content."""
    fields = {
        "key": check_name(request.key),
        "from": digits(request.payer),
        "legs": [_encode_leg(leg) for leg in request.legs],
        "metadata": request.metadata,
        "deadline": None if request.deadline is None else timestamp(request.deadline),
    }
    try:
        text = json.dumps(fields, ensure_ascii=False, allow_nan=False, separators=(",", ":"))
        return text.encode()
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"the payment cannot be written as JSON: {error}") from None


def digits(value: int) -> str:
    """`str` would write `Decimal("12")` as 12 minor units, though it may mean 12 dollars."""
    if isinstance(value, bool) or not isinstance(value, SupportsIndex):
        raise InvalidArgument(f"{value!r} is no int; amounts are in minor units, such as cents")
    return str(operator.index(value))


def timestamp(time: datetime) -> str:
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise InvalidArgument(f"{time!r} is not a datetime with a time zone")
    return time.isoformat()


def check_name(name: str) -> str:
    """A key or an id. URLs drop the segments `.` and `..`, so those could not be read back."""
    if not isinstance(name, str) or name in ("", ".", ".."):
        raise InvalidArgument(f"a key or an id is a str other than '', '.' and '..', not {name!r}")
    return name


def segment(name: str) -> str:
    return quote(check_name(name), safe="", errors="surrogatepass")


def _encode_leg(leg: Leg) -> dict[str, str]:
    if not isinstance(leg, Leg):
        raise InvalidArgument(f"{leg!r} is not a Leg")
    fields = {"to": digits(leg.payee), "amount": digits(leg.amount)}
    if isinstance(leg.reference, str):
        fields["reference"] = leg.reference
    elif leg.reference is not None:
        fields["reference"] = reference(leg.reference).hex()
    return fields
