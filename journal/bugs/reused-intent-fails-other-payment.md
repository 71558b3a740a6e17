# A PaymentIntent that was used again failed its first payment

**Found by** the tester of clients and connectors, a model.

**How it showed.** A card was declined, and the shop put a new payment's label on the same intent. That raised a false `contradiction`. A cancellation failed the first payment, and left the new one pending.

**Cause.** Stripe defines `latest_charge` as the latest charge that the intent has created, so it names the declined one until there is another. Each event of the intent was filed under it, and seemed to relabel it.

**Fix.** An intent that waits for its customer names no charge, and a decline relabels none. An intent's decline gives no label at all, since a tester showed that it could come first and claim the earlier charge. If the intent ends under another label than its declined charge has, that is an attempt of its own.

**Test.** `StripeNamesTest.anIntentThatIsGivenToAnotherPaymentLeavesItsDeclinedChargeBehind`.

**Cost.** None.

**A cancellation that overtakes a debit's events** was still taken for a relabelling, and one of the two payments stayed pending. The file now notes that only a cancellation has named it.
A debit's event with another name takes that back, as if the cancellation had come later. The other payment has been told of a failure, which is right for it. If it was told of a refund meanwhile, a `contradiction` says so.
The tests are `aRelabelledIntentLeavesItsChargeBehindThoughItsCancellationOvertakesItsDebit` and the three after it. The tester's random orders showed that the first build forgot the intent's own report of the bounce.
