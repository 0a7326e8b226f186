"""How a call can fail. The class says what is known of the money."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .client import Submission
    from .model import Payment
    from .teller import Transfer


class KedgeError(Exception):
    """`reason` is the API's word for the last thing that went wrong, such as `not_owner`."""

    key: str | None = None
    """From a teller: the idempotency key of the payment that it is about."""
    transfer: "Transfer | None" = None
    """From a teller: the key's outcome, if that is known."""
    effect: str | None = None
    """From a teller: what the key's request did, such as `paid`, if no more is left of it."""

    def __init__(self, reason: str, detail: str, submission: "Submission | None" = None) -> None:
        super().__init__(reason, detail)
        self.reason, self.detail = reason, detail
        self.submission = submission
        """The orders that it is about, if any. Give it to `Client.submit` to go on."""

    def __str__(self) -> str:
        key = "" if self.key is None else f" (idempotency key {self.key!r})"
        return f"{self.reason}: {self.detail}{key}"


class InvalidArgument(KedgeError):
    """An argument is no good. Nothing was sent."""

    def __init__(self, detail: str) -> None:
        super().__init__("invalid_argument", detail)
        self.args = (detail,)


class Refused(KedgeError):
    """No attempt had any effect, or ever will. Another call with the same key may have."""


class Unknown(KedgeError):
    """It may have taken effect, or may yet. Send the same again, or cancel its key or nonce."""


class Pending(KedgeError):
    """It is acknowledged and will go on, but did not reach the stage in time."""


class NotPaid(KedgeError):
    """The key or nonce is used, and the payee did not get the money. Paying again is safe."""

    @property
    def payment(self) -> "Payment":
        """The ledger's answer to an order by nonce. For a batch, it is the first order's."""
        if self.submission is None:
            raise AttributeError("a teller's answer is in `transfer`")
        return self.submission.payments[0]


class Declined(NotPaid):
    """No money moved. `reason` says why, such as `insufficient_funds`."""


class Returned(NotPaid):
    """The payee does not exist or does not take the money, and the payer has the money again."""


class Cancelled(NotPaid):
    """The key was cancelled before any payment used it."""


class Conflict(NotPaid):
    """Another order took a transfer's nonce. The record of `payment` is that order's."""


class TooLate(KedgeError):
    """A payment has taken a cancellation's key or nonce, and may have been made. Do not pay again.

    It is in `transfer`. By nonce, `submission.payments` has the state and record of each order.
    """


class Lookalike(KedgeError):
    """A transfer with the same terms took the nonce, and did not come with this one's salt.

    That is your payment if you ever sent yours without this salt, as when you have made the `Transfer`
    again from saved fields. `Client.payment` tells how it ended. Only if you never did is paying again safe.
    """


class NotKept(KedgeError):
    """The nonce is used, and its outcome is pruned. It may have been paid: go by your own books."""


class PartlyPaid(KedgeError):
    """Some legs of a split, or orders of a batch, were paid. Paying all of them again pays twice.

    `transfer.legs`, or else `submission.payments`, has the state of each.
    """


class KeyReused(KedgeError):
    """The payer has used the key for other content, which may have been paid."""


class BatchFailed(KedgeError):
    """Some payments of a teller's batch did not succeed. Sending the same batch again is safe."""

    def __init__(self, results: "list[Transfer | KedgeError]") -> None:
        errors = [it for it in results if isinstance(it, KedgeError)]
        detail = f"{len(errors)} of {len(results)} did not succeed. The first: {errors[0]}"
        super().__init__("batch_failed", detail)
        self.args = (results,)
        self.results = results
        """For each payment in order, its transfer or the error that it alone would have raised."""


class ReadFailed(KedgeError):
    """A question got no answer. That says nothing of any payment."""


class Pruned(ReadFailed):
    """That part of the history is no longer kept."""

    def __init__(self, detail: str, cursor: str, reason: str = "pruned") -> None:
        super().__init__(reason, detail)
        self.args = detail, cursor, reason
        self.cursor = cursor
        """Where a statement or a feed can go on from."""
