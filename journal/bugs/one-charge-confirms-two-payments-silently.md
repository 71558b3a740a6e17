# One Stripe charge confirmed two payments, in 28 of 48 orders with no exception

**Found by** an independent tester (a model).

**How it showed.** A charge of 5,000 was labelled with one key, and a notification gave it to another. Both payments were confirmed, and 10,000 could be paid out. If a payment came last, nothing was listed.

**Cause.** Notices waited under both keys, and names were compared only when a message arrived.

**Fix.** From cluster version 9 a charge has [one holder](../one-holder-of-a-charge.md), and any other name only a claim.

That also ended two more. After a forced quorum, the mending took a copy under a third name for a reason to restore no move. And another tester found that a mislabelled charge's disputes missed the notified
payment after 30 days, because the file never learned that payment's id.

**Test.** `StripeClaimsTest`, `StripeLeadsTest.soIsOneWhosePaymentsBothComeAfterTheChargesLastEvent`, `aMislabelledChargeStaysWithTheNotifiedPaymentAfterItsKeyHasExpired`, and
`soItIsThoughANotificationHasGivenTheChargeAThirdName`.

**Cost.** A notification under a second name is applied a second or two after its payment.
