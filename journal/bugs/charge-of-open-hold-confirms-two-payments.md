# A charge whose label left an open hold confirmed two payments

**Found by** an independent tester, a model.

**How it showed.** A collected charge named a card's hold, and was relabelled to another payment. The hold was then
captured. Both payments succeeded, and payouts took twice the charge.

**Cause.** Looking an id up gave nothing for a hold with no capture, just as for an id that a restore had lost. So the
charge moved, while its notices stayed with the hold. For the same reason it could not move to an open hold.

**Fix.** An open hold is a sale like a payment, and keeps its charge. A hold that has ended with no capture names no
payment, so a charge may leave it, and its label on a late event or a refund is passed over.

**Test.** `StripeHoldsTest.aRelabelledChargeStaysWithItsHoldWhetherThatIsOpenOrCaptured` and the test after it.

**Cost.** To move a charge from an open hold, void the hold first.
