# One fault's effects outlast the start of the next

**Open in part. Found by** two full runs of `payledger chaos --seed 2034650786`. Both kept every promise about money and answers, over about four million requests each.
Both failed the check that 90% of payments are answered within 3 s while a majority is well.

| Commit | Cores, on a busy machine | Fault | Answered in time |
|---|---|---|---|
| 6a49b070 | 12 | `archive-down`, 5 s after `empty-disk-behind` | 7,783 of 11,954 |
| 4d46a7eb | 15 | The same | 8,169 of 12,120 |
| 29a3ff7e, with a profiler, and cut short | 12 | The same | About 8,200 of 12,400 |
| 4d46a7eb | 15 | `long-outage`, 3 s after `partition-reads` | 1,563 of 17,976 |

**The first cause is a backlog.** In the first run, the earlier fault stopped all shards for 10 s and restarted two nodes. Those then answered about 7,000 requests a second while 4,200 were offered,
so the backlog lasted through the archive's outage. The second run's waits have the same shape. [Its profile](../cold-backlogs.md) has no single cause.

**The second is an uncompared copy.** The test keeps only 1 MB of log between checkpoints, so a node that was cut off for 3.5 s had to copy two shards. Another node was killed within two seconds of that, before the copies had been compared.
Those shards refused everything for 19 s, until it was back. That is a listed wait. A node that starts is not healthy until its copies have been compared, but one that takes a copy while it runs stayed healthy.

**Fixes.** Replicas [keep the log](../kept-log.md) that a voter lacks until it is benched, which ends the second cause. And `status` shows a node as `catching_up` while its copy is being compared, whenever it took that copy.
`/health` still passes, since the node serves callers well, and a large comparison takes hours. The node is `up` while a peer of that shard is down, or `cluster wait` would wait for the dead.

**The first cause is avoided, and not removed.** The test has always waited for every node to be `up`, so it now begins the archive's outage 9 s later, when the backlog has gone. In the first run below, 98% would have been in time without
that delay too, but most waits were near 2.8 s. A seed that has a timed fault just after all nodes were killed can still fail.

**Tests.** `KeptLogTest`, and `StopCheckTest.aNodeIsCatchingUpWhileItsNewCopyIsBeingCompared`. These are all the full runs since, on 12 cores of a busy machine.

| Commit | Seed | Outcome |
|---|---|---|
| a6aa43cb's changes | 2034650786 | Passed |
| The same | 1949628720 | Passed |
| 82a7e623 | 10000731905, with `--evict` | **Failed**, since [eight long statements](../cold-backlogs.md#a-flaw-in-the-tests-load) had not ended in time. Its checks of money did not run |
| The same | 10418226673 | Stopped by us after about 80 s, for want of cores |
| With fewer reads for a page | 10000731905, with `--evict` | **Failed** in the same way, with 19 statements. This copy of the test then read the rest in full pages, and every other promise held |
| 80a84682, whose test does that once the traffic stops | 2034650786 | Passed |

**With the earlier spacing again.** The test no longer waits for copies to be compared between two faults. These runs had only four cores, so they used less than the default load, and builds and tests shared
the cores for part of the first and the last. All kept every promise about money and answers, and all **failed** the check of payments in time.

| Options | Answered in time | Cause |
|---|---|---|
| `--evict --seed 10000731905 --rate 300 --races 45 --warm-up 30 --faults archive-down-in-restarts,greedy-readers,add-shards-clock-ahead` | 41 of 6,504 in `greedy-readers` | The cores were saturated. The profile is flat, with about 1% in fetching evicted history |
| `--seed 2034650786 --rate 100 --races 15` | 12 of 1,232 in `archive-down`, and 1,555 of 2,401 in `long-outage` | In the first, payments were pipelined behind lists that waited for the archive. Such a list now makes way |
| The same, after that fix | `archive-down` passed. 1,648 of 2,464 in `long-outage` | Not established. That fault begins 6 s after all nodes are back from a power loss, and their backlog had not gone |

[Later runs on ten cores](../fault-runs-of-0.7.0.md) confirm the backlog as the cause.
