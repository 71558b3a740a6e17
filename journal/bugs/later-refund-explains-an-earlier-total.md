# A later refund was taken to explain an earlier total of refunds

**Found by** an independent tester (a model).

**How it showed.** A charge of 5000 was refunded 2000 and then 2500. The ledger had the first refund's `charge.refunded` and the
second's `refund.created`, and a payout took 2500 of the 500 that was left.

**Cause.** A total was compared with the refunds of its own time only after some refund had failed. Otherwise all known refunds
counted.

**Fix.** Every total is compared with the refunds that stood at its time. The ledger also asks Stripe if a total adds up only with a refund of its own second that was not
made by the same API request. The first fix asked only if that second's refunds came to more than the total, so two equal refunds in one second looked like one.

**Test.** `StripeNotifiedLossesTest.aLaterRefundDoesNotExplainAnEarlierTotal` and `norDoesAnEqualOneOfTheSameSecond`.

**Cost.** One more request for the list of refunds in those orders. So it is for every `charge.refunded` that names no API request, and for all before cluster version 9, which
cannot store the request.

**What did not work.** At first a refund that was known only from the list could explain no total of its second, so each late event asked again. `StripeHealingTest.refundsOfUnknownChargesAreHealedWithinTheRateLimit`
counted 126 requests where it allows 89. A refund that the file lacks is newer than all that a list has shown, so the file now remembers those, and they count.
