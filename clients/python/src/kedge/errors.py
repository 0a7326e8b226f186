"""How a call can fail. The class says what is known of the money."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .client import Submission
    from .model import Payment


class KedgeError(Exception):
    """`reason` is the API's word for the last thing that went wrong, such as `not_owner`."""

    def __init__(self, reason: str, detail: str, submission: "Submission | None" = None) -> None:
        super().__init__(reason, detail)
        self.reason, self.detail = reason, detail
        self.submission = submission
        """The orders that it is about, if any. Give it to `Client.submit` to go on."""

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class InvalidArgument(KedgeError):
    """An argument is no good. Nothing was sent."""

    def __init__(self, detail: str) -> None:
        super().__init__("invalid_argument", detail)
        self.args = (detail,)


class Refused(KedgeError):
    """No attempt had any effect, or ever will."""


class Unknown(KedgeError):
    """It may have taken effect, or may yet. Submit the same again, or cancel its nonce."""


class Pending(KedgeError):
    """It is acknowledged and will go on, but did not reach the stage in time."""


class NotPaid(KedgeError):
    """The nonce is used, and the payee did not get the money. Paying again is safe."""

    @property
    def payment(self) -> "Payment":
        """The ledger's answer. For a batch, all of whose orders failed, it is the first order's."""
        assert self.submission is not None
        return self.submission.payments[0]


class Declined(NotPaid):
    """No money moved. `reason` says why, such as `insufficient_funds`."""


class Returned(NotPaid):
    """The payee does not exist, and the payer has the money again."""


class Conflict(NotPaid):
    """Another order took a transfer's nonce. The record of `payment` is that order's."""


class TooLate(KedgeError):
    """A payment has taken the nonce of a cancellation, and may have been made. Do not pay again.

    `submission.payments` has the state of each order, and the record of each such payment.
    """


class Lookalike(KedgeError):
    """The transfer is salted, and an identical one with no salt took the nonce.

    That is your payment if you ever sent the transfer with `Client.sign`, and sending it so again
    tells how it ended. Only if you never did is paying again safe.
    """


class NotKept(KedgeError):
    """The nonce is used, and its outcome is pruned. It may have been paid: go by your own books."""


class PartlyPaid(KedgeError):
    """Some orders of a batch took effect, and some did not. Signing all of them again pays twice.

    `submission.payments` has the state of each.
    """


class ReadFailed(KedgeError):
    """A question got no answer. That says nothing of any payment."""


class Pruned(ReadFailed):
    """That part of the history is no longer kept."""

    def __init__(self, detail: str, cursor: str) -> None:
        super().__init__("pruned", detail)
        self.args = detail, cursor
        self.cursor = cursor
        """Where a statement or a feed can go on from."""
