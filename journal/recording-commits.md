# A commit is recorded before it is applied

## The problem

After [a restore that left no trace](indistinguishable-histories.md), a leader may lack an acknowledged entry. A replica that knows the entry to be committed halts and keeps it. But a commit reached the disk after
its answer, so a replica that lost power just then dropped the entry as it would any that was never committed.

## Options

| Option | Outcome |
|---|---|
| Keep and report every tail that is cut off | Not built. Every leader that is cut off under load has such a tail, so the alarm would mean nothing |
| Report only a tail that was read from disk, with an unsynced note of the commit for a process that is killed, and a synced one once the log has gone quiet | Designed and not built. It costs no fsync, but takes three mechanisms, and still raises a false alarm when power fails just after a write. The two histories leave the same disk |
| Answer only once all three voters have the entry | Not built. It would also prevent the loss, but every answer would wait for the slowest replica, and the commit must still be synced while one is down |
| Sync the commit on the leader alone | The leader may be the machine that goes back, and the follower that confirmed the answer the one that loses power |
| **Every replica applies only what it has recorded as committed** | Chosen. An answer needs a majority's digests, so a majority has recorded it. There is no false alarm, and no new format |

A leader whose own disk stalls goes by a majority of followers that have applied the entry. A shard's only voter records nothing first, since no leader is elected without it.

## Cost

It is on the payments' path: a second fsync before each answer, and reads wait behind the entries before them. Three nodes and `payledger bench --rate 3000 --batch 100` shared three cores and a disk that others
were loading.

| Pair of runs | Median before and after, ms | p99 before and after, ms |
|---|---|---|
| First, with a build beside the later run | 6.9, 19.2 | 23, 55 |
| Second | 7.1, 14.8 | 22, 98 |
| Third, with a longer warm-up and the release's other fixes | 4.5, 8.0 | 17, 26 |
| Fourth, likewise | 5.6, 7.6 | 23, 23 |

The CPU for a payment stayed at 490-600 µs. The highest rate was not measured.
