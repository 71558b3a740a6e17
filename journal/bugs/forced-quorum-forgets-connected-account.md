# A forced quorum of shard 0 made healing forget a connected account

**Found by** a tester of the fixes, a model.

**How it showed.** An unlisted account's first charge and refund got 200, and were lost with a forced quorum. Healing went back but never read that account, and listed nothing.

**Cause.** The register of accounts is on shard 0, and was lost with the events.

**Fix.** Nothing is left that names the account, so each such loss is listed as a `healing_gap`. Adding the account to `connected_accounts` heals it. A restore lists nothing of the kind.

**Test.** `StripeHealingTest.aForcedQuorumOfShard0SaysThatAccountsMayBeForgotten`.
With the fix taken out again, the server's tests of it fail.

**Cost.** A ledger that heals from Stripe gets that exception even if it has no connected accounts.
