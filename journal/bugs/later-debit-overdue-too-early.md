# A debit that began late was listed as overdue too early

**Found by** a tester of the fixes, a model.

**How it showed.** A debit bounced on the payment's 18th day, and a second began. Four days later that one was `pending_too_long`.

**Cause.** The 21 days counted from the payment, since the watched payments are kept in their own order.

**Fix.** From cluster version 5, a payment that comes due is put off if its oldest debit under way began later. It then waits in a second list, in the order of those debits' times.
The time is the processor's, so the order of events does not matter. One that is over 21 days ahead is not believed.

**Tests.** `NoticeOrderTest.aDebitsThreeWeeksCountFromItsOwnStart`, and the two after it.

**Cost.** A new rule, one more row for such a payment, and one more scan in each tick.
