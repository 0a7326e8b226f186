"""Paying by idempotency key, through tellers."""

from .answers import (
    Account,
    AccountPage,
    Currency,
    Event,
    EventData,
    EventPage,
    Hold,
    HoldPage,
    LegOutcome,
    Refunds,
    StatementLine,
    StatementPage,
    Status,
    Transfer,
)
from .clients import AsyncTeller, Teller
from .requests import AccountRef, Leg, Side, TransferRequest, WaitFor

__all__ = [
    "Account",
    "AccountPage",
    "AccountRef",
    "AsyncTeller",
    "Currency",
    "Event",
    "EventData",
    "EventPage",
    "Hold",
    "HoldPage",
    "Leg",
    "LegOutcome",
    "Refunds",
    "Side",
    "StatementLine",
    "StatementPage",
    "Status",
    "Teller",
    "Transfer",
    "TransferRequest",
    "WaitFor",
]
