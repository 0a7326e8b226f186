"""What every call to a teller shares.

Each call is a function of a `Caller`, written once for the blocking client and the asynchronous one.
"""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import httpx

from ..errors import InvalidArgument, KedgeError, Pruned, ReadFailed
from .answers import Problem
from .attempts import Attempts, M, Steps, T, Tellers, no_answer
from .outcomes import Outcome
from .requests import WaitFor, key_header, to_json
from .wire import Address


@dataclass(frozen=True)
class Write:
    path: str
    fields: Mapping[str, object]
    wait_for: WaitFor
    timeout: float | None
    method: str = "POST"


class Caller:
    def __init__(self, url: str | Sequence[str], token: str, timeout: float) -> None:
        urls = [url] if isinstance(url, str) else list(url)
        if not urls or not all(map(_is_url, urls)):
            raise InvalidArgument("a teller's URL is like https://pay.example.com:7200")
        if not isinstance(token, str) or not re.fullmatch(r"[!-~]+", token.strip()):
            raise InvalidArgument("a token is one word, as `kedge teller token` prints it")
        headers = f"Authorization: Bearer {token.strip()}\r\nContent-Type: application/json\r\n"
        self._tellers = Tellers([Address.of(it.rstrip("/")) for it in urls], headers.encode())
        self._timeout = timeout

    def attempts(self, timeout: float | None) -> Attempts:
        return Attempts(self._tellers, self._timeout if timeout is None else timeout)

    def read(
        self, model: type[M], path: str, timeout: float | None, body: bytes | None = None
    ) -> Steps[M]:
        attempts = self.attempts(timeout)
        while True:
            answer = yield from attempts.send(model, path, body)
            if not isinstance(answer, Problem):
                return answer
            pause_ms = answer.retry_after_ms
            if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                if answer.kept_from is not None:
                    raise Pruned(answer.detail, answer.kept_from, answer.reason)
                raise ReadFailed(answer.reason, answer.detail)

    def write(self, model: type[M], write: Write, key: str) -> Steps[M]:
        """Makes a write once under `key`, or raises."""
        outcome = Outcome[M](key)
        yield from self.attempt_write(outcome, model, write, key_header(key))
        return or_raise(outcome.of_write())

    def attempt_write(
        self, outcome: Outcome[M], model: type[M], write: Write, key: bytes | None = None
    ) -> Steps[None]:
        """Sends the same content until it has an outcome, or the time is up."""
        attempts, members = self.attempts(write.timeout), to_json(write.fields)[1:-1]
        with keeping_keys([outcome]):
            while True:
                body = b"{%s}" % b",".join(
                    filter(None, [members, wait_fields(write.wait_for, attempts)])
                )
                outcome.note((yield from attempts.send(model, write.path, body, write.method, key)))
                pause_ms = outcome.retry_after_ms
                if pause_ms is None or not (yield from attempts.pause(pause_ms)):
                    return


@contextmanager
def keeping_keys(due: list[Outcome[Any]]) -> Iterator[None]:
    """Sees that no error loses the keys of the writes that are `due` when it is raised."""
    keys = [it.key for it in due if it.key is not None]
    try:
        yield
    except Exception as error:  # noqa: BLE001 - It becomes the outcome of each.
        for outcome in due:
            outcome.note(no_answer(f"the call could not go on: {error!r}"))
    except BaseException as interruption:
        # KeyboardInterrupt and CancelledError must keep their types.
        if keys:
            listed = ", ".join(map(repr, keys))
            interruption.add_note(f"The outcome is unknown for the idempotency keys: {listed}")
        raise


def wait_fields(wait_for: WaitFor, attempts: Attempts) -> bytes:
    return f'"wait_for":{json.dumps(wait_for)},"timeout_ms":{attempts.wait_ms()}'.encode()


def or_raise(result: T | KedgeError) -> T:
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
