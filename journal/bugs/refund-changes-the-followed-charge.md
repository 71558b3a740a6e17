# A refund with no id changed the followed charge, and returned nothing

**Found by** a developer, a model, who ran the property in `NoticeOrderTest` with 100,000 tries.

**How it showed.** Two charges of one second had collected a payment, and the one that was not followed had a refund. A
request of that amount with no id got 201, and the payer got nothing.

**Cause.** The request was taken for the other charge's refund. That left the other charge with more, so the payment
followed it.

**Fix.** From cluster version 7 such a request gets `refund_exists`, as any does that may be a reported refund. With an
id of its own it is accepted.

**What did not work.** Refusing every request that changes the charge also refused some that return their money.

**Test.** `NoticeOrderTest.aRequestWithNoIdThatMayBeATiedChargesRefundMustSayWhichItIs`.
