# The walk after `finalize` made right books wrong

**Found by** a tester of the fixes, a model.

**How it showed.** Under 0.4.0 a recorded refund of 3,000 was paid out of a debit. The debit bounced and a card paid, and the merchant rightly had 7,000. After `finalize` it had 10,000, with no exception.
Of 404 such stories that were right, the walk spoiled 200.

**Cause.** The walk applied each failed refund's notice again, to end requests that version 4 had revived. But 0.4.0 itself reported as failed a refund that a failed charge had paid out.

**Fix.** The walk moves no money. It lists each request that may have ended with its charge (`OldRequests`), and each other refund that such a charge may have paid out.
That charge's next event decides. A refund that 0.4.0 never passed on, since its charge had failed already, is [listed from the charge's file](upgrade-leaves-paid-out-refund-unlisted.md).

**Test.** `BackfillTest.aRequestThatMayHaveEndedWithItsChargeIsListedUntilAnEventDecides`.

**Cost.** Some right books get an exception that says so much, and wrong ones need an operator.

**What did not work.** Leaving alone the payments with a refund that had outlived its charge helped only those with a label, since the ledger had been told that the others had failed.
