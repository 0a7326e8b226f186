"""What tellers answer. The schemas are in a teller's `/v1/openapi.json`."""

from datetime import datetime
from typing import Annotated, Any, Literal

from pydantic import Field

from ..model import AccountId, Amount, Model

Status = Literal[
    "credited", "in_flight", "returned", "partly_returned", "cancelled", "declined", "done"
]
Payer = Annotated[AccountId, Field(validation_alias="from")]
Payee = Annotated[AccountId, Field(validation_alias="to")]
MaybePayer = Annotated[AccountId | None, Field(validation_alias="from")]
MaybePayee = Annotated[AccountId | None, Field(validation_alias="to")]


class LegOutcome(Model):
    """One payee's part of a transfer, and where its money is."""

    payee: Payee
    amount: Amount
    reference: str | None = None
    status: Literal["credited", "in_flight", "returned", "declined"]
    payer: MaybePayer = None
    """Only the legs of an exchange or an entry have their own payer and currency."""
    currency: str | None = None
    leg_id: str | None = None
    """In a split or an entry, the id that `refund_of`, statements and events give this leg."""
    step: int | None = None
    """In an entry, the position of the step that paid it."""
    hold: str | None = None
    """In an entry, the hold that it was captured from."""


class Transfer(Model):
    """The outcome of a key. Only the status `credited` means that every payee has the money."""

    id: str
    status: Status
    is_final: bool
    replayed: bool
    """Whether the key already had this outcome, perhaps from an earlier attempt of this call."""
    payer: Payer
    kind: str | None = None
    """The call that used the key, such as `capture`. A plain transfer has none."""
    currency: str | None = None
    hold: str | None = None
    refund_of: str | None = None
    refund_unknown: bool = False
    """Whether it claims to be a refund, and history cannot show that it is one."""
    reason: str | None = None
    """Why it was declined, such as `insufficient_funds`."""
    leg: int | None = None
    """The position of the leg that had it declined."""
    step: int | None = None
    """The same for an entry: the position of the step."""
    legs: tuple[LegOutcome, ...] = ()
    """Empty for a cancelled key, and in a read by key."""
    metadata: Any = None


class Account(Model):
    """An account as it stands. `available` is what it can spend, with its overdraft `limit`."""

    id: AccountId
    currency: str | None = None
    """None is the first currency, while that has no code."""
    balance: int
    """It includes what is `held`, and is below zero in an overdraft."""
    held: Amount
    limit: Amount
    available: Amount
    lent: Amount | None = None
    """What another account has lent to it."""
    min: int | None = None
    """The negative of its limit, if the ledger lends that."""
    max: Amount | None = None
    """The most that payments may bring its balance to."""
    remote_debits: bool = False
    """Whether an entry that began in another bucket may debit it."""
    frozen: bool
    closed: bool
    closing: bool = False
    """Whether it is closed, and the leg of an exchange that had begun may still arrive."""
    till_of: AccountId | None = None
    """For a till, the account whose money it keeps."""
    parent: AccountId | None = None
    name: str | None = None
    """A sub-account has a `parent`, and this is its label."""
    owner: str
    replayed: bool = False


class AccountPage(Model):
    """Sub-accounts, by label. With `more`, go on from the cursor `next`."""

    accounts: tuple[Account, ...]
    next: str | None = None
    more: bool


class AccountMetadata(Model):
    metadata: Any = None


class Currency(Model):
    """A kind of money. The first is `XXX`, with 0 decimals, until the operator names it."""

    code: str
    decimals: int
    issuer: AccountId
    is_first: bool


class CurrencyList(Model):
    currencies: tuple[Currency, ...]


class Hold(Model):
    """Money that is set aside, or was."""

    id: str
    status: Literal["held", "captured", "released", "expired"]
    payer: Payer
    payee: MaybePayee = None
    amount: Amount
    currency: str | None = None
    expires_at: datetime | None = None
    ended_at: datetime | None = None
    captured: Amount | None = None
    capture: str | None = None
    """The id of the last transfer that paid from it."""
    captures: tuple[str, ...] = ()
    reference: str | None = None
    metadata: Any = None
    is_partial: bool = False
    """Whether the request that placed it could not be read, so that its terms may be missing."""
    is_final: bool | None = None
    replayed: bool = False


class HoldPage(Model):
    """Holds that have not ended. With `more`, go on from the cursor `next`."""

    holds: tuple[Hold, ...]
    next: str | None = None
    more: bool


class Refunds(Model):
    """The refunds of one leg, with any that were declined. `refundable` is what is left of it."""

    refunds: tuple[Transfer, ...]
    refunded: Amount
    refundable: Amount
    currency: str | None = None


class StatementLine(Model):
    """One movement of money, and the `balance` just after it."""

    kind: str
    """Such as `debit`, `credit`, `return`, `hold` or `release`. More may be added."""
    transfer: str | None = None
    """Only an `issue` has none."""
    leg_id: str | None = None
    payer: Payer
    payee: Payee
    amount: Amount
    reference: str | None = None
    balance: Amount | None = None
    funds: Amount | None = None
    """In place of `balance` on a page that reaches back to an overdraft. It includes the loan."""
    time: datetime
    is_final: bool


class StatementPage(Model):
    """A page of a statement. It can be short, or empty, and still have `more`."""

    lines: tuple[StatementLine, ...]
    currency: str | None = None
    brought_forward: Amount | None = None
    funds_brought_forward: Amount | None = None
    next: str
    """The cursor to go on from, now or at any later time."""
    more: bool
    begins_at_restore: bool
    is_closed: bool | None = None
    """Only with `before`: whether the period will never gain a line."""


class EventData(Model):
    """What happened to `account`. The event's type decides which other fields it has."""

    account: AccountId
    anchored_height: int
    change: int | None = None
    """What it added to the money that the account can spend."""
    currency: str | None = None
    transfer: str | None = None
    leg: int | None = None
    leg_id: str | None = None
    payer: MaybePayer = None
    payee: MaybePayee = None
    amount: Amount | None = None
    reference: str | None = None
    reason: str | None = None
    hold: str | None = None
    refund_of: str | None = None
    refund_unknown: bool = False
    expires_at: datetime | None = None
    owner: str | None = None
    limit: Amount | None = None
    max: Amount | None = None
    """The new ceiling. In `account.configured`, None with no `remote_debits` takes it away."""
    remote_debits: bool | None = None
    metadata: Any = None


class Event(Model):
    """Something final that happened to one account. Its `id` is also the cursor after it."""

    id: str
    type: str
    """Such as `transfer.credited`. More may be added."""
    timestamp: datetime
    data: EventData


class EventPage(Model):
    """Events in order. Save `next` with your own changes, and go on from it at any later time."""

    events: tuple[Event, ...]
    next: str
    more: bool


class Problem(Model):
    reason: str
    detail: str
    outcome: str
    retry_after_ms: int | None = None
    """Absent if sending the request again will not help."""
    transfer: Transfer | None = None
    kept_from: str | None = Field(default=None, validation_alias="from")
    """Where what is left of a pruned statement begins."""
    effect: str | None = None


class BatchError(Model):
    status: Literal["error"]
    error: Problem


class BatchResponse(Model):
    transfers: list[Annotated[Transfer | BatchError, Field(discriminator="status")]]
