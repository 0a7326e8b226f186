"""Paying by idempotency key, through tellers."""

from .answers import Account, LegOutcome, StatementLine, StatementPage, Status, Transfer
from .clients import AsyncTeller, Teller
from .requests import Leg, TransferRequest, WaitFor

__all__ = [
    "Account",
    "AsyncTeller",
    "Leg",
    "LegOutcome",
    "StatementLine",
    "StatementPage",
    "Status",
    "Teller",
    "Transfer",
    "TransferRequest",
    "WaitFor",
]
