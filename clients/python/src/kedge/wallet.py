"""Payments from one account, with their nonces looked after."""

import time
from threading import Lock

from .client import Client, Submission
from .errors import KedgeError, Refused
from .model import Payment, Stage, Transfer
from .signing import Key


class Wallet:
    """Keep one for each account, and share it between threads.

    Payments are acknowledged one at a time, and then wait for their stage side by side. It keeps
    nothing on disk: to survive a restart, write the nonce down first, as examples/shop.py does.
    """

    def __init__(self, client: Client, account: int, key: Key) -> None:
        self._client, self._account, self._key = client, account, key
        self._turn = Lock()
        self._latest: Submission | None = None

    def pay(
        self,
        payee: int,
        amount: int,
        reference: bytes = b"",
        wait_for: Stage = "credited",
        *,
        timeout: float | None = None,
    ) -> Payment:
        """Makes a *new* payment, or raises `Refused`, `Unknown` or `Pending`.

        After either of the last two, give the error's `submission` to `Client.submit`. Calling
        this again would pay twice.
        """
        timeout = self._client.timeout if timeout is None else timeout
        deadline = time.monotonic() + timeout

        def left() -> float:
            return deadline - time.monotonic()

        if not self._turn.acquire(timeout=max(timeout, 0)):
            raise Refused("queue_full", "the payments before this one took all its time")
        try:
            try:
                payer, nonce = self._account, self._free_nonce(deadline)
                transfer = Transfer(
                    payer=payer, nonce=nonce, payee=payee, amount=amount, reference=reference
                )
                submission = self._latest = self._client.sign(self._key, transfer, timeout=left())
            except KedgeError as error:
                raise Refused(error.reason, f"this payment was not sent: {error.detail}") from error
            try:
                self._client.submit(submission, "acknowledged", timeout=left())
            except Refused as error:
                # The nonce is free again, so nobody is to be handed this submission.
                self._latest = error.submission = None
                raise
        finally:
            self._turn.release()
        return self._client.submit(submission, wait_for, timeout=left())[0]

    def _free_nonce(self, deadline: float) -> int:
        """A nonce that may be in use is never given out. Its payment is seen through first."""
        nonce = self._client.account(self._account, timeout=deadline - time.monotonic()).nonce
        if self._latest is None or self._latest.orders[0].nonce != nonce:
            return nonce
        self._client.submit(self._latest, "acknowledged", timeout=deadline - time.monotonic())
        return nonce + 1
