# A refund could be taken back as a release, in silence

**Found by** the developers, models. The manual admitted it.

**How it showed.** Without `api_key`, two refunds of the uncaptured amount were made in one second, and one failed before the release's own event came. The other was taken back for good.

**Cause.** Until that event comes, the refund that is left looks just like the release, and the ledger must not count both. A refund that the ledger has been told failed cannot count again.

**Fix.** The charge's file remembers what it has taken back. If one of those turns out to be a refund, it is a `contradiction` that names it. The money is corrected by a transfer.

**Test.** `StripeRefundsTest.aRefundThatWasTakenBackAsAReleaseIsListedOnceTheReleaseComes`.
With the fix taken out again, the server's tests of it fail.

**Cost.** None.

**What did not work.** Never taking a counted refund back is wrong when that one is the release, and no later event would then say so. Counting it again under a new id would
give the payment a refund that Stripe's report does not have.
