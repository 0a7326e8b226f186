"""How a call can fail. The class says what is known of the money."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .client import Submission


class KedgeError(Exception):
    """`reason` is the API's word for the last thing that went wrong, such as `not_owner`."""

    def __init__(self, reason: str, detail: str, submission: "Submission | None" = None) -> None:
        super().__init__(reason, detail)
        self.reason, self.detail = reason, detail
        self.submission = submission
        """The orders that it is about, if any. Give it to `Client.submit` to go on."""

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class Refused(KedgeError):
    """No attempt had any effect, or ever will."""


class Unknown(KedgeError):
    """It may have taken effect, or may yet. Submit the same again, or cancel its nonce."""


class Pending(KedgeError):
    """It is acknowledged and will go on, but did not reach the stage in time."""


class ReadFailed(KedgeError):
    """A question got no answer. That says nothing of any payment."""


class Pruned(ReadFailed):
    """That part of the history is no longer kept."""

    def __init__(self, detail: str, cursor: str) -> None:
        super().__init__("pruned", detail)
        self.args = detail, cursor
        self.cursor = cursor
        """Where a statement or a feed can go on from."""
