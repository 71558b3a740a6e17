# `reconcile` failed right books for a debit whose account became trusted later

**Found by** a tester of the fixes, a model.

**How it showed.** A connected account's debit named a payment's key, and the operator then listed the account. `reconcile` called the debit missing in the ledger until it ended.

**Cause.** `reconcile` learns from the journal which accounts are trusted, and a notice that changed only that was not recorded.

**Fix.** From cluster version 5 it is recorded.

**Test.** `NoticeOrderTest.theJournalShowsThatAChargeHasBecomeTrusted`.

**Cost.** One more record for such a charge.
