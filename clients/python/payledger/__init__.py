"""A client for payledger. Start at `Ledger`; the API's documents are typed in `payledger.documents`."""

from ._blocking import BlockingLedger
from ._ledger import Ledger, tagged_key
from ._outcome import Applied, LedgerError, Outcome, Problem, Refused, Unknown, or_raise

__all__ = ["Applied", "BlockingLedger", "Ledger", "LedgerError", "Outcome", "Problem", "Refused", "Unknown",
           "or_raise", "tagged_key"]
