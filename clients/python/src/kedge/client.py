"""The calls of the API. Each ends within its `timeout`, in seconds."""

import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import reduce
from pathlib import Path
from typing import Any, Literal, Self, TypeVar, get_args

import httpx

from . import model, salts
from .bills import find_payments
from .errors import (
    Conflict,
    Declined,
    InvalidArgument,
    KedgeError,
    Lookalike,
    NotKept,
    PartlyPaid,
    Pending,
    Pruned,
    ReadFailed,
    Refused,
    Returned,
    TooLate,
    Unknown,
)
from .grounds import Grounds
from .model import Cancellation, Opening, Order, Payment, Position, Stage, Transfer
from .nodes import Call, Cluster, M, Nodes
from .signing import Items, Key, Name

BEGINNING = "0.0"
# Seconds between reads of a list that has come to its end.
FOLLOW_PAUSE = 0.1
# Seconds between reads of a statement whose last orders are not final.
FINALITY_PAUSE = 0.25
# The states that speak only for one attempt, and say nothing of what took the nonce.
UNANSWERED = ("unknown", "refused")
# The reason given for an order that was acknowledged, and that the ledger no longer has.
LOST = "lost"
# A reader of a lower level is not shown every order, such as one that a freeze declined.
WHOLE_LEVEL = 2
# A node checks no more records for one call.
MOST_GROUNDS = 64
#: The most records that one request leaves before its own.
LONGEST_REQUEST = 255

P = TypeVar("P", bound=model.Page)


@dataclass
class Submission:
    """Signed orders. It remembers every attempt, so one that was unknown is never forgotten.

    Threads may submit it at once, as a wallet and the caller that it has told `Unknown` do.
    """

    orders: Sequence[Order]
    _call: Call = field(repr=False)
    is_new: bool = False
    """Whether these orders were certainly never sent in any other way."""

    _answers: list[list[Payment]] = field(default_factory=list, repr=False)
    """Each different answer. It is only added to, so no thread or interruption can undo one."""

    _refusals: Counter[int] = field(default_factory=Counter, repr=False)
    """For each order's position, how many answers have given it the state `refused`."""

    @property
    def payments(self) -> list[Payment]:
        """The furthest answer for each order. It is empty until there has been one."""
        histories = enumerate(zip(*self._answers, strict=True))
        return [self._doubt(index, reduce(_merge, answers)) for index, answers in histories]

    def has_reached(self, stage: Stage) -> bool:
        """Whether the money of every order has come that far."""
        payments = self.payments
        return bool(payments) and all(it.has_reached(stage) for it in payments)

    def _note(self, news: list[Payment]) -> None:
        news = news[: len(self.orders)]  # The answer to a salt says nothing.
        if len(news) < len(self.orders):
            return
        if not self.is_new:
            news = [salts.doubt_conflict(*it) for it in zip(self.orders, news, strict=True)]
        self._refusals.update(index for index, it in enumerate(news) if it.state == "refused")
        if news not in self._answers:
            self._answers.append(news)

    def _doubt(self, index: int, payment: Payment) -> Payment:
        """An order is refused only if every attempt that could have had an effect has said so."""
        if payment.state == "refused" and self._refusals[index] < len(self._call.doubts):
            return payment.model_copy(update={"state": "unknown"})
        return payment

    def _raise_for_failure(self, known: list[Payment]) -> None:
        states = [payment.state for payment in known]
        failed = [it for it in states if it not in ("in_flight", "credited", "cancelled")]
        if not failed:
            return
        if "not_kept" in failed:
            raise NotKept("not_kept", "the outcome is no longer kept, and may be a payment", self)
        if "lookalike" in failed:
            detail = "a transfer with the same terms took the nonce, and may be your own"
            raise Lookalike("lookalike", detail, self)
        ends = zip(self.orders, states, strict=True)
        if any(isinstance(order, Cancellation) and state == "conflict" for order, state in ends):
            raise TooLate("too_late", "a payment has taken the nonce of a cancellation", self)
        if len(failed) < len(states):
            detail = f"{len(failed)} of {len(states)} orders failed, and the others stand"
            raise PartlyPaid("partly_paid", detail, self)
        if failed[0] == "conflict":
            raise Conflict("conflict", "another order took the nonce", self)
        if failed[0] == "returned":
            raise Returned("no_such_payee", "the payer has the money again", self)
        record = known[0].record
        raise Declined((record and record.reason) or "declined", "no money moved", self)


class Client:
    """One ledger, through any of its nodes. Threads may share it."""

    def __init__(
        self,
        cluster: Cluster | str | Path,
        *,
        timeout: float = 30,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        cluster = cluster if isinstance(cluster, Cluster) else Cluster.load(cluster)
        self.timeout = timeout
        self._nodes = Nodes(cluster, transport)
        self._ledger_id: bytes | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Sends nothing more, and does not wait. Connections close once no attempt is under way."""
        self._nodes.close()

    @property
    def node(self) -> str:
        """The node that the next call goes to first."""
        return self._nodes.current

    def sign(self, key: Key, *orders: Order, timeout: float | None = None) -> Submission:
        """Signs orders whose payers share an owner. It does not send them.

        The same orders can be signed again after a restart, and are then paid once. A transfer that
        loses its nonce to another with the same terms gets `Lookalike`. In a batch of several orders,
        a transfer's reference stands in for its salt, so it must be unique or blank.
        """
        deadline = self._deadline(timeout)
        batch = salts.as_sent(self._salt_unsent(orders, deadline))
        return Submission(orders, Call("payments", self._sign(key, "orders", batch, deadline)))

    def sign_salted(
        self, key: Key, transfer: Transfer, *, timeout: float | None = None
    ) -> Submission:
        """Signs a transfer as a new payment, with a new salt.

        If another process's salted transfer takes the nonce, this one gets `Conflict` even if their
        terms are the same. Only this very submission can be sent again: signing once more makes a rival.
        """
        salted = transfer.model_copy(update={"salt": model.new_salt()})
        return Submission([salted], self.sign(key, salted, timeout=timeout)._call, is_new=True)

    def _salt_unsent(self, orders: Sequence[Order], deadline: float) -> list[Order]:
        """Gives a salt to each transfer that was saved with none, has no reference, and is not made yet."""
        payers = {it.payer for it in orders if salts.is_bare(it)}
        free = {it: self.account(it, timeout=deadline - time.monotonic()).nonce for it in payers}
        return [
            it.model_copy(update={"salt": model.new_salt()})
            if salts.is_bare(it) and it.nonce >= free[it.payer]
            else it
            for it in orders
        ]

    def submit(
        self, submission: Submission, wait_for: Stage | None = None, *, timeout: float | None = None
    ) -> list[Payment]:
        """Sends orders until all reach the stage. It returns only if none has failed.

        Unless `wait_for` names one stage, it waits until they are both credited and final.
        It raises `Refused`, `Unknown` or `Pending` if it cannot get that far, and `NotPaid`,
        `PartlyPaid`, `TooLate`, `Lookalike` or `NotKept` for any other outcome. A batch is not
        atomic.

        Repeating it is always safe. If the same orders may have been sent in some other way, as
        before a restart, then `Refused` says nothing of that.
        """
        # A rebuild may have lost what an earlier call was told, unless that was final.
        known = enumerate(submission.payments)
        unconfirmed = {index for index, it in known if _can_be_lost(it)}
        return self._pursue(submission, wait_for, self._deadline(timeout), unconfirmed)

    def _pursue(
        self, submission: Submission, wait_for: Stage | None, deadline: float, unconfirmed: set[int]
    ) -> list[Payment]:
        for stage in model.stages(wait_for):
            known = self._follow(submission, stage, deadline, unconfirmed)
        submission._raise_for_failure(known)
        return known

    def _follow(
        self, submission: Submission, wait_for: Stage, deadline: float, unconfirmed: set[int]
    ) -> list[Payment]:
        signed = submission._call
        call = Call(signed.path, {**(signed.body or {}), "wait_for": wait_for}, None, signed.doubts)

        def ensure_none_is_lost() -> None:
            # A shard loses its newest records first.
            seen = [it for at, it in enumerate(submission.payments) if at not in unconfirmed]
            newest = {it.record.shard: it.record for it in seen if it.record and _can_be_lost(it)}
            for record in newest.values():
                self._is_final(record.position, deadline)
            is_sent = not unconfirmed and _is_wait_over(submission.payments, "acknowledged")
            grounds = _grounds_of(submission.orders)
            for position in [] if is_sent else grounds:
                self._ensure_kept(position, deadline)
            # The node checks too, since a shard can lose blocks while an attempt is on its way.
            newest_grounds = {it[0]: it for it in grounds}.values()
            rests_on = ",".join("-".join(map(str, it)) for it in newest_grounds)
            fits = 0 < len(newest_grounds) <= MOST_GROUNDS
            call.headers = {"Kedge-Rests-On": rests_on} if fits else None

        answers = self._nodes.answers(call, model.Payments, deadline, ensure_none_is_lost)
        try:
            # One view decides all, since another thread may add to the submission at any time.
            while not _is_wait_over(known := submission.payments, wait_for) or unconfirmed:
                pairs = zip(submission.orders, next(answers).payments, strict=False)
                submission._note(news := [self._follow_bill(*it, deadline) for it in pairs])
                unconfirmed -= {at for at, it in enumerate(news) if it.state not in UNANSWERED}
        except KedgeError as error:
            if call.headers and error.reason == "no_such_record":
                raise Unknown(LOST, "a shard has lost what the bill rests on", submission) from None
            is_acknowledged = _is_wait_over(submission.payments, "acknowledged")
            failure = Pending if is_acknowledged else _failure(call)
            if error.reason == LOST or (is_acknowledged and error.reason == "nonce_gap"):
                failure = Unknown  # Only the caller may send again what the ledger has lost.
            raise failure(error.reason, error.detail, submission) from None
        return known

    def _follow_bill(self, order: Order, answer: Payment, deadline: float) -> Payment:
        """A bill is paid by any payment with its terms, such as one by key. That can only be read."""
        if not (isinstance(order, Transfer) and order.is_bill):
            return answer
        if salts.doubt_conflict(order, answer).state != "lookalike":
            return answer
        paid = self.payment(order.payer, order.nonce, timeout=deadline - time.monotonic())
        if paid.record is None or paid.record.transfer != order:
            raise KedgeError(LOST, f"the ledger has lost the payment {order.payer}/{order.nonce}")
        return paid.model_copy(update={"replayed": True})

    def _ensure_kept(self, seen: Position, deadline: float) -> None:
        """Raises if a rebuild has lost a record. One that is pruned was never replaced."""
        with suppress(Pruned):
            self._is_final(seen, deadline)

    def _is_final(self, seen: Position, deadline: float) -> bool:
        """Reads a record again at its own shard, and raises if a rebuild has lost it."""
        found = self._feed_from(seen, 1, deadline)
        if not found or found[0].position != seen:
            raise KedgeError(LOST, f"shard {seen[0]} has lost its record {seen[1]}")
        return found[0].anchored_height is not None

    def _may_be_cancellation(self, record: model.Record, deadline: float) -> bool:
        """A batch of requests leaves the same record, and its first request's come right after."""
        if record.kind != "cancelled":
            return False
        try:
            after = self._feed_from(record.position, LONGEST_REQUEST + 2, deadline)[1:]
        except KedgeError:
            return True
        return not any((it.kind, it.records) == ("requested", at) for at, it in enumerate(after))

    def _feed_from(self, first: Position, limit: int, deadline: float) -> list[model.Record]:
        shard, place, _ = first
        # A restored ledger takes no bare place. The start of a ledger's id marks any of its cursors.
        cursor = f"{place}@{self._identify(deadline)[:8].hex()}"
        query: dict[str, str | int] = {"from": cursor, "limit": limit, "level": WHOLE_LEVEL}
        call = Call(f"shards/{shard}/feed", query=query)
        return self._read(call, model.FeedPage, deadline - time.monotonic()).records

    def cancel(
        self,
        key: Key,
        payer: int,
        nonce: int,
        wait_for: Literal["acknowledged", "final"] = "final",
        *,
        timeout: float | None = None,
    ) -> Payment:
        """Races a payment for its nonce, and gives whichever won, once that is final.

        The state `not_kept` names no winner: the nonce is used, and the payment may have been made.
        If a transfer won, it may be another process's. Submitting your own again tells. With no
        answer it raises `Unknown`, even if the cancellation was refused: the payment may yet win.
        """
        deadline = self._deadline(timeout)
        body = self._sign(key, "orders", [Cancellation(payer=payer, nonce=nonce)], deadline)
        del body["orders"]
        try:
            won = self._write(Call(f"payments/{payer}/{nonce}/cancel", body), Payment, deadline)
            if wait_for == "final" and won.record and not won.is_final:
                while not self._is_final(won.record.position, deadline):
                    time.sleep(FOLLOW_PAUSE)
                return won.model_copy(update={"is_final": True})
        except Refused as error:
            raise Unknown(error.reason, f"the nonce is not cancelled: {error.detail}") from None
        except KedgeError as error:
            raise Unknown(error.reason, f"no winner is final: {error.detail}") from None
        return won

    def open_accounts(
        self,
        operator: Key,
        *openings: Opening,
        wait_for: Literal["acknowledged", "final"] = "final",
        timeout: float | None = None,
    ) -> list[bool]:
        """Opens accounts of one shard. False means that the number has another owner.

        Until an opening is final, a rebuild can free its number. Calling again is harmless.
        """
        deadline = self._deadline(timeout)
        call = Call("accounts", self._sign(operator, "openings", openings, deadline))
        results = self._write(call, model.OpeningResults, deadline).results
        final: set[int] = set()
        try:
            while wait_for == "final":
                opened = {
                    it.account for it, end in zip(openings, results, strict=True) if end == "open"
                }
                if opened <= final:
                    break
                self._await_final_accounts(sorted(opened), deadline)
                final |= opened
                # Each number has its owner for good now, who may be another if this opening was lost.
                results = self._write(call, model.OpeningResults, deadline).results
        except KedgeError as error:
            raise Unknown(error.reason, f"the openings are not final: {error.detail}") from None
        return [it == "open" for it in results]

    def _await_final_accounts(self, accounts: list[int], deadline: float) -> None:
        while (left := deadline - time.monotonic()) > 0:
            if all(it.exists for it in self.balances(*accounts, timeout=left).standings):
                return
            time.sleep(FOLLOW_PAUSE)
        raise KedgeError("unknown", "they were acknowledged; call again")

    def ledger(self, *, timeout: float | None = None) -> model.Ledger:
        return self._read(Call("ledger"), model.Ledger, timeout)

    def account(self, account: int, *, timeout: float | None = None) -> model.Account:
        """An account now, with all that has been acknowledged."""
        return self._read(Call(f"accounts/{account}"), model.Account, timeout)

    def balances(
        self, *accounts: int, anchored_height: int | None = None, timeout: float | None = None
    ) -> model.Balances:
        """Accounts of any shards at one anchored height, by default the newest."""
        body = {"accounts": accounts, "anchored_height": anchored_height}
        return self._read(Call("balances", body), model.Balances, timeout)

    def payment(self, payer: int, nonce: int, *, timeout: float | None = None) -> Payment:
        """What has taken a nonce. `unused` is not a no, because an order may be on its way."""
        return self._read(Call(f"payments/{payer}/{nonce}"), Payment, timeout)

    def transfer_for(self, bill: Transfer) -> Transfer:
        """The transfer to `sign` and `submit`, so that a payer pays one reference only once.

        It is the one in the payer's statement that has paid the reference, whatever its terms, or
        else `bill` with the payer's next nonce. Every order below that nonce has been seen, so of
        two callers, the one with the higher nonce has seen the other's. Ask again on `Conflict`.
        It waits until those orders are final, and any return or release that it goes by, since a
        rebuild could lose them. If a shard loses them all the same, `submit` sends no more, and
        raises `Unknown` with the reason `lost`. Ask again then too.
        The result `is_bill`, so callers that get the same one are all told of its one payment.

        It reads the whole statement, with the client's `timeout` for each page. If some orders are
        pruned, or came before a restore, and the rest have not paid it, it raises `NotKept`.
        While the bill's money is in a hold that has paid nobody, it raises `ReadFailed`.
        """
        if not any(bill.reference):
            raise InvalidArgument("a bill needs a reference, to be known by")
        nonce, deadline = self.account(bill.payer).nonce, None
        while True:
            try:
                records = (grounds := Grounds(bill)).noting(self._kept_records(bill.payer))
                paid, seen = find_payments(bill, records, self._is_hold, self._change_at)
                went_by = grounds.of(paid[0].nonce if paid else nonce, is_made=bool(paid))
                if all(it.is_final for it in went_by):
                    break
            except KedgeError as error:
                if error.reason != LOST:
                    raise
            deadline = deadline or self._deadline(None)
            if time.monotonic() + FINALITY_PAUSE > deadline:
                raise ReadFailed("not_yet", f"a line of account {bill.payer} is not final yet")
            time.sleep(FINALITY_PAUSE)
            nonce = min(nonce, self.account(bill.payer).nonce)
        rests_on = went_by[-1].position if went_by else None
        as_bill = {"salt": None, "is_bill": True, "rests_on": rests_on}
        if paid:
            return paid[0].model_copy(update=as_bill)
        if not all(it in seen for it in range(nonce)):
            detail = f"an order of account {bill.payer} that is no longer kept may have paid it"
            raise NotKept("not_kept", detail)
        return bill.model_copy(update={"nonce": nonce, **as_bill})

    def evidence(self, payer: int, nonce: int, *, timeout: float | None = None) -> bytes:
        """Bytes for `kedge verify` that show how a payment ended, once that is final."""
        call = Call(f"payments/{payer}/{nonce}/arrival/evidence")
        return self._read(call, model.Evidence, timeout).evidence

    def statement(
        self, account: int, cursor: str = BEGINNING, *, limit: int = 1000, follow: bool = False
    ) -> Iterator[model.StatementPage]:
        """An account's records, oldest first. `cursor` is an earlier page's `next`.

        With `follow` it has no end, and gives an empty page now and then while nothing happens.
        The client's `timeout` applies to each page.
        """
        path = f"accounts/{account}/statement"
        return self._pages(path, model.StatementPage, cursor, limit, follow)

    def feed(
        self, shard: int, cursor: str = BEGINNING, *, limit: int = 1000, follow: bool = False
    ) -> Iterator[model.FeedPage]:
        """All of a shard's records, in the manner of `statement`."""
        return self._pages(f"shards/{shard}/feed", model.FeedPage, cursor, limit, follow)

    def _is_hold(self, account: int) -> bool:
        terms = self.account(account).terms
        return terms is not None and terms.role == "hold"

    def _change_at(self, back: Transfer) -> model.HoldChange:
        call = Call(f"payments/{back.payer}/{back.nonce}", query={"level": WHOLE_LEVEL})
        if change := self._read(call, Payment, None).hold_change:
            return change
        raise ReadFailed("unavailable", f"what became of the hold in {back.payer} cannot be read")

    def _kept_records(self, account: int) -> Iterator[model.Record]:
        """It raises if a shard has lost one page's records by the time that it gives the next."""
        path, cursor = f"accounts/{account}/statement", BEGINNING
        last: Position | None = None
        while True:
            try:
                for page in self._pages(
                    path, model.StatementPage, cursor, 1000, False, level=WHOLE_LEVEL
                ):
                    if page.lines:
                        if last:
                            self._ensure_kept(last, self._deadline(None))
                        last = page.lines[-1].record.position
                    yield from (line.record for line in page.lines)
                return
            except Pruned as pruned:
                cursor = pruned.cursor

    def _pages(
        self, path: str, kind: type[P], cursor: str, limit: int, follow: bool, **query: int
    ) -> Iterator[P]:
        while True:
            page = self._read(
                Call(path, query={"from": cursor, "limit": limit, **query}), kind, None
            )
            yield page
            cursor = page.next
            if not page.more:
                if not follow:
                    return
                time.sleep(FOLLOW_PAUSE)

    def _sign(self, key: Key, name: Name, items: Items, deadline: float) -> dict[str, Any]:
        return key.sign(self._identify(deadline), name, items)

    def _identify(self, deadline: float) -> bytes:
        if self._ledger_id is None:
            self._ledger_id = self.ledger(timeout=deadline - time.monotonic()).ledger_id
        return self._ledger_id

    def _read(self, call: Call, kind: type[M], timeout: float | None) -> M:
        try:
            return next(self._nodes.answers(call, kind, self._deadline(timeout)))
        except Pruned:
            raise
        except KedgeError as error:
            raise ReadFailed(error.reason, error.detail) from None

    def _write(self, call: Call, kind: type[M], deadline: float) -> M:
        try:
            return next(self._nodes.answers(call, kind, deadline))
        except KedgeError as error:
            raise _failure(call)(error.reason, error.detail) from None

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self.timeout if timeout is None else timeout)


def _is_wait_over(payments: list[Payment], stage: Stage) -> bool:
    return bool(payments) and all(it.is_wait_over(stage) for it in payments)


def _grounds_of(orders: Sequence[Order]) -> list[Position]:
    """The records that the bills among them rest on, oldest first."""
    positions = (it.rests_on for it in orders if isinstance(it, Transfer) and it.rests_on)
    return sorted(positions, key=lambda it: it[2])


def _can_be_lost(payment: Payment) -> bool:
    return not payment.is_final and payment.state not in (*UNANSWERED, "not_kept")


def _merge(old: Payment, new: Payment) -> Payment:
    if old.state in UNANSWERED:
        return new
    if old.record and new.record and old.record.position != new.record.position:
        return old if old.is_final else new  # A rebuild has lost one of them.
    # An answer that arrives later may have been given earlier.
    is_stale = any(old.is_wait_over(it) and not new.is_wait_over(it) for it in get_args(Stage))
    if new.state in UNANSWERED or is_stale:
        return old
    # Waiting for a later stage sends the order again, so only the first answer can tell.
    return new.model_copy(update={"replayed": old.replayed})


def _failure(call: Call) -> type[KedgeError]:
    return Unknown if call.doubts else Refused
