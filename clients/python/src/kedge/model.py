"""What is sent and received. Each is the schema of the same name in `/v1/openapi.json`."""

from typing import Annotated, Literal

from pydantic import AfterValidator, BaseModel, ConfigDict, Field, PlainSerializer

Stage = Literal["acknowledged", "final", "credited"]
State = Literal[
    "unknown",
    "unused",
    "in_flight",
    "credited",
    "declined",
    "returned",
    "cancelled",
    "conflict",
    "not_kept",
]

AccountId = Annotated[int, Field(ge=0, lt=2**40)]
Nonce = Annotated[int, Field(ge=0, lt=2**64)]
Amount = Annotated[int, Field(ge=0, lt=2**64), PlainSerializer(str, when_used="json")]
PublicKey = Annotated[bytes, Field(min_length=32, max_length=32)]
Reference = Annotated[bytes, Field(max_length=16), AfterValidator(lambda it: it.ljust(16, b"\0"))]


class Model(BaseModel):
    model_config = ConfigDict(frozen=True, val_json_bytes="hex", ser_json_bytes="hex")


class Transfer(Model):
    """An order to move money. (payer, nonce) is its idempotency key."""

    kind: Literal["pay"] = "pay"
    payer: AccountId
    nonce: Nonce
    payee: AccountId
    amount: Amount
    reference: Reference = bytes(16)


class Cancellation(Model):
    """An order that takes a nonce and does nothing, so that no transfer can."""

    kind: Literal["cancel"] = "cancel"
    payer: AccountId
    nonce: Nonce


Order = Transfer | Cancellation


class Opening(Model):
    """A new account, and the public key that will spend from it."""

    account: AccountId
    owner: PublicKey


class OpeningResults(Model):
    results: list[Literal["open", "taken"]]


class Record(Model):
    """One thing that happened, for good. Pass over a `kind` that you do not know."""

    kind: str
    shard: int
    place: str
    time_us: int
    anchored_height: int | None = None
    transfer: Transfer | None = None
    reason: str | None = None
    delivery: str | None = None
    is_return: bool = False
    account: int | None = None
    owner: bytes | None = None
    payer: int | None = None
    nonce: int | None = None

    @property
    def credits_payee(self) -> bool:
        """Whether this is the one record of its transfer at which the payee got the money."""
        has_arrived = self.kind == "received" and self.delivery == "credited"
        return self.kind == "paid" or (has_arrived and not self.is_return)


class Payment(Model):
    """What is known of one nonce. Only the state `credited` means that the payee has the money."""

    state: State
    is_final: bool
    record: Record | None = None
    delivery: Record | None = None

    def has_reached(self, stage: Stage) -> bool:
        """Whether there is nothing more to wait for, which is also so of a decline."""
        if self.state in ("unknown", "unused"):
            return False
        if self.state in ("conflict", "not_kept") or stage == "acknowledged":
            return True
        return self.is_final if stage == "final" else self.state != "in_flight"


class Payments(Model):
    payments: list[Payment]


class Ledger(Model):
    """The API's `Description`."""

    ledger_id: bytes
    shards: int
    supply: Amount
    bucket_shards: list[int] = Field(repr=False)

    def shard_of(self, account: int) -> int:
        return self.bucket_shards[account % len(self.bucket_shards)]


class Account(Model):
    """An account now. `nonce` is the next to use."""

    owner: bytes
    balance: Amount
    nonce: int


class Standing(Model):
    exists: bool
    balance: Amount
    nonce: int


class Balances(Model):
    """Accounts at one anchored height. Money between shards is in neither account."""

    anchored_height: int
    standings: list[Standing]


class Line(Model):
    """A record, and the account's balance just afterwards."""

    record: Record
    balance: Amount


class Page(Model):
    """Save `next` together with the work done on a page, to miss and repeat nothing."""

    next: str
    more: bool


class StatementPage(Page):
    lines: list[Line]


class FeedPage(Page):
    records: list[Record]


class Evidence(Model):
    evidence: bytes


class Problem(Model):
    outcome: str
    reason: str
    detail: str
    retry_after_ms: int | None = None
    kept_from: str | None = Field(default=None, validation_alias="from")
