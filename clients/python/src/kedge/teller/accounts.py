"""The calls that open, change and read accounts."""

from datetime import datetime
from typing import Any, Literal
from urllib.parse import urlencode

from .answers import Account, AccountMetadata, AccountPage, Currency, CurrencyList, StatementPage
from .attempts import Steps
from .caller import Caller, Write, or_raise
from .outcomes import Outcome
from .requests import (
    AccountRef,
    WaitFor,
    account_path,
    account_text,
    bound_text,
    digits,
    given,
    optional,
    or_new,
    owner_text,
    terms,
    timestamp,
)


def open_account(
    caller: Caller,
    name: str,
    *,
    parent: AccountRef | None = None,
    currency: str | None = None,
    owner: str | bytes | None = None,
    remote_debits: bool = False,
    metadata: object = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Account]:
    """Opens the account `@name`, or gives the one that has the name. The name is its key.

    With a `parent` it opens the sub-account `parent~name`.
    """
    fields = {"name": name, "currency": currency, "owner": owner_text(owner), "metadata": metadata}
    fields["parent"] = optional(account_text, parent)
    fields["remote_debits"] = remote_debits or None
    outcome, write = Outcome[Account](None), Write("/v1/accounts", fields, wait_for, timeout)
    yield from caller.attempt_write(outcome, Account, write)
    return or_raise(outcome.of_write())


def update_account(
    caller: Caller,
    account: AccountRef,
    *,
    frozen: bool | None = None,
    closed: bool | None = None,
    owner: str | bytes | None = None,
    limit: int | None = None,
    lender: AccountRef | None = None,
    lent: int | None = None,
    min: int | None = None,
    max: int | Literal["none"] | None = None,
    remote_debits: bool | None = None,
    key: str | None = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Account]:
    """Freezes, closes or rekeys an account, or sets its bounds: all of these or none.

    `max` is its ceiling. With `remote_debits`, an entry that began in another bucket may debit it.
    `lender` lends or is repaid, in place of the float or of whoever history shows to be owed.
    With `lent`, the ledger takes that loan over. `min` is a limit on the ledger's credit, negated.
    """
    fields: dict[str, object] = {"frozen": frozen, "closed": closed, "owner": owner_text(owner)}
    fields |= {"min": optional(digits, min), "lent": optional(digits, lent)}
    fields |= {"max": bound_text(max), "remote_debits": remote_debits}
    fields["limit"] = None if limit is None else digits(limit)
    fields["lender"] = None if lender is None else account_text(lender)
    write = Write(
        account_path(account), fields | terms(metadata, deadline), wait_for, timeout, "PATCH"
    )
    return caller.write(Account, write, or_new(key))


def currencies(caller: Caller, *, timeout: float | None = None) -> Steps[tuple[Currency, ...]]:
    """Every currency. A call that names none means the first."""
    return (yield from caller.read(CurrencyList, "/v1/currencies", timeout)).currencies


def account(caller: Caller, account: AccountRef, *, timeout: float | None = None) -> Steps[Account]:
    """An account as it stands."""
    return caller.read(Account, account_path(account), timeout)


def sub_accounts(
    caller: Caller,
    parent: AccountRef,
    cursor: str | None = None,
    *,
    limit: int = 100,
    timeout: float | None = None,
) -> Steps[AccountPage]:
    """A page of an account's sub-accounts."""
    query = given({"parent": account_text(parent), "limit": digits(limit), "from": cursor})
    return caller.read(AccountPage, f"/v1/accounts?{urlencode(query)}", timeout)


def account_metadata(
    caller: Caller, account: AccountRef, *, timeout: float | None = None
) -> Steps[Any]:
    """The metadata that an account was opened with."""
    path = f"{account_path(account)}/metadata"
    return (yield from caller.read(AccountMetadata, path, timeout)).metadata


def statement(
    caller: Caller,
    account: AccountRef,
    cursor: str | None = None,
    *,
    limit: int = 100,
    order: Literal["asc", "desc"] = "asc",
    since: datetime | None = None,
    before: datetime | None = None,
    timeout: float | None = None,
) -> Steps[StatementPage]:
    """A page of up to 1,000 lines. For the next, repeat the call with its `next` as `cursor`."""
    query = {"limit": digits(limit), "order": order}
    if cursor is not None:
        query["from"] = cursor
    if since is not None:
        query["since"] = timestamp(since)
    if before is not None:
        query["before"] = timestamp(before)
    path = f"{account_path(account)}/statement?{urlencode(query)}"
    return caller.read(StatementPage, path, timeout)
