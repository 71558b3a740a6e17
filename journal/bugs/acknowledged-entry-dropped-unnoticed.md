# An acknowledged entry could be dropped with no halt and no alarm

**Found by** the developers, who had listed three of its ways as limits, and by reading for the other two. All were shown in the simulation of one shard. None can be shown on unchanged processes without a snapshot of a
machine's memory.

**How it showed.** After [a restore that left no trace](restore-without-trace.md), the replica that still held the lost entries returned and followed the leader.

| It had | Cause | Fix |
|---|---|---|
| Lost power as it answered, as the leader or as the confirming follower | Its disk did not say that the entry was committed | [A commit is recorded before it is applied](../recording-commits.md) |
| To copy a checkpoint of a history that parted within one term, and its own entries had added nothing to the journal | Only the journals' last records were compared | A checkpoint's manifest keeps a `Trail` for each other member: the hashes of up to 8,192 entries from the last that it was known to hold |
| The same, and was still replaying its log | The state that was compared was from before the fork | Where no trail settles it, the comparison waits for the replay |
| The same, and could not read its last record | That counted as agreement | The trail needs no record. If there is none either, the replica keeps its log and checkpoint in `set-aside/`, and `status` says so until they are deleted |

A halt in the last case was rejected, since plain damage would then need an operator to bring the replica back.

**Tests.** `TracelessRestoreTest`, in which two cases also show that an ordinary change of leader and an ordinary copy raise no alarm.

**Cost.** A second fsync before each answer, and up to 80 KB in a manifest for each absent member. Trails begin at cluster version 7.

**What is left.** The loss itself is not prevented. A fork that added nothing to the journal, or whose place in it has left for the archive, still passes if it lies beyond the trail, which [has since been lengthened](fork-beyond-the-trail.md).
