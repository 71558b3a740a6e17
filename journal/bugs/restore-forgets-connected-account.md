# After a restore, healing forgot a connected account in silence

**Found by** the tester of clients and connectors, a model.

**How it showed.** An account was first heard from after the backup. Its refund had got 200, and was never read again. Nothing was listed.

**Cause.** The accounts that healing reads go back with the backup, and only a forced quorum raised a `healing_gap` for them.

**Fix.** A restore leaves its backup's time on shard 0, and healing lists the same gap for it.

**Test.** `StripeHealingTest.aRestoreSaysThatAccountsMayBeForgotten` and `RestoredShardTest.shard0KnowsTheTimeOfItsLatestRestore`.

**Cost.** Every restored ledger that heals from Stripe gets one exception to close, since nothing that is left can tell whether it had such accounts.
