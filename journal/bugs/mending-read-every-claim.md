# The mending read every retained claim

**How it showed.** Once a forced survivor no longer waited for its full check, it still made no payment for 43 s, with 20 million payments and 7.5 million accounts.

**Cause.** A claim that is posted in one step has no row among the results, which are in order of time. So the search for the claims since the loss read all of the shard's, 1,000 to a page. The walk over the accounts also decoded every row.

**Fix.** [The search passes over older files, and the walk over plain homes](../a-standing-proof.md#the-mending). The same shard then mended in 5 s, in one run.

**Tests.** `ClaimRowTest` demands the same claims from both kinds of page, and `LsmModelTest.aScanSinceATimePassesOverTheFilesFromBeforeIt`.
