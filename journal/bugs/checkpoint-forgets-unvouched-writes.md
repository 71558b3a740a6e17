# A checkpoint forgot that it held unvouched writes

**Found by** a tester, a model, in the simulation.

**How it showed.** A leader applied a write from a wrong row, and gave 503 since its followers had died. It took a checkpoint, was restarted and was forced. It found the wrong row, and still answered
the retry as applied: a frozen account paid, and a transfer was reversed twice. A leader and its copy did the same with no forced quorum.

**Cause.** A write counted as vouched for unless a register said otherwise, which the leader set after waiting 0.5 s. That needs a log entry, and so a majority, just when there may be none.

**Fix.** The default is the other way round. A write is unvouched from the moment it is applied until the replica has word to the contrary.

- Each entry of version 8 says up to when its leader's state is vouched for, in 8 bytes. A follower takes that only if it had the leader's digest.
- The name of a checkpoint's manifest says whether the state holds an unvouched write. So the fact is written with the checkpoint, goes with every copy, and is overlooked by earlier releases.
- A replay of the archive follows the same rule. An archived checkpoint has no mark, so it counts as unvouched until the log after it says otherwise. The first form of the fix missed this,
  and a sound survivor that fetched the wrong state before it was forced still acknowledged the write.
- The register and both half-second rules are gone.

| Other option | Why not |
|---|---|
| Mark checkpoints, and keep the followers' half-second rule | A follower would still read silence as a confirmation, and it would need the register to be told otherwise |
| Take no checkpoint while a write is unvouched | Under load one nearly always is, and a shard that stands alone must still bound its log |
| Assume the worst of every checkpoint | It stopped three shards of `SoleSourceTest` that had used no wrong row |
| A file of its own in the checkpoint | It costs another sync, and a lone replica could not start without it |

**Cost.** An entry grows by 8 bytes. Applying one takes a few comparisons of numbers, and on a follower one more look among its latest digests. That replaces a queue of times, and adds no message, sync or wait. It was not timed.

**What is left.** A restored state and a checkpoint of an earlier release carry no mark, and count as vouched for. So a restore must go to a time before the wrong row was used, which [the archive now sees to](restore-brings-back-unvouched-write.md). Below version 8 a follower gets no word, so one that comes to stand alone with a wrong row refuses everything.

The tester also saw the shard stay silent after the sound third replica had returned. That replica makes something else of the write, and two origins that disagree are no majority. It is
a known issue, which a forced quorum ends. The status went on asking for a replica to be started, and now names that remedy.

**Tests.** `UntriedRowsTest`, `UnvouchedWritesTest` and `IntegrityTest`.
