# One Stripe charge confirmed two payments, in 28 of 48 orders with no exception

**Found by** an independent tester (a model).

**How it showed.** A charge of 5,000 was labelled with one key, and a notification gave it to another. Both payments were confirmed, and 10,000 could be paid out. If a payment came last, nothing was listed.

**Cause.** Notices waited under both keys, and names were compared only when a message arrived.

**Fix.** From cluster version 9 a charge has [one holder](../one-holder-of-a-charge.md), and any other name only a claim.

That also ended these, which the copies had caused. Another tester (a model) found all but the first.

- After a forced quorum, the mending restored no move of a charge that had a third name.
- A mislabelled charge's disputes missed the notified payment after 30 days, because the file never learned that payment's id.
- A notification by a former key freed money that had been refunded.
- A refund gave a relabelled charge back to its former key's hold.
- A refund stayed on the label's hold if that ended only later, and the notified payment was paid out in full.

**Test.** `StripeClaimsTest`, `StripeLeadsTest.soIsOneWhosePaymentsBothComeAfterTheChargesLastEvent`, `aMislabelledChargeStaysWithTheNotifiedPaymentAfterItsKeyHasExpired`, and
`soItIsThoughANotificationHasGivenTheChargeAThirdName`.

**Cost.** A notification under a second name is applied a second or two after its payment.
