"""How a transfer's salt is sent, so that no sender is told of another's payment."""

from collections.abc import Sequence

from .model import Order, Payment, Transfer


def is_bare(order: Order) -> bool:
    """Whether nothing tells it from another's transfer. Nodes take such a one only as a resend."""
    return isinstance(order, Transfer) and order.salt is None and not any(order.reference)


def as_sent(orders: Sequence[Order]) -> list[Order]:
    """The batch to sign.

    A transfer that goes alone is followed by its salt, as an order that can never execute. A longer
    batch has no such place, so there a transfer is known by its reference, or has its salt for one.
    """
    match orders:
        case [Transfer(salt=bytes(salt)) as alone]:
            fields = {"payee": alone.payer, "amount": 1, "reference": salt}
            return [alone, alone.model_copy(update=fields)]
    return [_with_reference(it) for it in orders]


def _with_reference(order: Order) -> Order:
    if isinstance(order, Transfer) and order.salt and not any(order.reference):
        return order.model_copy(update={"reference": order.salt})
    return order


def doubt_conflict(order: Order, answer: Payment) -> Payment:
    """A transfer that has lost its nonce to one with its terms may have lost it to itself.

    That is so if it was made again from its fields, and so got another salt. To call it unpaid would
    have it paid twice.
    """
    winner = answer.record.transfer if answer.state == "conflict" and answer.record else None
    if not isinstance(order, Transfer) or winner is None:
        return answer
    is_like = (winner.payee, winner.amount) == (order.payee, order.amount)
    if is_like and (winner.reference == order.reference or not any(order.reference)):
        return answer.model_copy(update={"state": "lookalike"})
    return answer
