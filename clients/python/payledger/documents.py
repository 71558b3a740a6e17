"""The API's documents, under its own field names. Amounts are whole minor units, and times are RFC 3339."""

from typing import Any, Literal, NotRequired, TypedDict

Metadata = dict[str, str]


class NewAccount(TypedDict):
    id: str
    kind: Literal["customer", "merchant"]
    currency: str
    opening_balance: NotRequired[int]
    credit_limit: NotRequired[int]


class PastAccount(TypedDict):
    id: str
    kind: Literal["customer", "merchant", "fees", "funding", "disputes", "owed"]
    currency: str
    balance: int
    credit_limit: int
    sub_accounts: int


class Account(PastAccount):
    held: int
    owed: int
    available: int


class Capture(TypedDict):
    amount: int
    fee: int
    metadata: NotRequired[Metadata]


class NewPayment(Capture):
    customer: str
    merchant: str
    currency: str


class Entry(TypedDict):
    account: str
    amount: int


class PaymentRefund(TypedDict):
    id: str
    amount: int
    status: Literal["succeeded", "failed"]
    processor_id: NotRequired[str]
    reported: NotRequired[bool]
    presumed: NotRequired[bool]


class Dispute(TypedDict):
    id: str
    amount: int
    status: Literal["open", "lost", "won"]
    amount_reinstated: NotRequired[int]


class Payment(NewPayment):
    id: str
    status: Literal["pending", "failed", "succeeded"]
    created: str
    amount_refunded: int
    amount_disputed: int
    charge: NotRequired[str]
    processor_account: NotRequired[str]
    amount_captured: NotRequired[int]
    refunds: list[PaymentRefund]
    disputes: list[Dispute]
    entries: list[Entry]


# A class cannot have a field named `from`.
NewTransfer = TypedDict(
    "NewTransfer", {"from": str, "to": str, "amount": int, "currency": str, "metadata": NotRequired[Metadata]})


class Transfer(NewTransfer):
    id: str
    created: str
    entries: list[Entry]


class Leg(Entry):
    currency: str


class NewTransaction(TypedDict):
    legs: list[Leg]
    metadata: NotRequired[Metadata]


class NewReversal(TypedDict):
    transaction: str
    metadata: NotRequired[Metadata]


class Transaction(TypedDict):
    id: str
    type: str
    time: str
    entries: list[Leg]
    metadata: NotRequired[Metadata]
    payment: NotRequired[str]
    fact: NotRequired[dict[str, Any]]
    hold: NotRequired[str]
    reverses: NotRequired[str]


class NewRefund(TypedDict):
    payment: str
    amount: int
    refund: NotRequired[str]
    metadata: NotRequired[Metadata]


class Refund(TypedDict):
    id: str
    payment: str
    amount: int
    transaction: str
    created: str
    metadata: NotRequired[Metadata]


class _Reservation(TypedDict):
    customer: str
    merchant: str
    amount: int
    currency: str
    metadata: NotRequired[Metadata]


class NewHold(_Reservation):
    expires_in: NotRequired[int]


class Hold(_Reservation):
    id: str
    status: Literal["open", "captured", "voided", "expired"]
    expires: str
    created: str
    payment: NotRequired[str]


class ProcessorNotification(TypedDict):
    """It has either `payment` or `payment_key`."""

    id: str
    type: Literal["payment.succeeded", "payment.failed", "refund.succeeded", "refund.failed",
                  "dispute.opened", "dispute.lost", "dispute.won"]
    payment: NotRequired[str]
    payment_key: NotRequired[str]
    refund: NotRequired[str]
    dispute: NotRequired[str]
    amount: NotRequired[int]
    timestamp: NotRequired[str]


class Receipt(TypedDict):
    status: Literal["applied", "parked"]
