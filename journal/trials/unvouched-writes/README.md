# Keeping unvouched writes across a restart

[fix.patch](fix.patch) closes the known wrong answer in which a checkpoint and a restart make a sole source forget that a write may have used a wrong row.
It is not in the product, since no tester has tried it. Apply it with `git apply`, and then take this wrong answer out of the main README.

## The rule

A write is unvouched from the moment a replica applies it until that replica has word to the contrary. So a lost majority or a crash can only make it more careful.

- Each log entry of version 8 says up to when its leader's state is vouched for, in 8 bytes. A follower takes that only if it had the leader's digest.
- The name of a checkpoint's manifest says whether the state holds an unvouched write. Copies keep the name, and earlier releases overlook it.
- The register and both half-second rules are deleted.

A shard still stays silent when the sound third replica returns after such a write. That replica makes something else of the write, and two origins that disagree
are no majority. This is a listed known issue. The patch only has the status name its remedy, a forced quorum.

## What was run

All of it ran in the simulation or as unit tests.

| Check | Result |
|---|---|
| The fuzzer that found the bug, seeds 1 to 30 and 55 to 164 | No wrong answer. 108 were silent, 26 answered rightly, and 6 failed in their set-up. Seeds 62, 82, 113, 114, 117, 134 and 146 had given wrong answers |
| The whole-node simulation with losses, seeds 1 to 20 | All passed. A run with restores was cut off by its time limit before it reported |
| `UntriedRowsTest` | It passes, and four of its cases fail without the fix |
| `SoleSourceTest`, `SoleFuzzTest`, `DivergenceTest`, `WrongRowInAMoveTest`, `ProofTest`, `IntegrityTest`, `ProposalsTest`, `UnvouchedWritesTest`, `ArchitectureTest` | They pass |

The linter, the whole suite, real nodes and an upgrade from 0.7.0 were not run.

## Weak spots

- Backups and the checkpoints of earlier releases carry no mark, and count as vouched for. A node of 0.7.0 that copies a marked checkpoint drops the mark with its next one.
- Below version 8 a follower gets no word. If it comes to stand alone with a wrong row, it refuses everything.
- A sole source with a wrong row that restarts just after a write, before another entry has said that the write was rehearsed, refuses everything from then on.
- The followers' comparison of digests is covered by the fuzzer alone, and the fuzzer is not in the suite.
- Entries of version 8 grow, so a log that an earlier build of version 8 wrote does not replay, and every seed of the simulation may take another course.
