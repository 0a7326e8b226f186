"""Every call to a teller, written once for the blocking client and the asynchronous one."""

import json
import re
from collections.abc import Iterable, Sequence
from datetime import datetime
from typing import Literal
from urllib.parse import urlencode
from uuid import UUID

import httpx

from ..errors import BatchFailed, InvalidArgument, KedgeError, ReadFailed
from .answers import Account, BatchError, BatchResponse, Problem, StatementPage, Transfer
from .attempts import Attempts, M, Steps, Tellers, no_answer
from .outcomes import Outcome
from .requests import Leg, TransferRequest, WaitFor, digits, encode, new_key, segment, timestamp

MAX_BATCH = 1000


class Calls:
    def __init__(self, url: str | Sequence[str], token: str, timeout: float) -> None:
        urls = [url] if isinstance(url, str) else list(url)
        if not urls or not all(map(_is_url, urls)):
            raise InvalidArgument("a teller's URL is like https://pay.example.com:7200")
        if not isinstance(token, str) or not re.fullmatch(r"[!-~]+", token.strip()):
            raise InvalidArgument("a token is one word, as `kedge teller token` prints it")
        headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._tellers = Tellers([it.rstrip("/") for it in urls], httpx.Headers(headers))
        self._timeout = timeout

    def pay(
        self,
        payer: int,
        payee: int,
        amount: int,
        *,
        key: str | None = None,
        reference: str | bytes | UUID | None = None,
        metadata: object = None,
        deadline: datetime | None = None,
        wait_for: WaitFor = "settled",
        timeout: float | None = None,
    ) -> Steps[Transfer]:
        """Pays `amount` minor units, once for each `key` of the payer's, or raises.

        With no key, each call is a payment of its own. Any error then has the key that was made.
        """
        legs = [Leg(payee, amount, reference)]
        return self.split(
            payer,
            legs,
            key=key,
            metadata=metadata,
            deadline=deadline,
            wait_for=wait_for,
            timeout=timeout,
        )

    def split(
        self,
        payer: int,
        legs: Sequence[Leg],
        *,
        key: str | None = None,
        metadata: object = None,
        deadline: datetime | None = None,
        wait_for: WaitFor = "settled",
        timeout: float | None = None,
    ) -> Steps[Transfer]:
        """Pays up to 64 legs under one key, or raises. The debits happen all or none."""
        key = new_key() if key is None else key
        request = TransferRequest(payer, legs, key=key, metadata=metadata, deadline=deadline)
        [result] = yield from self._pay_all([request], wait_for, timeout)
        return _or_raise(result)

    def pay_batch(
        self,
        requests: Iterable[TransferRequest],
        *,
        wait_for: WaitFor = "settled",
        timeout: float | None = None,
    ) -> Steps[list[Transfer]]:
        """Makes up to 1,000 independent payments. It raises `BatchFailed` unless all succeed."""
        results = yield from self._pay_all(list(requests), wait_for, timeout)
        transfers = [it for it in results if isinstance(it, Transfer)]
        if len(transfers) < len(results):
            raise BatchFailed(results)
        return transfers

    def cancel(
        self, payer: int, key: str, *, wait_for: WaitFor = "settled", timeout: float | None = None
    ) -> Steps[Transfer]:
        """Returns once it is certain that `key` pays nobody. It raises `TooLate` if it has paid."""
        path = _key_path(payer, key) + "/cancel"
        attempts, outcome = self._attempts(timeout), Outcome(key)
        while True:
            body = b"{%s}" % _wait_fields(wait_for, attempts)
            outcome.note((yield from attempts.send(Transfer, path, body)))
            pause_ms = outcome.retry_after_ms
            if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                return _or_raise(outcome.of_cancellation())

    def find(self, payer: int, key: str, *, timeout: float | None = None) -> Steps[Transfer | None]:
        """The key's outcome, whatever its status. After None, an attempt may still arrive."""
        try:
            return (yield from self._read(Transfer, _key_path(payer, key), timeout))
        except ReadFailed as error:
            if error.reason == "not_found":
                return None
            raise

    def transfer(self, id: str, *, timeout: float | None = None) -> Steps[Transfer]:
        """A transfer with its legs and metadata, whatever its status."""
        return self._read(Transfer, f"/v1/transfers/{segment(id)}", timeout)

    def account(self, account: int, *, timeout: float | None = None) -> Steps[Account]:
        """An account as it stands."""
        return self._read(Account, f"/v1/accounts/{digits(account)}", timeout)

    def statement(
        self,
        account: int,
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
        path = f"/v1/accounts/{digits(account)}/statement?{urlencode(query)}"
        return self._read(StatementPage, path, timeout)

    def _attempts(self, timeout: float | None) -> Attempts:
        return Attempts(self._tellers, self._timeout if timeout is None else timeout)

    def _read(self, model: type[M], path: str, timeout: float | None) -> Steps[M]:
        attempts = self._attempts(timeout)
        while True:
            answer = yield from attempts.send(model, path)
            if not isinstance(answer, Problem):
                return answer
            pause_ms = answer.retry_after_ms
            if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                raise ReadFailed(answer.reason, answer.detail)

    def _pay_all(
        self, requests: list[TransferRequest], wait_for: WaitFor, timeout: float | None
    ) -> Steps[list[Transfer | KedgeError]]:
        """Sends the payments, and then again those that have no outcome yet."""
        if len(requests) > MAX_BATCH:
            raise InvalidArgument(f"a batch has up to {MAX_BATCH} payments, not {len(requests)}")
        attempts = self._attempts(timeout)
        items = {Outcome(it.key): encode(it) for it in requests}
        due = list(items)
        try:
            while due:
                answers = yield from _send_batch(attempts, [items[it] for it in due], wait_for)
                for outcome, answer in zip(due, answers, strict=True):
                    outcome.note(answer)
                due = [it for it in due if it.retry_after_ms is not None]
                pause_ms = max((it.retry_after_ms or 0 for it in due), default=None)
                if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                    break
        except Exception as error:  # noqa: BLE001 - No error may lose the keys.
            for outcome in due:
                outcome.note(no_answer(f"the call could not go on: {error!r}"))
        except BaseException as interruption:
            # KeyboardInterrupt and CancelledError must keep their types.
            keys = ", ".join(repr(it.key) for it in requests)
            interruption.add_note(f"The outcome is unknown for the idempotency keys: {keys}")
            raise
        return [it.of_payment() for it in items]


def _send_batch(
    attempts: Attempts, items: list[bytes], wait_for: WaitFor
) -> Steps[list[Transfer | Problem]]:
    body = b'{"transfers":[%s],%s}' % (b",".join(items), _wait_fields(wait_for, attempts))
    answer = yield from attempts.send(BatchResponse, "/v1/transfers/batch", body)
    if isinstance(answer, Problem):
        return [answer] * len(items)
    if len(answer.transfers) != len(items):
        return [no_answer("the answer does not have one result for each payment")] * len(items)
    return [it.error if isinstance(it, BatchError) else it for it in answer.transfers]


def _wait_fields(wait_for: WaitFor, attempts: Attempts) -> bytes:
    return f'"wait_for":{json.dumps(wait_for)},"timeout_ms":{attempts.wait_ms()}'.encode()


def _key_path(payer: int, key: str) -> str:
    return f"/v1/accounts/{digits(payer)}/keys/{segment(key)}"


def _or_raise(result: Transfer | KedgeError) -> Transfer:
    if isinstance(result, KedgeError):
        raise result
    return result


def _is_url(text: str) -> bool:
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL:
        return False
    has_extras = url.userinfo or url.query or url.fragment or "v1" in url.path.split("/")
    return url.scheme in ("http", "https") and bool(url.host) and not has_extras
