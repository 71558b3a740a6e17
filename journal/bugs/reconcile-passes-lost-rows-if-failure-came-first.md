# `reconcile` passed a report that lacked both rows, if the failure had come first

**Found by** two independent testers (models).

**How it showed.** A Stripe refund or bank debit succeeded and then failed, and its events came in the other order. A report with neither row got exit code 0.

**Cause.** The command asked for both rows only if the feed had a success. One that comes after the failure changes nothing, and is not recorded as a success.

**Fix.** A debit's late success is recorded as its failure again, with a captured total, so that now counts as booked. A refund's leaves no trace. So a failed Stripe refund of a
captured charge is undecided if it has no rows. Sending its success first would have made the feed the same in both orders, but could book a debt for an instant.

**Test.** `JudgeFailedPairsTest`.

**Cost.** A right report gets exit code 3 for a refund that was canceled before Stripe booked it.

A debit that [never succeeded](reconcile-passes-debit-that-never-succeeded.md) needed another fix.
