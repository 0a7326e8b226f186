"""A client for the Kedge payments ledger. `Client` reads and submits, and `Wallet` picks nonces."""

from .client import Client, Submission
from .errors import KedgeError, Pending, Pruned, ReadFailed, Refused, Unknown
from .model import (
    Account,
    Balances,
    Cancellation,
    FeedPage,
    Ledger,
    Line,
    Opening,
    Payment,
    Record,
    Stage,
    StatementPage,
    Transfer,
)
from .nodes import Cluster
from .signing import Key
from .wallet import Wallet

__all__ = [
    "Account",
    "Balances",
    "Cancellation",
    "Client",
    "Cluster",
    "FeedPage",
    "KedgeError",
    "Key",
    "Ledger",
    "Line",
    "Opening",
    "Payment",
    "Pending",
    "Pruned",
    "ReadFailed",
    "Record",
    "Refused",
    "Stage",
    "StatementPage",
    "Submission",
    "Transfer",
    "Unknown",
    "Wallet",
]
