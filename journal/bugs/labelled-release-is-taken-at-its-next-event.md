# A release that was given its payment's label was taken at its next event

**Found by** an independent tester, a model.

**How it showed.** The merchant fell from 60.00 to 20.00 at the release's next `refund.updated`, and nothing was listed.
Where 0.6.0 had done the same, no event put it right.

**Cause.** A label was taken as proof of a caller's refund in every event but the edit itself. Two earlier fixes had
each excused one more kind of event. The stories had no event after the edit.

**Fix.** The label of a booked refund is proof only in `refund.created`. With `api_key`, a refund of the uncaptured
amount is also looked up for as long as no release is known, and its balance transaction outweighs its label.

**Test.** `StripeCapturesTest.aReleaseThatIsGivenItsPaymentsLabelStaysOneAtItsNextEvent` and the test after it, and
`StripeOrdersTest`.

**Cost.** One look-up for each event of such a charge. What 0.6.0 took in this way looks like a true refund in
the ledger, so the upgrade lists every reported refund of the uncaptured amount (`OldRefundsTest`).
