# One fault's effects outlast the start of the next

**Open. Found by** two full runs of `payledger chaos --seed 2034650786`. Both kept every promise about money and answers, over about four million requests each.
Both failed the check that 90% of payments are answered within 3 s while a majority is well.

| Commit | Cores, on a busy machine | Fault | Answered in time |
|---|---|---|---|
| 6a49b070 | 12 | `archive-down`, 5 s after `empty-disk-behind` | 7,783 of 11,954 |
| 4d46a7eb | 15 | The same | 8,169 of 12,120 |
| 4d46a7eb | 15 | `long-outage`, 3 s after `partition-reads` | 1,563 of 17,976 |

**The first cause is a backlog.** In the first run, the earlier fault stopped all shards for 10 s and restarted two nodes. Those then answered about 7,000 requests a second while 4,200 were offered,
so the backlog lasted through the archive's outage. The second run's waits have the same shape. We did not profile this run, but [cold nodes](../hardships.md) are slow elsewhere too.

**The second is an uncompared copy.** The test keeps only 1 MB of log between checkpoints, so a node that was cut off for 3.5 s had to copy two shards. Another node was killed within two seconds of that, before the copies had been compared.
Those shards refused everything for 19 s, until it was back. That is a listed wait. A node that starts is not healthy until its copies have been compared, but one that takes a copy while it runs stays healthy.

**Not tried.** A replica could keep its last 10 s of log whatever the size, up to a bound. A voter that has not been benched would then seldom need a copy.

The test could also wait for the backlog and for `cluster can-stop` before such a fault. That would only hide both waits, so we left it as it is.
