# A label that was corrected on a failed charge was not followed, or stayed listed

**Found by** the tester of connectors, a model.

**How it showed.** A declined charge of a canceled intent was given the right id, and its payment stayed pending. And an intent's failure that still bore a refused key was `unmatched` for good, if it came after the correction.

**Cause.** A decline's label was never read once its file had one. And only a mistyped id counted as a mistake on an intent, so a refused key looked like the intent's next payment.

**Fix.** A decline may correct a mistyped id, and a refused key is a mistake too.

**Tests.** `StripeNamesTest.aMistypedIdIsCorrectedOnADeclinedChargeWhoseIntentWasCanceled` and the one before it.

**Cost.** One look-up of the key, when an intent ends under another key than its charge's.
