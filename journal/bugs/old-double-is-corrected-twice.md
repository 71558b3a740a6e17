# The ledger silently corrected an old refund that its operator had made up for

**Found by** the developers, models, by reading.

**How it showed.** An operator made up for a refund that 0.6.0 had counted twice, and closed its exception. The charge's next
event gave the money back again, and nothing was listed. The same went for a release that had been counted.

**Cause.** A closed exception stays closed, and the correction only withdraws an open one.

**Fix.** If such a refund gives money back after its exception was closed, a new one says so.

**Test.** `OldRefundsTest.whatAnOperatorHasClosedIsListedAnewIfTheLedgerThenGivesItBack`.

**Cost.** Up to three more rows are read for each refund that fails.

**What did not work.** Leaving the payment wrong once its exception is closed was rejected: closing moves no money, and says
nothing of why. Listing every correction would give each operator who had done nothing a second exception to close. So a
correction that comes before the operator has closed the first is still not listed.
