# A shard whose replicas were all damaged stayed down beside a sound archive

**Found by** the review of the known issues, by a model. It is the remainder of [an entry that no replica can apply](entry-that-no-replica-can-apply.md).

**How it showed.** Every replica of a shard had a file that was rotten, unreadable or missing. On a shard's only replica, one file is enough. If a start or a committed
entry needed that file, the shard answered 503 until an operator found a copy of it, or restored the whole cluster and lost what the archive lacked. Otherwise the requests that needed it failed for good.

**Cause.** Only a peer could rebuild a replica.

**Fix.** A replica that no peer has taken up for 15 s [rebuilds its state from the archive](../repair-from-the-archive.md), and keeps its log and its vote.

**Tests.** `StateRepairTest`.

**Cost.** A repair fetches the whole shard, and needs room for a second copy. Nothing changes for a replica without damage.

**What is left.** A cluster with no archive, and damage to every replica's log.
