# An old charge goes to a reused key's payment if its intent's late success is the first news of it

**Found by** the tester of the last fixes, a model, on real nodes whose keys had a shortened life.

**How it shows.** A key expired and was used again, for the same amount. The old payment's intent then succeeded, and no earlier event of its charge had come. The charge collected the new payment, and its refund followed it.

**Cause.** An intent's event names its charge but not its age, so the event's own time stands in for that. The intent's age would not do, since an intent may be made long before a right payment.

**Fix.** [A key that has been used before names no payment](../reused-keys.md), so the charge's age no longer matters.

**Test.** `StripeBouncesTest.anOldChargeThatOnlyItsIntentsLateSuccessTellsOfCollectsNoNewPayment`.
