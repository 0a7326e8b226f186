"""The calls that set money aside, and then pay it or give it back."""

from collections.abc import Sequence
from datetime import datetime
from typing import Literal
from urllib.parse import urlencode

from .answers import Hold, HoldPage, Transfer
from .attempts import Steps
from .caller import Caller, Write
from .requests import (
    AccountRef,
    Leg,
    Reference,
    Side,
    WaitFor,
    account_path,
    account_text,
    digits,
    leg_fields,
    optional,
    or_new,
    part_text,
    reference_text,
    segment,
    side_fields,
    terms,
)


def place_hold(
    caller: Caller,
    payer: AccountRef,
    payee: AccountRef,
    amount: int,
    *,
    key: str,
    currency: str | None = None,
    expires_in_s: int | None = None,
    reference: Reference = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Hold]:
    """Sets money aside, by default for seven days. A repeat gives the hold as it was first made."""
    fields = side_fields(Side(payer, payee, amount, currency, reference))
    fields["expires_in_s"] = expires_in_s
    write = Write("/v1/holds", fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Hold, write, key)


def capture(
    caller: Caller,
    hold: str,
    amount: int | Literal["all"] | Sequence[Leg],
    *,
    key: str,
    keep: bool = False,
    by: AccountRef | None = None,
    reference: Reference = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Pays a hold's payee `amount`, or pays legs. The payer gets the rest, unless the hold is to
    `keep` it. With `by`, the hold's payee asks, and the token need cover only that account.
    """
    fields: dict[str, object] = {"reference": reference_text(reference), "keep": keep or None}
    fields["by"] = optional(account_text, by)
    if isinstance(amount, Sequence) and not isinstance(amount, str):
        fields["legs"] = [leg_fields(leg) for leg in amount]
    else:
        fields["amount"] = part_text(amount)
    path = f"/v1/holds/{segment(hold)}/capture"
    write = Write(path, fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Transfer, write, key)


def adjust(
    caller: Caller,
    hold: str,
    amount: int | None = None,
    *,
    expires_in_s: int | None = None,
    key: str | None = None,
    by: AccountRef | None = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Hold]:
    """Sets what a hold has, or how long it lasts. A payee, in `by`, can only reduce either."""
    fields = terms(metadata, deadline) | {"amount": optional(digits, amount)}
    fields |= {"expires_in_s": expires_in_s, "by": optional(account_text, by)}
    write = Write(f"/v1/holds/{segment(hold)}/adjust", fields, wait_for, timeout)
    return caller.write(Hold, write, or_new(key))


def release(
    caller: Caller,
    hold: str,
    *,
    key: str | None = None,
    by: AccountRef | None = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Hold]:
    """Ends a hold by giving all of it back."""
    fields = terms(metadata, deadline) | {"by": optional(account_text, by)}
    write = Write(f"/v1/holds/{segment(hold)}/release", fields, wait_for, timeout)
    return caller.write(Hold, write, or_new(key))


def hold(caller: Caller, id: str, *, timeout: float | None = None) -> Steps[Hold]:
    """A hold as it stands, or how it ended."""
    return caller.read(Hold, f"/v1/holds/{segment(id)}", timeout)


def holds(
    caller: Caller,
    account: AccountRef,
    cursor: str | None = None,
    *,
    limit: int = 100,
    timeout: float | None = None,
) -> Steps[HoldPage]:
    """A page of the account's holds that have not ended."""
    query = {"limit": digits(limit)}
    if cursor is not None:
        query["from"] = cursor
    return caller.read(HoldPage, f"{account_path(account)}/holds?{urlencode(query)}", timeout)
