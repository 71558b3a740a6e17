# A later refund was taken to explain an earlier total of refunds

**Found by** an independent tester (a model).

**How it showed.** A charge of 5000 was refunded 2000 and then 2500. The ledger had the first refund's `charge.refunded` and the
second's `refund.created`, and a payout took 2500 of the 500 that was left.

**Cause.** A total was compared with the refunds of its own time only after some refund had failed. Otherwise all known refunds
counted.

**Fix.** Every total is compared with the refunds that stood at its time. The ledger also asks Stripe if a total needs the refunds
of its own second, and those add up to more than it. Two equal refunds in one second still look like one until another event
comes.

**Test.** `StripeNotifiedLossesTest.aLaterRefundDoesNotExplainAnEarlierTotal`.

**Cost.** One more request for the list of refunds in those orders.
