# A sampled scrub cleared a finding that it had not looked for

**Found by** an independent tester, a model, who read the code. It was not shown on real nodes.

**How it showed.** On a long journal, the hourly scrub dropped each `balance` or `state` finding that it did not make again. It only samples those, so a replica with a wrong row stopped being suspect until the
[thorough scrub](scrub-only-samples.md) came to that row again.

**Fix.** Only a scrub that takes no samples clears those two kinds.

**Test.** `DamageTest.aSampleClearsNoFindingThatItMayHavePassedOver`, in the audit's tests.

**Cost.** On a shard of over 100,000 records, a replica that has been put right keeps such a finding until the thorough scrub ends, which can take days, or until `verify` runs.
