"""What a payer's statement says of one reference."""

from collections.abc import Callable, Iterable

from .model import Record, Transfer


def find_payments(
    bill: Transfer, records: Iterable[Record], is_hold: Callable[[int], bool]
) -> tuple[list[Transfer], dict[int, bool]]:
    """The transfers that have paid the bill's reference, and whether each nonce seen is final."""
    paid: list[Transfer] = []
    seen: dict[int, bool] = {}
    holds = _Holds(bill)
    for record in records:
        holds.note(record)
        transfer = record.transfer
        order = transfer or record
        if order.payer != bill.payer:
            continue
        if record.kind in ("paid", "sent", "declined", "cancelled") and order.nonce is not None:
            seen[order.nonce] = record.anchored_height is not None
        if transfer and transfer.reference == bill.reference:
            if record.kind in ("paid", "sent"):
                paid.append(transfer)
            elif record.repays_payer and transfer in paid:
                paid.remove(transfer)
    return [it for it in paid if not (holds.is_repaid(it) and is_hold(it.payee))], seen


class _Holds:
    """A hold looks like a payment. It has paid nobody if it is released, or its capture came back."""

    def __init__(self, bill: Transfer) -> None:
        self._bill = bill
        self._last_to: dict[int, Transfer] = {}
        # By the nonce of each payment of the bill that its payee has given back: the nonces of the
        # capture's legs that are still out. A capture pays in the block's very next records.
        self._legs: dict[int, set[int]] = {}
        self._next_leg: tuple[tuple[int, str], set[int]] | None = None

    def note(self, record: Record) -> None:
        awaited, self._next_leg = self._next_leg, None
        if (transfer := record.transfer) is None:
            return
        height, index = record.place.split(".")
        following = (record.shard, f"{height}.{int(index) + 1}")
        if transfer.payer != self._bill.payer:
            held = self._last_to.pop(transfer.payer, None)
            if held and held.reference == self._bill.reference:
                self._next_leg = (following, self._legs.setdefault(held.nonce, set()))
        elif record.kind in ("paid", "sent"):
            if record.kind == "paid":
                self._last_to[transfer.payee] = transfer
            if awaited and awaited[0] == (record.shard, record.place):
                awaited[1].add(transfer.nonce)
                self._next_leg = (following, awaited[1])
        elif record.repays_payer:
            for legs in self._legs.values():
                legs.discard(transfer.nonce)

    def is_repaid(self, payment: Transfer) -> bool:
        return self._legs.get(payment.nonce) == set()
