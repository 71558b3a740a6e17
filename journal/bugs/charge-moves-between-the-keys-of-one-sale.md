# A charge moves from a hold's key to its capture's key, if it has both before the hold is placed

**Found by** an independent tester (a model). It is still open.

**How it showed.** An unlabelled charge was notified under a hold's key, and then labelled with the capture's key, before either
was used. A false `contradiction` was listed. On a connected account that is not listed, the payment also stayed `pending`.

**Cause.** Two unused keys look like two sales, so the charge departs from the first. The departure drops the notification that
waits there, which was all that vouched for the account.

**Fix.** None yet. A notification under the capture's key confirms the payment.

**Test.** `StripeLeadsTest.aChargeMayHaveBothKeysBeforeItsHoldIsPlaced` and the test after it are marked as known issues.
