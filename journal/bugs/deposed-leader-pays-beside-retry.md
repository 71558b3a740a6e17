# A forced quorum could apply a request whose retry was paid on another shard

**Found by** the fixer of the mending, a model, by reading.

**How it showed.** A leader that is cut off logs a request that it would both claim and execute. The payer's home then moves, and the retry is executed on the new home's shard.
The other replicas are lost, and the quorum is forced on the old leader. Both transactions then exist. The key leads to the retry's, and `verify` names the other.

**Cause.** Forcing commits the survivor's whole log, and its entries are applied before any other shard has been asked. An order that comes after a committed claim is safe, since the
claim fixes its shard. One that shares its claim's entry is safe only while all attempts at the key name the same shard, and only a growth changes which they name.

**Fix.** It needs no new rule, so it holds at cluster version 4 too.

- A node whose map has slots that are due to move sends no order with its claim (`KeyedRequests`).
- Such a node names the key's shard as the executor if the payer is bound for it. Otherwise it could differ from a node that knows the growth to have ended.
- Every node has that map before a new shard is founded. Its first slots then wait until each replica of the other shards has applied an entry beyond all that it can have had
  by then (`LogTails`).

At version 4 this also ends the case in which only the key's slot had moved, and the key paid again.

**Tests.** `GrowingPastATailTest`, on whole nodes, pays twice without the first rule and without the third. `ForcedTailTest` has one for each of the first two,
and `whatADeposedLeaderLoggedPaysOnceAfterTheOthersMovedItsKeyAtVersion4`.

**Cost.** Outside a growth, one more look at the map for each keyed request. During one, two log entries where one would do. A growth waits for a replica that is behind or halted.

**What that left.** A node that has been replaced is not waited for, and its old copy can still be forced. [The check of a survivor's last entries](deposed-leader-opens-beside-retry.md) covers that.

**What was turned down.**

- Cutting the log back to what is known to be committed loses acknowledged writes in the usual case, where a follower has the last entry but has not heard that it was committed. Even a
  leader's own uncommitted entries may have been committed and answered by its successor.
- Keeping the last entries unapplied until the other shards have been searched never ends if those are being forced too, as in any cluster of three nodes.
- Reversing the second transaction unasked comes too late for a reader of the feed, and can be refused for lack of funds.
