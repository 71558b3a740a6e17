# A sound replica is overwritten by replicas that share a wrong row

**This is still open.** It stops a shard, and no run gave a wrong answer.

**Symptom.** A leader and its copy shared a wrong row, and the sound third replica died. The two applied writes, wrote checkpoints, restarted, and refused all requests, as they should.
`status` and the manual said to start the replica that was down. It came back as a copy of the leader, so all three refused, and only a restore was left. A tester, a model, found this with a fuzzer.

**Cause.** A replica that is behind the log which its leader has kept is sent a checkpoint. Nothing stops a leader that has found its own rows wrong from sending one, and the receiver does not keep its old state.

**Why it was left.** It needs a wrong row with right checksums on two replicas, and it was found an hour before the release. A fix would have such a leader refuse to be copied, which changes how replicas catch up.

**Remedy.** The runbook and `status` now have the operator copy the returning node's `data/` first. A quorum can be forced on that copy, which loses what was acknowledged after the node went down.
That was run in simulation, on a cluster of one shard, with and without an archive (`UntriedRowsTest.aKeptCopyOfThatReplicaCanBeForced`).

**Test.** `UntriedRowsTest.aSoundReplicaThatReturnsLateIsNotOverwrittenByTheWrongRow` must fail.
