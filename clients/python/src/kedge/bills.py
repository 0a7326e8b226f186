"""What a payer's statement says of one reference."""

from collections.abc import Callable, Iterable
from itertools import chain, pairwise

from .model import Record, Transfer


def find_payments(
    bill: Transfer, records: Iterable[Record], is_hold: Callable[[int], bool]
) -> tuple[list[Transfer], dict[int, bool]]:
    """The transfers that have paid the bill's reference, and whether each nonce seen is final."""
    paid: list[Transfer] = []
    seen: dict[int, bool] = {}
    last_to: dict[int, Transfer] = {}
    for record, following in pairwise(chain(records, [None])):
        assert record is not None
        transfer = record.transfer
        order = transfer or record
        if order.payer != bill.payer:
            held = last_to.pop(transfer.payer, None) if transfer else None
            if held and held in paid and not _is_capture(following, record) and is_hold(held.payee):
                paid.remove(held)
            continue
        if record.kind in ("paid", "sent", "declined", "cancelled") and order.nonce is not None:
            seen[order.nonce] = record.anchored_height is not None
        if transfer and record.kind == "paid":
            last_to[transfer.payee] = transfer
        if transfer and transfer.reference == bill.reference:
            if record.kind in ("paid", "sent"):
                paid.append(transfer)
            elif record.repays_payer and transfer in paid:
                paid.remove(transfer)
    return paid, seen


def _is_capture(record: Record | None, release: Record) -> bool:
    """A capture gives the hold back to its payer, and pays in the block's very next record."""
    if not (record and record.transfer and release.transfer):
        return False
    is_own = record.kind in ("paid", "sent") and record.transfer.payer == release.transfer.payee
    height, index = release.place.split(".")
    return is_own and record.place == f"{height}.{int(index) + 1}"
