# `verify` took a shard that did not answer for one that was mended

**Found by** a tester of the fixes to recovery, a model, by reading [the fix to `verify` during a mending](verify-accuses-during-mending.md).

**How it showed.** Only in a test. A shard had no leader when the check began, but its replicas could be read. The check went on as if it had no loss to mend, so it could pass books that lacked something, or accuse right payments.

**Cause.** A silent shard was expected to be named when its replicas were read. Silence at the end likewise counted as no forced quorum.

**Fix.** A shard that is silent at either end is named as unchecked, and the findings of rights and keys are left out, as during a mending.

**Test.** `VerifyBesideALossTest`, which also forces a quorum during the check.

**Cost.** While a shard has no leader, true findings of those two kinds wait.
