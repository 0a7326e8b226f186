"""Entries: several steps, of which all happen or none."""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import datetime
from typing import Literal

from ..errors import InvalidArgument
from .answers import Transfer
from .attempts import Steps
from .caller import Caller, Write
from .requests import (
    AccountRef,
    Reference,
    Side,
    WaitFor,
    account_text,
    bound_text,
    check_name,
    digits,
    given,
    optional,
    owner_text,
    part_text,
    reference_text,
    side_fields,
    terms,
)


@dataclass(frozen=True)
class Pay:
    """Pays `amount`, or as much as the payer has `up_to` a limit."""

    payer: AccountRef
    payee: AccountRef
    amount: int | None = None
    _: KW_ONLY
    up_to: int | Literal["all"] | None = None
    less: Sequence[int] = ()
    """Earlier steps, from 0, whose results are subtracted: what they paid, or a checked balance."""
    currency: str | None = None
    reference: Reference = None
    force: bool = False
    """Whether it passes the payer's limit and a freeze, on the ledger's credit."""


@dataclass(frozen=True)
class Check:
    """Declines the entry unless a balance, without what is held, is within bounds."""

    account: AccountRef
    _: KW_ONLY
    at_least: int | None = None
    at_most: int | None = None


@dataclass(frozen=True)
class PlaceHold:
    """Sets money aside. The answer's `hold` is its id."""

    payer: AccountRef
    payee: AccountRef
    amount: int
    _: KW_ONLY
    currency: str | None = None
    reference: Reference = None
    expires_in_s: int | None = None


@dataclass(frozen=True)
class Capture:
    """Pays from a hold, and ends it unless it is to `keep` the rest."""

    hold: str
    amount: int | Literal["all"]
    _: KW_ONLY
    payee: AccountRef | None = None
    keep: bool = False
    reference: Reference = None
    by: AccountRef | None = None


@dataclass(frozen=True)
class Adjust:
    """Sets what a hold has, or how long it lasts. Zero releases it."""

    hold: str
    amount: int | None = None
    _: KW_ONLY
    expires_in_s: int | None = None
    by: AccountRef | None = None


@dataclass(frozen=True)
class Update:
    """Changes one thing about an account."""

    account: AccountRef
    _: KW_ONLY
    frozen: bool | None = None
    closed: bool | None = None
    owner: str | bytes | None = None
    min: int | None = None
    max: int | Literal["none"] | None = None
    remote_debits: bool | None = None


Step = Pay | Check | PlaceHold | Capture | Adjust | Update


def entry(
    caller: Caller,
    steps: Sequence[Step],
    *,
    key: str,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Runs `steps` in order. Payers beyond the first bucket must have `remote_debits`."""
    fields: dict[str, object] = {"steps": [given(step_fields(step)) for step in steps]}
    write = Write("/v1/entries", fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Transfer, write, key)


def step_fields(step: Step) -> dict[str, object]:
    match step:
        case Pay():
            return {
                "from": account_text(step.payer),
                "to": account_text(step.payee),
                "amount": optional(digits, step.amount),
                "up_to": None if step.up_to is None else part_text(step.up_to) or "all",
                "force": step.force or None,
                "less": list(step.less) or None,
                "currency": step.currency,
                "reference": reference_text(step.reference),
            }
        case Check():
            return {
                "check": account_text(step.account),
                "at_least": optional(digits, step.at_least),
                "at_most": optional(digits, step.at_most),
            }
        case PlaceHold():
            side = Side(step.payer, step.payee, step.amount, step.currency, step.reference)
            fields = side_fields(side)
            return {"hold": fields.pop("from"), "expires_in_s": step.expires_in_s, **fields}
        case Capture():
            return {
                "capture": check_name(step.hold),
                "amount": part_text(step.amount),
                "to": optional(account_text, step.payee),
                "keep": step.keep or None,
                "reference": reference_text(step.reference),
                "by": optional(account_text, step.by),
            }
        case Adjust():
            return {
                "adjust": check_name(step.hold),
                "amount": optional(digits, step.amount),
                "expires_in_s": step.expires_in_s,
                "by": optional(account_text, step.by),
            }
        case Update():
            return {
                "update": account_text(step.account),
                "frozen": step.frozen,
                "closed": step.closed,
                "owner": owner_text(step.owner),
                "min": optional(digits, step.min),
                "max": bound_text(step.max),
                "remote_debits": step.remote_debits,
            }
    raise InvalidArgument(f"{step!r} is no step of an entry")
