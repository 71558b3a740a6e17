# `reconcile` failed the unlabelled row of a slow debit

**Found by** an independent tester, a model.

**How it showed.** A debit began before the period, and was booked in it. Its row had no label, and was missing in the ledger.

**Cause.** Sources were known only from the period's feed.

**Fix.** A charge's row that has no label and no news is searched for by its charge.

**Test.** `ExpiredKeysTest.anUnlabelledRowFindsADebitThatBeganBeforeItsPeriod`.

**Cost.** A search of every shard for each such row. A tester's report with 20,000 unlabelled rows of another system took 58 s on
32 shards, against 7 s before the fix. That is one run of each.

**What is left.** The search was also tried on a debit that is still pending, and finds only charges that have collected.
Finding the others needs a row in the index for every attempt, and a new meaning of that route. The test after that one pins it.
