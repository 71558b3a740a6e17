# A forced quorum paid one key for two bodies

**Found by** a probe that was written while the rules of forced quorums were being modelled.

**How it showed.** A deposed leader logged a deposit under a key. The other replicas never heard of it, and the key paid a payment on another shard. After the deposed leader
was forced, the merchant had both amounts, and no exception listed it.

**Cause.** A copy's uncommitted entries were checked only if slots could have left its shard. That assumed that every attempt at a key names the same executor, which holds
only for one body.

**Fix.** Every order [checks its tail](../checking-an-order.md) with every shard.

**Test.** `OtherBodyTailTest`, and `ForcedTogetherTest.whatADeposedLeaderLoggedIsSetAsideIfItsKeyPaidAnotherBody` on whole nodes.
