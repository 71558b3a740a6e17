"""A client for payledger. Start at `Ledger`; the API's documents are typed in `payledger.documents`."""

from ._blocking import BlockingLedger
from ._ledger import Ledger, tagged_key
from ._outcome import Applied, LedgerError, Outcome, Problem, Refused, Unknown, or_raise
from ._pages import BlockingPages, Pages

__all__ = ["Applied", "BlockingLedger", "BlockingPages", "Ledger", "LedgerError", "Outcome", "Pages", "Problem",
           "Refused", "Unknown", "or_raise", "tagged_key"]
