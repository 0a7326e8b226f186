"""What tellers answer. The schemas are in a teller's `/v1/openapi.json`."""

from datetime import datetime
from typing import Annotated, Any, Literal

from pydantic import Field

from ..model import AccountId, Amount, Model

Status = Literal["credited", "in_flight", "returned", "partly_returned", "cancelled", "declined"]
Payer = Annotated[AccountId, Field(validation_alias="from")]
Payee = Annotated[AccountId, Field(validation_alias="to")]


class LegOutcome(Model):
    """One payee's part of a transfer, and where its money is."""

    payee: Payee
    amount: Amount
    reference: str | None = None
    status: Literal["credited", "in_flight", "returned", "declined"]


class Transfer(Model):
    """The outcome of a key. Only the status `credited` means that every payee has the money."""

    id: str
    status: Status
    is_final: bool
    replayed: bool
    """Whether the key already had this outcome, perhaps from an earlier attempt of this call."""
    payer: Payer
    reason: str | None = None
    """Why it was declined, such as `insufficient_funds`."""
    leg: int | None = None
    """The position of the leg that had it declined."""
    legs: tuple[LegOutcome, ...] = ()
    """Empty for a cancelled key, and in a read by key."""
    metadata: Any = None


class Account(Model):
    """An account as it stands. `available` is what it can spend."""

    id: AccountId
    balance: Amount
    available: Amount


class StatementLine(Model):
    """One movement of money, and the `balance` just after it."""

    kind: str
    """`debit`, `credit` or `return`. More may be added."""
    transfer: str
    payer: Payer
    payee: Payee
    amount: Amount
    reference: str | None = None
    balance: Amount
    time: datetime
    is_final: bool


class StatementPage(Model):
    """A page of a statement. It can be short, or empty, and still have `more`."""

    lines: tuple[StatementLine, ...]
    brought_forward: Amount | None = None
    next: str
    """The cursor to go on from, now or at any later time."""
    more: bool
    begins_at_restore: bool


class Problem(Model):
    reason: str
    detail: str
    outcome: str
    retry_after_ms: int | None = None
    """Absent if sending the request again will not help."""
    transfer: Transfer | None = None


class BatchError(Model):
    status: Literal["error"]
    error: Problem


class BatchResponse(Model):
    transfers: list[Annotated[Transfer | BatchError, Field(discriminator="status")]]
