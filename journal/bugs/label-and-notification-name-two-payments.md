# A label and a notification give one charge to two payments, and nothing is listed

This is **open**. Release 0.8.0 listed it in no order, so [the earlier fix](one-charge-confirms-two-payments-if-notified-first.md) is incomplete.

**Found by** an independent tester (a model), on real nodes, with no fault.

**How it shows.** A charge is labelled with one payment's key, and a notification gives it to another's. Both are confirmed. Of the 24 orders of the two messages and the two payments, 10 list no exception on the platform's
own account, and 18 on a connected one.

**Cause,** by reading. Names are compared only when a message arrives, and `Naming.compareWithLeads` skips a key that has no payment yet. A connected account's file is found only through `Leads.accounts`, which is
written only if something waits or is lost.

**The plan.** Have the payment that takes a waiting notice look at the charge's file, as a move does. Add the account to the leads in the event that already reads them.

**Test.** `StripeLeadsTest.soIsOneWhosePaymentsBothComeAfterTheChargesLastEvent` is expected to fail.
