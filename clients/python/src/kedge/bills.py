"""What a payer's statement says of one reference."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from .errors import ReadFailed
from .model import HoldChange, Record, Transfer

DEBITS = ("paid", "sent", "debited")


def find_payments(
    bill: Transfer,
    records: Iterable[Record],
    is_hold: Callable[[int], bool],
    change_at: Callable[[Transfer], HoldChange],
) -> tuple[list[Transfer], dict[int, bool]]:
    """The transfers that have paid the bill's reference, and whether each nonce seen is final.

    A hold looks like a payment, and has paid only by its captures. `change_at` tells those, given
    a payment from the hold's account. It raises if the only answer is a hold that is still open.
    """
    seen: dict[int, bool] = {}
    search = _Search(bill, is_hold, change_at)
    for record in records:
        order = record.transfer or record
        is_order = record.kind in (*DEBITS, "declined", "cancelled")
        if is_order and order.payer == bill.payer and order.nonce is not None:
            seen[order.nonce] = record.anchored_height is not None
        if record.transfer:
            search.note(record, record.transfer)
    return search.payments(), seen


@dataclass
class _Search:
    bill: Transfer
    is_hold: Callable[[int], bool]
    change_at: Callable[[Transfer], HoldChange]
    #: By nonce, the debits that are for the bill, and have not come back.
    debits: dict[int, Transfer] = field(default_factory=dict)
    #: The accounts that keep open holds for the bill.
    held_in: set[int] = field(default_factory=set)
    #: The nonces of the legs that were paid from such holds.
    captures: set[int] = field(default_factory=set)

    def note(self, record: Record, transfer: Transfer) -> None:
        if transfer.payer in self.held_in and record.kind == "paid":
            change = self.change_at(transfer)
            self.captures.update(change.captures)
            if change.left == 0:
                self.held_in.remove(transfer.payer)
        elif transfer.payer != self.bill.payer:
            return
        elif record.repays_payer:
            self.debits.pop(transfer.nonce, None)
        elif record.kind in DEBITS and self._is_for_bill(transfer):
            if record.kind == "paid" and self.is_hold(transfer.payee):
                self.held_in.add(transfer.payee)
            else:
                self.debits[transfer.nonce] = transfer

    def _is_for_bill(self, transfer: Transfer) -> bool:
        return transfer.reference == self.bill.reference or transfer.nonce in self.captures

    def payments(self) -> list[Transfer]:
        paid = list(self.debits.values())
        if not paid and self.held_in:
            raise ReadFailed("held", "the bill's money is held; capture or release that hold")
        return paid
