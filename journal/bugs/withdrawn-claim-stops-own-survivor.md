# A declined order's claim stopped the survivor of the next

**Found by** a developer, a model, with seed 90003000396 of whole nodes.

**How it showed.** An order claimed its shard, and was declined when the archive failed. A second order on that node did without the archive and was obeyed. Its shard then stopped, "since another history has claimed it".

**Cause.** The withdrawal was still being retried, and the node believed what it had read.

**Fix.** A node counts its own withdrawals at once.

**Test.** `OneHistoryTest.aSurvivorIsNotStoppedByTheClaimOfItsOwnDeclinedOrder`, which failed first.

**Cost.** None. If the node restarts before the archive takes the withdrawal, the shard needs another order.
