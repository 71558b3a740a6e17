# Closing the copy of a dispute under a wrong key kept its win from the payment

**Found by** an independent tester (a model).

**How it showed.** An unlabelled charge was notified under two keys, and disputed before either paid. One key paid and took the dispute. The
operator closed the exceptions of the other, which the manual says need no correction. The dispute was won, and the merchant stayed short.

**Cause.** Notices had begun to wait under every notified key, but a closed exception under the file's own key still meant "booked by hand".

**Fix.** From cluster version 9, the file remembers the notified names that get its notices. A refund or dispute counts as closed only if its
exception is closed under each of them that has a sale or can still make one.

**Test.** In `StripeLeadsTest`: `aDisputeIsWonThoughItsCopyUnderARefusedKeyWasClosed`, `aDisputeMayBeWonAfterTheClosingAndBeforeTheRightKeyPays`
and `anOperatorHasTakenADisputeOverOnlyIfEachCopyIsClosed`.

**Cost.** The file holds up to 16 names. A copy that was sent before version 9 is not remembered, so the file's own key decides for it.

**What did not work.** The first fix searched for a payment that had the dispute. It missed a copy that still waited, so a win that came before the
right key paid was not applied. That search is gone.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
