# Before finalizing, a new node booked a dispute whose win an old node could not book

**Found by** an independent tester (a model).

**How it showed.** A charge was labelled with a key that had no payment, and a notification named the right one. At cluster version 8, a new
node took the dispute's opening and a node of 0.8.0 its win. The merchant stayed short.

**Cause.** The rule that sends a mislabelled charge's losses to the notified payment held at every cluster version.

**Fix.** It holds from version 9.

**Test.** `StripeLeadsTest.aMislabelledDisputeGoesToTheNotifiedPaymentOnlyFromVersion9`.

**Cost.** Until the upgrade is finalized, such a dispute waits under its label, as it did in 0.8.0.
