"""The lines of a statement that a bill's transfer is right only after."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from .model import Position, Record, Transfer

ORDERS = ("paid", "sent", "debited", "declined", "cancelled")


class Ground(NamedTuple):
    position: Position
    is_final: bool
    #: Only of the payer's own order.
    nonce: int | None


class Grounds:
    """The payer's orders, and the lines at which money came back to it, which are no orders."""

    def __init__(self, bill: Transfer) -> None:
        self._bill = bill
        self._all: list[Ground] = []
        # Any of those who were paid with the bill's reference may be a hold's account.
        self._payees: set[int] = set()

    def noting(self, records: Iterable[Record]) -> Iterator[Record]:
        for record in records:
            self._note(record)
            yield record

    def _note(self, record: Record) -> None:
        transfer, nonce = record.transfer, None
        order = transfer or record
        if order.payer == self._bill.payer and record.kind in ORDERS:
            nonce = order.nonce
            if record.kind == "paid" and transfer and transfer.reference == self._bill.reference:
                self._payees.add(transfer.payee)
        elif not (record.repays_payer or (record.kind == "paid" and order.payer in self._payees)):
            return
        self._all.append(Ground(record.position, record.anchored_height is not None, nonce))

    def of(self, nonce: int, is_made: bool) -> list[Ground]:
        """Those of the transfer with this nonce, oldest first. A shard loses its newest records first."""
        nonces = [it.nonce for it in self._all]
        earlier = self._all[: nonces.index(nonce)] if is_made else self._all
        return [it for it in earlier if it.nonce is None or it.nonce < nonce]
