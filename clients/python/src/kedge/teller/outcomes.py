"""What the answers to all attempts at one key add up to."""

from .. import errors
from .answers import Problem, Transfer


class Outcome:
    def __init__(self, key: str) -> None:
        self._key = key
        self._transfer: Transfer | None = None
        self._problem: Problem | None = None
        self._is_in_doubt = False

    def note(self, answer: Transfer | Problem) -> None:
        if isinstance(answer, Transfer):
            self._transfer, self._problem = answer, None
        else:
            self._transfer, self._problem = answer.transfer or self._transfer, answer
            # A refusal speaks only for its own attempt, so it never ends a doubt.
            self._is_in_doubt |= answer.outcome != "refused"

    @property
    def retry_after_ms(self) -> int | None:
        """None once another attempt would not help."""
        return self._problem.retry_after_ms if self._problem else None

    def of_payment(self) -> Transfer | errors.KedgeError:
        if self._problem:
            return self._failure(self._problem, may_be_paid=self._is_in_doubt)
        assert self._transfer is not None
        match self._transfer.status:
            case "credited" | "in_flight":
                return self._transfer
            case "declined":
                reason = self._transfer.reason or "declined"
                return self._error(errors.Declined, reason, "no money moved, and the key is used")
            case "cancelled":
                return self._error(errors.Cancelled, "cancelled", "the key was cancelled first")
            case "returned":
                return self._error(errors.Returned, "no_such_payee", "the money has come back")
            case "partly_returned":
                return self._error(errors.PartlyPaid, "no_such_payee", "some legs have come back")

    def of_cancellation(self) -> Transfer | errors.KedgeError:
        if self._problem:
            # Even if the cancellation was refused, a payment may have the key, or may yet take it.
            return self._failure(self._problem, may_be_paid=True)
        assert self._transfer is not None
        if self._transfer.status in ("cancelled", "declined", "returned"):
            return self._transfer
        return self._error(errors.TooLate, "too_late", "a payment has used the key")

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
        return self._error(kind, problem.reason, problem.detail)

    def _error(self, kind: type[errors.KedgeError], reason: str, detail: str) -> errors.KedgeError:
        error = kind(reason, detail)
        error.key, error.transfer = self._key, self._transfer
        return error
