# A shard silently stopped listing overdue payments

**Found by** the tester of the core, a model.

**How it showed.** Of 20,000 payments on one shard that got no notification for a day, about 12,000 were listed as `pending_too_long`. Nothing said that there were more.

**Cause.** The search waited while 10,000 were open, so that a ledger that never gets notifications would not list every payment.

**Fix.** The limit is gone. The search for silent payments is a query, so that holds at once. Slow charges are listed by a rule, which keeps the limit until cluster version 5.

**Test.** `CasesTest.everyOverduePaymentIsListedHoweverManyAreOpen`.

**Cost.** Two rows, or about 200 bytes, for each overdue payment. After a long outage of the processor, other exceptions are far down the list, though `status` counts each kind.

**What did not work.** One exception that said that the search was waiting left the promise broken: a later payment whose notice was dropped was still never listed.
