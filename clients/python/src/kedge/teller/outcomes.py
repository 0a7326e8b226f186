"""What the answers to all attempts at one key add up to."""

from typing import Generic

from .. import errors
from .answers import Problem, Transfer
from .attempts import M


class Outcome(Generic[M]):
    """`M` is what the write gives when it succeeds."""

    def __init__(self, key: str | None) -> None:
        self.key = key
        self._last: M | Problem = Problem(reason="no_answer", detail="unsent", outcome="refused")
        self._transfer: Transfer | None = None
        self._is_in_doubt = False

    def note(self, answer: M | Problem) -> None:
        self._last = answer
        if isinstance(answer, Transfer):
            self._transfer = answer
        elif isinstance(answer, Problem):
            self._transfer = answer.transfer or self._transfer
            # A refusal speaks only for its own attempt, so it never ends a doubt.
            self._is_in_doubt |= answer.outcome != "refused"

    @property
    def retry_after_ms(self) -> int | None:
        """None once another attempt would not help."""
        return self._last.retry_after_ms if isinstance(self._last, Problem) else None

    def of_write(self) -> M | errors.KedgeError:
        last = self._last
        if isinstance(last, Problem):
            word = last.reason
        else:
            word = last.status if isinstance(last, Transfer) else "done"
        match word:
            case "declined":
                reason = (self._transfer and self._transfer.reason) or "declined"
                return self._error(errors.Declined, reason, "no money moved, and the key is used")
            case "cancelled" | "key_cancelled":
                return self._error(errors.Cancelled, "cancelled", "the key was cancelled first")
            case "returned":
                return self._error(errors.Returned, "no_such_payee", "the money has come back")
            case "partly_returned":
                return self._error(errors.PartlyPaid, "no_such_payee", "some legs have come back")
        return self._failure(last, self._is_in_doubt) if isinstance(last, Problem) else last

    def of_cancellation(self: "Outcome[Transfer]") -> Transfer | errors.KedgeError:
        if isinstance(self._last, Problem):
            # Even if the cancellation was refused, a payment may have the key, or may yet take it.
            return self._failure(self._last, may_be_paid=True)
        if self._last.status in ("cancelled", "declined", "returned"):
            return self._last
        return self._error(errors.TooLate, "too_late", "another call has used the key")

    def _failure(self, problem: Problem, may_be_paid: bool) -> errors.KedgeError:
        kind: type[errors.KedgeError]
        if problem.reason == "key_reused":
            kind = errors.KeyReused
        elif self._transfer:
            kind = errors.Pending
        elif may_be_paid or problem.retry_after_ms is not None:
            kind = errors.Unknown
        else:
            kind = errors.Refused
        error = self._error(kind, problem.reason, problem.detail)
        error.effect = problem.effect
        return error

    def _error(self, kind: type[errors.KedgeError], reason: str, detail: str) -> errors.KedgeError:
        error = kind(reason, detail)
        error.key, error.transfer = self.key, self._transfer
        return error
