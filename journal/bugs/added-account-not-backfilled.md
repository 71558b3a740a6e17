# An account that was added to `connected_accounts` got no first reading

**Found by** the tester of connectors, a model, in the new healing of connected accounts.

**How it showed.** A second account was listed. Its undelivered refund of 13 hours before was never read, and nothing was listed.

**Cause.** All accounts share one position, and only a list with no position starts in the past.

**Fix.** The register of accounts says in which window each one joined. That window reads the account from where healing began. The same
heals a lapse of Stripe's permission once it is over. A leader that does not yet list the account reads it too.

**Test.** `StripeHealingTest.anAccountThatIsListedLaterIsReadFromWhereHealingBegan` and `aLapseIsHealedOnceItIsOver`.
With the fix taken out again, the server's tests of it fail.

**Cost.** One reading of up to 30 days for each account that joins.

**What did not work.** A position for each set of accounts would start every account afresh whenever one joins, and so skip whatever is over a day behind.
