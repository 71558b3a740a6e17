# A release that 0.4.0 had seen took the next charge's money after `finalize`

**Found by** a tester of the fixes, a model.

**How it showed.** Under 0.4.0 a refund of a whole, uncaptured payment was recorded, and Stripe carried it out as a release. After `finalize` another card paid 10,000, and the merchant had 0, with no exception.

**Cause.** The walk over the shard's past left alone every refund that had succeeded on a charge that failed, since it might have been paid out. Of a release with no label, the ledger had never been told.

**Fix.** For a payment from before version 5, such a request is listed for as long as it counts without a notice of the payment's charge (`OldRequests`). Sending the release's events again ends it.

**Test.** `BackfillTest.aRequestThatMayHaveEndedWithItsChargeIsListedUntilAnEventDecides`.

**Cost.** A right refund of such a payment's next charge is listed until its notice comes. Listing at `finalize`, and not when another charge collects, would have listed every authorisation that was ever voided so.

**What did not work.** A build that ended every request of a charge that seemed only authorised passed the test. But a debit looks the same if its failure came first, so money that was paid out would have gone back to the merchant in silence.
