"""The attempts of one call: where each goes, how long it may take, and when to give up.

Nothing here does I/O. A call is a generator of steps, which `clients` carries out.
"""

import random
import ssl
import time
from collections.abc import Generator
from dataclasses import dataclass
from http import HTTPStatus
from typing import TypeVar

from pydantic import ValidationError

from ..closing import Closed
from ..errors import InvalidArgument
from ..model import Model
from .answers import Problem, Transfer
from .wire import Address, Request, Response

# The longest that one teller is asked to wait, so that one that hangs does not use up the call.
MAX_WAIT_SECONDS = 10.0
# The time that an answer has to arrive after that.
GRACE_SECONDS = 1.0
FIRST_PAUSE_SECONDS = 0.05
MAX_PAUSE_SECONDS = 2.0

T = TypeVar("T")
M = TypeVar("M", bound=Model)

Steps = Generator[Request | float, Response | None, T]
"""Yields a request and gets its response, or yields the seconds to sleep. Errors are thrown in."""


@dataclass
class Tellers:
    """The tellers that a client may use."""

    addresses: list[Address]
    headers: bytes
    preferred: int = 0
    """The position of the one that new calls go to."""


class Attempts:
    def __init__(self, tellers: Tellers, timeout: float) -> None:
        if not timeout > 0:
            raise InvalidArgument(f"a timeout is a number of seconds above 0, not {timeout!r}")
        self._tellers = tellers
        self._position = tellers.preferred
        self._end = time.monotonic() + timeout
        self._pause = FIRST_PAUSE_SECONDS

    def wait_ms(self) -> int:
        """How long the teller may take over the next attempt."""
        return max(1, int(1000 * min(self._end - time.monotonic(), MAX_WAIT_SECONDS)))

    def send(
        self,
        model: type[M],
        path: str,
        body: bytes | None = None,
        method: str = "POST",
        key: bytes | None = None,
    ) -> Steps[M | Problem]:
        """Makes one attempt. Anything but a teller's own answer is a problem of unknown outcome."""
        for _ in self._tellers.addresses:
            try:
                answer = yield from self._send_once(model, path, body, method, key)
            except BaseException:
                # The caller's own deadline ends an attempt so, and the teller may hang.
                self._turn()
                raise
            # Nothing was sent to a teller that is not trusted, and the next may be.
            if not isinstance(answer, Problem) or answer.reason != "untrusted":
                break
            self._turn()
        return answer

    def _send_once(
        self, model: type[M], path: str, body: bytes | None, method: str, key: bytes | None
    ) -> Steps[M | Problem]:
        address, method = self._tellers.addresses[self._position], "GET" if body is None else method
        headers = self._tellers.headers + (b"Idempotency-Key: %s\r\n" % key if key else b"")
        silence = self.wait_ms() / 1000 + GRACE_SECONDS
        # An answer that keeps coming gets all the time that is left.
        whole = max(0, self._end - time.monotonic()) + GRACE_SECONDS
        try:
            response = yield Request(address, method, path, headers, body, silence, whole)
        except Closed:
            return Problem(reason="closed", detail="the client is closed", outcome="unknown")
        except ssl.SSLCertVerificationError as error:
            detail = f"{error}; give the teller's certificate as `authority`"
            return Problem(reason="untrusted", detail=detail, outcome="refused")
        except OSError as error:
            return no_answer(f"{address.url} did not answer: {error!r}")
        assert response is not None
        try:
            if response.status == HTTPStatus.OK:
                return model.model_validate_json(response.body)
            if response.status == HTTPStatus.PAYMENT_REQUIRED:
                return _unpaid(Transfer.model_validate_json(response.body))
            return Problem.model_validate_json(response.body)
        except ValidationError:
            return no_answer(f"{address.url} gave HTTP {response.status}, but no teller's answer")

    def pause(self, retry_after_ms: int) -> Steps[bool]:
        """Turns to the next teller, and backs off. It gives false if there is no time left."""
        self._turn()
        seconds = retry_after_ms / 1000 + random.uniform(0, self._pause)
        self._pause = min(2 * self._pause, MAX_PAUSE_SECONDS)
        if time.monotonic() + seconds >= self._end:
            return False
        yield seconds
        return True

    def _turn(self) -> None:
        self._position = (self._position + 1) % len(self._tellers.addresses)
        self._tellers.preferred = self._position


def no_answer(detail: str) -> Problem:
    return Problem(reason="no_answer", detail=detail, outcome="unknown", retry_after_ms=0)


def _unpaid(transfer: Transfer) -> Problem:
    """Whatever a write gives when it succeeds, it is declined or returned as a transfer."""
    status = transfer.status
    return Problem(reason=status, detail=status, outcome="acknowledged", transfer=transfer)
