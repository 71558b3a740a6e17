# The consensus library

This was the choice up to 0.3.0. [Our own core](own-consensus.md) replaced it.

## Problem

Every promise rests on a replicated log. Writing Raft is easy and getting it right is not, so we wanted a library that
others run in production, and tried three under faults before choosing.

## Options

Three one-core JVMs with fsync and six groups, on a busy machine:

| | 200 B entries/s | failover | what a fault test found |
|---|---|---|---|
| **SOFAJRaft 1.4.1** | 145,000-170,000 | 0.3 s at a 150 ms timeout | Nothing lost or stale in 222 replacements under kills and partitions, once its traps were fixed |
| MicroRaft 0.9 | 188,000-272,000 | 0.35 s, with its clock scaled | Commits on 2 of 4 voters: lost an acknowledged write during a replacement in 99 of 100 seeds |
| Apache Ratis 3.3.0 | 10,000-22,000 | 1.3 s | A cut-off leader served stale "linearizable" reads in 12 of 15 trials |

## Choice

SOFAJRaft, for elections, replication and changes of members only. It sits behind `engine.Engine`, and only the `jraft`
package names it. Its price is its threads ([log-per-shard](log-per-shard.md)), and that it cannot run in the
deterministic simulation, which uses a modelled log instead.

Each trap has a test, in `LibraryTrapsTest` unless another is named. The first ten were found in the trials.

| trap | what we do |
|---|---|
| Votes are not synced, and entries not checksummed | Both go to our log, synced, under CRC-32C. The network checksums too, so the library's own checksum, a CRC-64 in plain Java, stays off |
| One flipped bit in the stock log drops acknowledged entries silently | Our log tells a torn tail from damage (`LogTest`) |
| An empty disk given an initial configuration, or an old copy, votes | It is never given one: founding writes entry 1. See [coming-back](coming-back.md) (`ComingBackTest`) |
| Quorum reads check only the new members during a change | Members change one at a time, so old and new majorities meet, and the leader is never the one removed |
| A promoted learner may never stand | There are no learners |
| A lost InstallSnapshot blocks changes for 5 minutes | The leader repeats its offer every 50 ms while the follower copies, each with a 3 s timeout |
| Leaving `onApply` early skips entries; a throw repeats them | Nothing throws into the library. After a failure our side ignores it, and the replica restarts from its checkpoint |
| A leader whose fsync hangs stays leader | A watchdog hands over, then halts |
| The stock transport binds every interface and deserializes Hessian | Ours, over authenticated connections. Bolt and Hessian are not on the class path |
| Elections wait up to a second more than the timeout, and each group has its own timers and pools | Shared timers at our own pace |
| It takes SIGUSR2, which the JVM samples threads with. A flight recording had no Java samples, and left dumps in the working directory | A service that cannot be made stops it from installing the handler. There is no setting |
| It holds its main lock while it syncs a vote, so a hung disk would stop the watchdog and the network's threads | They only try that lock |
| A leader that steps down between one member and two never stands again. Its check of the old group of one dates its last contact `Long.MAX_VALUE` | It is told to stand once, which resets the date (`ComingBackTest`) |
| A pre-vote is refused to a candidate that the voter's log does not name, though a new member is a voter before it has any log | We grant it, if the candidate is not behind and no leader is known (the same test) |
| The delay before a heartbeat is the difference of two readings of the date, so a clock set back between them silences the leader. Found by reading | Its delays are capped (`TimerFactoryTest`) |
| If an append is rejected while an install is on its way, it drops the install but goes on waiting for it. The follower then gets only heartbeats until the leader changes. Found by [`chaos`](independent-check.md) | After 4 s without an offer to a follower that needs a checkpoint, its heartbeats are reported as failed or rejected, which starts the install again |
| It trusts the lengths in an append. Fuzzing found a request that was never answered | They are checked first (`RandomFaultsTest`) |

## Failover

The library looks at a silent leader once in each timeout plus a random delay, so it takes up to three timeouts to
notice. We look every 20-40 ms, and break ties between two followers that stand at once by node number.

We guessed that one fixed timeout could be both short and safe. At 200 ms, three nodes pinned to one core each of a busy
machine held 4 needless elections in 95 s of load that ended at about three times their capacity. A longer timeout would have
missed the failover goal. So a follower now tells three cases apart: a leader that refuses connections, a silent one,
and one that has stalled lately and come back ([the manual](../docs/internals/replication.md) has the times). A like run, at about
twice capacity, then had none in 90 s. Each is one run.

From the strike to a new leader that can serve, by `ReplicationBench` (see [log-per-shard](log-per-shard.md) for the
method), on a busy machine:

| the leader | 30 groups, 10 failovers | six runs of 6 groups, after heavy load |
|---|---|---|
| closes its connections | 64-88 ms | 50-109 ms |
| falls silent | 193-245 ms | 194-297 ms; 359 and 421 ms in the noisiest run |

The price of the third case shows in that run: a silent leader is replaced later where leaders have been stalling.
