# Closing the copy of a dispute under a wrong key kept its win from the payment

**Found by** an independent tester (a model).

**How it showed.** An unlabelled charge was notified under two keys, and disputed before either paid. One key paid and took the dispute. The
operator closed the exceptions of the other, which the manual says need no correction. The dispute was won, and the merchant stayed short.

**Cause.** Notices had begun to wait under every notified key, but a closed exception under the file's own key still meant "booked by hand".

**Fix.** From cluster version 9, a refund or dispute that a notified payment already has does not count as closed.

**Test.** `StripeLeadsTest.aDisputeIsWonThoughItsCopyUnderARefusedKeyWasClosed`.

**Cost.** An event of a charge with a closed exception and no payment searches every shard once more. If the win comes after the closing and
before the right key pays, it is not applied until Stripe sends it again. That order is still open
(`StripeLeadsTest.aDisputeMayBeWonAfterTheClosingAndBeforeTheRightKeyPays`).
