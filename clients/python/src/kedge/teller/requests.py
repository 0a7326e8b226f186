"""What callers ask for, and its JSON. The teller checks the values, and this their types."""

import json
import operator
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import datetime
from typing import Literal, SupportsIndex, TypeVar
from urllib.parse import quote
from uuid import UUID, uuid4

from ..errors import InvalidArgument
from ..model import PublicKey, is_integer, reference

WaitFor = Literal["acknowledged", "final", "credited", "settled"]
AccountRef = int | str
"""An account's number, or `@` and its name. A sub-account is also `"@name~label"` or `"17~label"`."""
Reference = str | bytes | UUID | None
T = TypeVar("T")

_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def or_new(key: str | None) -> str:
    """Only for a write that sets a state, and so does no more if a program makes it again."""
    return str(uuid4()) if key is None else key


@dataclass(frozen=True)
class Leg:
    """One payee's part of a transfer. The `amount` is in minor units, such as cents."""

    payee: AccountRef
    amount: int
    reference: Reference = None
    """Up to 16 bytes, shown on both statements."""


@dataclass(frozen=True)
class Side:
    """One of the two payments of an exchange."""

    payer: AccountRef
    payee: AccountRef
    amount: int
    currency: str | None
    reference: Reference = None


@dataclass(frozen=True)
class TransferRequest:
    """One payment of a batch. Sending it again with the same key is safe."""

    payer: AccountRef
    legs: Sequence[Leg]
    _: KW_ONLY
    key: str
    currency: str | None = None
    metadata: object = None
    deadline: datetime | None = None


def encode(request: TransferRequest) -> bytes:
    """An item of a batch. It is encoded once, so that every attempt has the same content."""
    fields = {
        "key": check_name(request.key),
        "from": account_text(request.payer),
        "currency": request.currency,
        "legs": [leg_fields(leg) for leg in request.legs],
    }
    return to_json(fields | terms(request.metadata, request.deadline))


class _Null:
    """A null that is sent. A field that is None is left out."""


def _encode_null(value: object) -> None:
    if not isinstance(value, _Null):
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")


_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_encode_null
)


def bound_text(bound: int | Literal["none"] | None) -> object:
    """The bound of a balance. "none" takes it away."""
    return _Null() if bound == "none" else optional(digits, bound)


def to_json(fields: Mapping[str, object]) -> bytes:
    """Leaves out the fields that are None."""
    try:
        return _ENCODER.encode(given(fields)).encode()
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"the request cannot be written as JSON: {error}") from None


def given(fields: Mapping[str, object]) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}


def optional(write: Callable[[T], str], value: T | None) -> str | None:
    return None if value is None else write(value)


def terms(metadata: object, deadline: datetime | None) -> dict[str, object]:
    return {"metadata": metadata, "deadline": None if deadline is None else timestamp(deadline)}


def account_text(account: AccountRef) -> str:
    """Digits in a `str` may be a customer's name, and as a number they would pay a stranger."""
    if isinstance(account, str) and (account.startswith("@") or "~" in account):
        return account
    if not is_integer(account):
        raise InvalidArgument(f"an account is an int, or '@' and a name, not {account!r}")
    return digits(account)


def account_path(account: AccountRef) -> str:
    return f"/v1/accounts/{segment(account_text(account))}"


def part_text(amount: int | str) -> str | None:
    """Only the word means everything, so that an amount that is None by mistake is refused."""
    if not isinstance(amount, str):
        return digits(amount)
    if amount != "all":
        raise InvalidArgument(f"an amount is an int of minor units, or 'all', not {amount!r}")
    return None


def owner_text(owner: str | bytes | None) -> str | None:
    return None if owner is None else str(PublicKey.parse(owner))


def digits(value: SupportsIndex) -> str:
    """`str` would write `Decimal("12")` as 12 minor units, though it may mean 12 dollars."""
    if not is_integer(value):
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


def key_header(key: str) -> bytes:
    """A header loses the spaces at its ends, and cannot hold control characters."""
    if check_name(key).strip(" ") != key or re.search(r"[\x00-\x1f\x7f\ud800-\udfff]", key):
        raise InvalidArgument(f"a key has no control character, or space at an end, as {key!r} has")
    return key.encode()


def reference_text(value: Reference) -> str | None:
    return value if value is None or isinstance(value, str) else reference(value).hex()


def leg_fields(leg: Leg) -> dict[str, object]:
    if not isinstance(leg, Leg):
        raise InvalidArgument(f"{leg!r} is not a Leg")
    to, amount = account_text(leg.payee), digits(leg.amount)
    return {"to": to, "amount": amount, "reference": reference_text(leg.reference)}


def side_fields(side: Side) -> dict[str, object]:
    if not isinstance(side, Side):
        raise InvalidArgument(f"{side!r} is not a Side")
    fields = leg_fields(Leg(side.payee, side.amount, side.reference))
    return fields | {"from": account_text(side.payer), "currency": side.currency}
