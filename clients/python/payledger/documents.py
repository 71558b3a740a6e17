"""The API's documents, under its own field names. Amounts are whole minor units, and times are RFC 3339."""

from typing import Any, Generic, Literal, NotRequired, TypedDict, TypeVar

_Row = TypeVar("_Row")
Metadata = dict[str, str]
AccountStatus = Literal["active", "debits_blocked"]


class PayoutTerms(TypedDict, total=False):
    """How much of a merchant's sales it may not spend yet. A field that a request omits is 0."""
    delay_days: int
    reserve_bps: int
    reserve_days: int


class Payable(TypedDict):
    id: str
    currency: str
    available: int
    delayed: int
    reserved: int
    payable: int
    terms: NotRequired[PayoutTerms]


class NewAccount(TypedDict):
    id: str
    kind: Literal["customer", "merchant", "internal"]
    allow_negative: NotRequired[bool]
    currency: str
    opening_balance: NotRequired[int]
    credit_limit: NotRequired[int]


class PastAccount(TypedDict):
    id: str
    kind: Literal["customer", "merchant", "internal", "fees", "funding", "disputes", "owed", "processor"]
    allow_negative: NotRequired[bool]
    currency: str
    balance: int
    credit_limit: int
    sub_accounts: int


class Account(PastAccount):
    held: int
    owed: int
    available: int
    # A read has these, and the answer to its creation does not.
    pending: NotRequired[int]
    status: NotRequired[AccountStatus]
    terms: NotRequired[PayoutTerms]


class AccountUpdate(TypedDict):
    id: str
    kind: str
    currency: str
    status: AccountStatus
    terms: NotRequired[PayoutTerms]


class _Labelled(TypedDict):
    metadata: NotRequired[Metadata]
    reference: NotRequired[str]


class Split(TypedDict):
    merchant: str
    amount: int
    fee: int


class Capture(_Labelled):
    """It has either `fee` or `splits`."""

    amount: int
    fee: NotRequired[int]
    splits: NotRequired[list[Split]]
    # Refunds and disputes return no fee.
    keep_fee: NotRequired[bool]
    # A wallet payment succeeds at once, and waits for no notification.
    confirmed: NotRequired[bool]


class NewPayment(Capture):
    """It needs `customer` unless it has `processor`, and `merchant` unless it has `splits`."""

    customer: NotRequired[str]
    processor: NotRequired[str]
    merchant: NotRequired[str]
    currency: str


class Entry(TypedDict):
    account: str
    amount: int


class PaymentRefund(TypedDict):
    id: str
    amount: int
    status: Literal["succeeded", "failed"]
    merchant: NotRequired[str]
    processor_id: NotRequired[str]
    reported: NotRequired[bool]
    presumed: NotRequired[bool]


class Dispute(TypedDict):
    id: str
    amount: int
    status: Literal["open", "lost", "won"]
    amount_reinstated: NotRequired[int]
    amount_withdrawn: NotRequired[int]


class Payment(_Labelled):
    id: str
    customer: str | None
    merchant: str | None
    processor: NotRequired[str]
    splits: NotRequired[list[Split]]
    amount: int
    fee: int
    keep_fee: NotRequired[bool]
    confirmed: NotRequired[bool]
    currency: str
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
    "NewTransfer", {"from": str, "to": str, "amount": int, "currency": str, "metadata": NotRequired[Metadata],
                    "reference": NotRequired[str], "allow_owed": NotRequired[bool], "up_to": NotRequired[bool],
                    "exactly": NotRequired[int]})


class Transfer(NewTransfer):
    id: str
    created: str
    entries: list[Entry]


class Leg(Entry):
    currency: str


class NewTransaction(_Labelled):
    legs: list[Leg]


class NewReversal(_Labelled):
    transaction: str
    allow_owed: NotRequired[bool]


class Transaction(_Labelled):
    id: str
    type: str
    time: str
    entries: list[Leg]
    payment: NotRequired[str]
    fact: NotRequired[dict[str, Any]]
    hold: NotRequired[str]
    reverses: NotRequired[str]
    reversed_by: NotRequired[str]
    actor: NotRequired[str]
    pending: NotRequired[list[Leg]]
    processor: NotRequired[str]
    keep_fee: NotRequired[bool]
    confirmed: NotRequired[bool]
    account: NotRequired[dict[str, Any]]


class NewRefund(_Labelled):
    payment: str
    amount: int
    refund: NotRequired[str]
    merchant: NotRequired[str]
    allow_owed: NotRequired[bool]


class Refund(_Labelled):
    id: str
    payment: str
    amount: int
    transaction: str
    created: str
    merchant: NotRequired[str]


class _Reservation(_Labelled):
    processor: NotRequired[str]
    merchant: str
    amount: int
    currency: str


class NewHold(_Reservation):
    customer: NotRequired[str]
    expires_in: NotRequired[int]


class Hold(_Reservation):
    id: str
    customer: str | None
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
    charge: NotRequired[str]
    amount_captured: NotRequired[int]
    amount_reinstated: NotRequired[int]


class Receipt(TypedDict):
    status: Literal["applied", "parked"]


class Page(TypedDict, Generic[_Row]):
    data: list[_Row]
    # None on the last page.
    next_cursor: str | None


class FeedPage(TypedDict):
    """One with no data has caught up. Its cursor gives what comes later."""

    data: list[Transaction]
    next_cursor: str


class StatementLine(TypedDict):
    transaction: str
    type: str
    amount: int
    time: str
    payment: NotRequired[str]
    fact: NotRequired[dict[str, Any]]
    reference: NotRequired[str]


class StatementPage(Page[StatementLine]):
    """The balances are those at the ends of the whole range."""

    opening_balance: int
    closing_balance: int
    owed: int
    as_of: str


class TrialBalanceRow(TypedDict):
    """`closing = opening + credits - debits`."""

    kind: str
    currency: str
    opening: int
    debits: int
    credits: int
    closing: int
    # Only for fees: the part of `closing` that processors had yet to confirm, if that is known.
    pending: NotRequired[int | None]


class TrialBalance(TypedDict):
    data: list[TrialBalanceRow]
    as_of: str


class FirstAnswer(TypedDict):
    status: int
    body: dict[str, Any]


class AdminLogEntry(TypedDict):
    time: str
    clock: NotRequired[str]
    actor: NotRequired[str]
    action: str
    subject: str


class ChainHead(TypedDict):
    """A seal in a shard's journal. Its hash covers every record before its position."""

    shard: int
    position: int
    time: str
    hash: str
