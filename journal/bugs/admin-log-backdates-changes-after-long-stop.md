# After a long stop, the administrative log backdated changes

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes were off for three days. Before `advance-time`, an admin created an admin key. Its entry
was dated three days back, so a listing from today left it out.

**Cause.** Payments wait while the date is unconfirmed, but administrative changes do not, and they were stamped with
the ledger time of before the stop.

**Fix.** A revocation must not wait. So from cluster version 9, an act that is logged while ledger time lags carries the
clocks' date, which the log shows and filters by. Such acts have an index of their own, so that a listing can start at
the first that it needs. Indexing them by their date would have hidden them until ledger time got there.

**Test.** `AdministrativeLogTest`.

**Cost.** A listing's first page asks each shard one more question.

**A bug of the fix.** [The log kept a wrong date](admin-log-keeps-a-wrong-date.md), so it now shows that date beside ledger time.
