# One charge confirmed two payments with no exception, if the notification came first

**Found by** an independent tester (a model).

**How it showed.** A charge was labelled with one payment, and a notification gave it to another before any event. Or it had no
label, and two notifications gave it to two payments. Both could be paid out, and nothing was listed.

**Cause.** Only the notification compared names, and only if the charge's file already had its payment.

**Fix.** From cluster version 9, an event that says the charge has collected compares the file's payment with each lead that has
made one. A file with no payment lists its rival candidates. Both payments stay confirmed, as in the other order, and the
`contradiction` asks an operator to correct one.

**Test.** `StripeNotifiedLossesTest.aLabelContradictsAnEarlierNotificationOfAnotherPayment` and the test after it.

**Cost.** At first every such event read the row of leads, and got 503 while that row's shard was down. Now a notification that finds no payment in the charge's file
writes its name there, and an event reads the leads only if the file has a name. Both change the file conditionally, so one always sees the other
(`StripeNotifiedLossesTest.soDoesOneThatIsBeingFollowedAsTheNotificationComes`, `StripeTest.anEventThatCollectsNeedsOnlyTheShardsOfItsPaymentAndItsIndex`).
That is one more commit for a notification that comes first. The read stays for a connected account, whose file a notification cannot find, and on a shard that has been forced.

**What did not work.** Comparing at every event made a refund need that shard too, which
`StripeTest.aThinEventNeedsNoMoreShardsThanItsFullOne` caught. Skipping the comparison while the shard is down could lose the
exception for good.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
