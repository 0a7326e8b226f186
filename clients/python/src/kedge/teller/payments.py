"""The calls that pay, and those that ask what became of a payment."""

from collections.abc import Iterable, Sequence
from datetime import datetime
from typing import Literal

from ..errors import BatchFailed, InvalidArgument, KedgeError, ReadFailed
from .answers import BatchError, BatchResponse, Problem, Refunds, Transfer
from .attempts import Attempts, Steps, no_answer
from .caller import Caller, Write, keeping_keys, or_raise, wait_fields
from .outcomes import Outcome
from .requests import (
    AccountRef,
    Leg,
    Reference,
    Side,
    TransferRequest,
    WaitFor,
    account_text,
    check_name,
    digits,
    encode,
    part_text,
    reference_text,
    segment,
    side_fields,
    terms,
    to_json,
)

MAX_BATCH = 1000


def pay(
    caller: Caller,
    payer: AccountRef,
    payee: AccountRef,
    amount: int,
    *,
    key: str,
    currency: str | None = None,
    reference: Reference = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Pays `amount` minor units, once for each `key` of the payer's, or raises."""
    legs = [Leg(payee, amount, reference)]
    return split(
        caller,
        payer,
        legs,
        key=key,
        currency=currency,
        metadata=metadata,
        deadline=deadline,
        wait_for=wait_for,
        timeout=timeout,
    )


def split(
    caller: Caller,
    payer: AccountRef,
    legs: Sequence[Leg],
    *,
    key: str,
    currency: str | None = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Pays up to 64 legs under one key, or raises. The debits happen all or none."""
    request = TransferRequest(
        payer, legs, key=key, currency=currency, metadata=metadata, deadline=deadline
    )
    [result] = yield from _pay_all(caller, [request], wait_for, timeout)
    return or_raise(result)


def pay_batch(
    caller: Caller,
    requests: Iterable[TransferRequest],
    *,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[list[Transfer]]:
    """Makes up to 1,000 independent payments. It raises `BatchFailed` unless all succeed."""
    results = yield from _pay_all(caller, list(requests), wait_for, timeout)
    transfers = [it for it in results if isinstance(it, Transfer)]
    if len(transfers) < len(results):
        raise BatchFailed(results)
    return transfers


def sweep(
    caller: Caller,
    payer: AccountRef,
    payee: AccountRef,
    *,
    key: str,
    currency: str | None = None,
    reference: Reference = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Pays all that `payer` has, apart from what is held or lent. Of nothing, it has no legs."""
    fields = {"from": account_text(payer), "to": account_text(payee), "currency": currency}
    fields["reference"] = reference_text(reference)
    write = Write("/v1/sweeps", fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Transfer, write, key)


def exchange(
    caller: Caller,
    *,
    sell: Side,
    buy: Side,
    key: str,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """The customer pays `sell` and the dealer pays `buy`. Both are debited, or neither."""
    fields = {"sell": side_fields(sell), "buy": side_fields(buy)}
    write = Write("/v1/exchanges", fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Transfer, write, key)


def refund(
    caller: Caller,
    transfer: str,
    amount: int | Literal["all"],
    *,
    leg: int | None = None,
    force: bool = False,
    key: str,
    reference: Reference = None,
    metadata: object = None,
    deadline: datetime | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Pays back part of one leg, or all that is left of it. The key is that leg's payee's."""
    fields: dict[str, object] = {"leg": leg, "amount": part_text(amount), "force": force or None}
    fields["reference"] = reference_text(reference)
    path = f"/v1/transfers/{segment(transfer)}/refunds"
    write = Write(path, fields | terms(metadata, deadline), wait_for, timeout)
    return caller.write(Transfer, write, key)


def refunds(
    caller: Caller, transfer: str, *, leg: int | None = None, timeout: float | None = None
) -> Steps[Refunds]:
    """The refunds of one leg, and what is left of it."""
    query = "" if leg is None else f"?leg={digits(leg)}"
    return caller.read(Refunds, f"/v1/transfers/{segment(transfer)}/refunds{query}", timeout)


def cancel(
    caller: Caller,
    payer: AccountRef,
    key: str,
    *,
    hold: str | None = None,
    wait_for: WaitFor = "settled",
    timeout: float | None = None,
) -> Steps[Transfer]:
    """Returns once it is certain that `key` pays nobody. It raises `TooLate` if it has paid.

    For a call with `by`, give that account in place of the payer, and the `hold`.
    """
    write = Write("/v1/keys/cancel", _key_fields(payer, key, hold), wait_for, timeout)
    outcome = Outcome[Transfer](key)
    yield from caller.attempt_write(outcome, Transfer, write)
    return or_raise(outcome.of_cancellation())


def find(
    caller: Caller,
    payer: AccountRef,
    key: str,
    *,
    hold: str | None = None,
    timeout: float | None = None,
) -> Steps[Transfer | None]:
    """The key's outcome, whatever its status. After None, an attempt may still arrive."""
    body = to_json(_key_fields(payer, key, hold))
    try:
        return (yield from caller.read(Transfer, "/v1/keys/read", timeout, body))
    except ReadFailed as error:
        if error.reason == "not_found":
            return None
        raise


def transfer(caller: Caller, id: str, *, timeout: float | None = None) -> Steps[Transfer]:
    """A transfer with its legs and metadata, whatever its status."""
    return caller.read(Transfer, f"/v1/transfers/{segment(id)}", timeout)


def _pay_all(
    caller: Caller, requests: list[TransferRequest], wait_for: WaitFor, timeout: float | None
) -> Steps[list[Transfer | KedgeError]]:
    """Sends the payments, and then again those that have no outcome yet."""
    if len(requests) > MAX_BATCH:
        raise InvalidArgument(f"a batch has up to {MAX_BATCH} payments, not {len(requests)}")
    attempts = caller.attempts(timeout)
    items = {Outcome[Transfer](it.key): encode(it) for it in requests}
    due = list(items)
    with keeping_keys(due):
        while due:
            answers = yield from _send_batch(attempts, [items[it] for it in due], wait_for)
            for outcome, answer in zip(due, answers, strict=True):
                outcome.note(answer)
            due[:] = [it for it in due if it.retry_after_ms is not None]
            pause_ms = max((it.retry_after_ms or 0 for it in due), default=None)
            if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                break
    return [it.of_write() for it in items]


def _send_batch(
    attempts: Attempts, items: list[bytes], wait_for: WaitFor
) -> Steps[list[Transfer | Problem]]:
    body = b'{"transfers":[%s],%s}' % (b",".join(items), wait_fields(wait_for, attempts))
    answer = yield from attempts.send(BatchResponse, "/v1/transfers/batch", body)
    if isinstance(answer, Problem):
        return [answer] * len(items)
    if len(answer.transfers) != len(items):
        return [no_answer("the answer does not have one result for each payment")] * len(items)
    return [it.error if isinstance(it, BatchError) else it for it in answer.transfers]


def _key_fields(payer: AccountRef, key: str, hold: str | None) -> dict[str, object]:
    """They go in the body, since a proxy may change a path."""
    fields: dict[str, object] = {"account": account_text(payer), "key": check_name(key)}
    return fields if hold is None else fields | {"hold": hold}
