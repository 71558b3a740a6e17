# An old claim paid before the review had reached its key

**Found by** the developers, who had listed it as a limit.

**How it showed.** A release before 0.6.0 had forced a quorum around a move, and left a key with a claim that did not lead to its payment. Sent again just after the upgrade, the key paid a second time.

**Cause.** The claim had lapsed and had no result, so it was renewed. [The review](../reviewing-old-losses.md) that ties the key to its payment runs in the background.

**Fix.** A gateway does not renew a claim from before such a forced quorum until that shard's review has ended, and answers 503. New keys and keys with a result are served.

**Test.** `OldLossReviewTest.untilTheReviewHasEndedOnlyAKeyWithSuchAClaimWaits`.

**Cost.** A few reads for each renewal, in a ledger that has been forced. A node's first such renewal needs the forced shards.

**What is left.** A key with no claim at all looks new. The forced shard stores its results by time, so only the review's walk can find it, and to refuse it is to refuse every new key for the length of that walk.
