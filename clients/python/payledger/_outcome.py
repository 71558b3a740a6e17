from dataclasses import dataclass
from typing import Generic, TypeVar, Union

T = TypeVar("T")

# A code that is missing here, as one of a later server may be, errs on the side of not paying twice.
_RECORDED = frozenset({
    "insufficient_funds", "account_not_found", "payment_not_found", "hold_not_found", "transaction_not_found",
    "currency_mismatch", "wrong_account_kind", "idempotency_key_expired", "hold_ended", "capture_exceeds_hold",
    "refund_exceeds_payment", "refund_exists", "too_many_refunds", "not_reversible", "already_reversed",
    "account_blocked",
    "account_exists", "id_lost"})


@dataclass(frozen=True)
class Problem:
    """Why a call did not succeed. `status` is HTTP's, or 0 if there was no answer from the ledger."""

    status: int
    code: str
    detail: str

    @property
    def is_rejection(self) -> bool:
        """Whether a node said no, and would say it again. That alone says nothing of earlier attempts."""
        return 400 <= self.status < 500 and self.status != 429


@dataclass(frozen=True)
class Applied(Generic[T]):
    """Durable, and applied exactly once. `replayed` may come from the client's own retry."""

    value: T
    replayed: bool


@dataclass(frozen=True)
class Refused:
    """Recorded under the key, which has moved nothing and never will."""

    problem: Problem


@dataclass(frozen=True)
class Unknown:
    """The key may have paid, or may yet pay. Send the same request with the same key."""

    problem: Problem


Outcome = Union[Applied[T], Refused, Unknown]


class LedgerError(Exception):
    """`retryable` says whether the call's outcome is still open, so that it should be sent again as it was."""

    def __init__(self, problem: Problem, retryable: bool) -> None:
        super().__init__(problem, retryable)
        self.problem = problem
        self.retryable = retryable

    def __str__(self) -> str:
        return f"{self.problem.code}: {self.problem.detail}"


def or_raise(outcome: Outcome[T]) -> T:
    if isinstance(outcome, Applied):
        return outcome.value
    raise LedgerError(outcome.problem, isinstance(outcome, Unknown))


def is_recorded(problem: Problem) -> bool:
    """Whether a no holds for every attempt with the key."""
    return problem.status in (402, 404, 422) and problem.code in _RECORDED


def read_problem(url: str, status: object, body: object) -> Problem:
    """Reads the ledger's problem document. A gateway's answer says nothing of the outcome, whatever its status."""
    match status, body:
        case int(number), {"code": str(code), "retryable": bool(), **rest} if number >= 400:
            return Problem(number, code, str(rest.get("detail", "")))
    return Problem(0, "unreadable_answer", f"{url} answered {status}, but not as the ledger does")
