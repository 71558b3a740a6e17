# One sound replica could not mend one that was behind

**Found by** an independent tester, a model.

**How it showed.** One node crashed, payments went on, and a second crashed. The first came back with a damaged checkpoint,
and the second with a damaged log. The third had every entry, and yet the shard answered 503 for good.

**Cause.** A replica that cannot start took a peer's state only if its own log held the entry with which that state ends. That
rule keeps the entries after the copy. It also refused a copy that lay beyond the whole log, where there are none to keep.

**Fix.** A peer's state of the same lineage is taken if it ends beyond a sound log. It is committed, so it covers whatever
that log had helped to commit, as a leader's checkpoint does. The replica's term rises to the copy's, which a leader's message
would otherwise have seen to. The archive's state is still refused there: a replica that runs and lacks archived entries may
have acknowledged others, and those must not vanish.

**Test.** `RepairTest.oneSoundReplicaMendsOneThatLagsBesideOneWhoseLogIsDamaged`, which found no leader before the fix.
