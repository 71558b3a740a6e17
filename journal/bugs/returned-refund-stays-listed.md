# The exception for a refund that had come back was never withdrawn

**Found by** a developer, a model, in a search for exceptions that can become untrue.

**How it showed.** A refund that had succeeded returned to `requires_action`, and was listed as `unfollowed`. It then failed, and the ledger gave the money back to the merchant.
The exception stayed, and a transfer to correct it would have given the money back again.

**Cause.** It was listed for its event, and the charge's file did not know of it.

**Fix.** The file keeps the latest turn of each refund. One is listed for as long as that is its return.

**Test.** `StripeReturnsTest.aRefundThatHasComeBackIsListedUntilItEnds`.

**Cost.** About 40 bytes in the file for each refund. A success in the very second of the return does not withdraw it.
