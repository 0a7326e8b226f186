"""A client for the Kedge payments ledger.

`Teller` and `AsyncTeller` pay by idempotency key, and need only a URL and a token. `Client` and
`Wallet` are for programs that hold a signing key, and pay by nonce.
"""

from .client import Client, Submission
from .errors import (
    BatchFailed,
    Cancelled,
    Conflict,
    Declined,
    InvalidArgument,
    KedgeError,
    KeyReused,
    Lookalike,
    NotKept,
    NotPaid,
    PartlyPaid,
    Pending,
    Pruned,
    ReadFailed,
    Refused,
    Returned,
    TooLate,
    Unknown,
)
from .model import (
    Account,
    Balances,
    Cancellation,
    FeedPage,
    Ledger,
    Line,
    Opening,
    Payment,
    PublicKey,
    Record,
    Stage,
    StatementPage,
    Transfer,
    reference,
)
from .nodes import Cluster
from .signing import Key
from .teller import AsyncTeller, Leg, Side, Teller, TransferRequest
from .wallet import Wallet

__all__ = [
    "Account",
    "AsyncTeller",
    "Balances",
    "BatchFailed",
    "Cancellation",
    "Cancelled",
    "Client",
    "Cluster",
    "Conflict",
    "Declined",
    "FeedPage",
    "InvalidArgument",
    "KedgeError",
    "Key",
    "KeyReused",
    "Ledger",
    "Leg",
    "Line",
    "Lookalike",
    "NotKept",
    "NotPaid",
    "Opening",
    "PartlyPaid",
    "Payment",
    "Pending",
    "Pruned",
    "PublicKey",
    "ReadFailed",
    "Record",
    "Refused",
    "Returned",
    "Side",
    "Stage",
    "StatementPage",
    "Submission",
    "Teller",
    "TooLate",
    "Transfer",
    "TransferRequest",
    "Unknown",
    "Wallet",
    "reference",
]
