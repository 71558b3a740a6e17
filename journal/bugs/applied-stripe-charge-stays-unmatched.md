# A Stripe charge stayed `unmatched` after it had been applied

**Found by** an independent tester, a model.

**How it showed.** Its notices waited for over a day, came again, and were applied with their payment. Their exceptions stayed.

**Cause.** The adapter withdrew them only if it had itself applied a notice under the key. Here it found the payment bound
to the charge, and went on by id.

**Fix.** It also withdraws them if it finds a key's payment for a charge that is over a day old, and had sent notices.

**Test.** `StripeEarlyChargesTest.whatWaitedTooLongIsWithdrawnThoughItWaitedAgainAndWasApplied`.

**Cost.** A few more writes for each later event of such a charge. It takes one event after the payment to withdraw them.
