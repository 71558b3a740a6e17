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

A leader whose own disk stalls goes by a majority of followers that have applied the entry. A shard's only voter was exempt at first, [which hid its last write](bugs/takeover-list-omits-only-voters-last-write.md).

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

The commit was then timed against its parent on a quiet machine of 32 cores, in turn, with
`payledger bench --client --rate 25000,50000,100000,150000 --warm-up 4 --seconds 8 --customers 200000 --merchants 5000`.
Each cell has the three runs' p50 / p99 in ms. The host was busy during the first pair, and the first rate runs on cold code.

| Payments a second | Before (8aa51afe) | After (0895bb89) |
|---|---|---|
| 25,000 | 87 / 434, 14.8 / 42, 8.5 / 32 | 82 / 1,717, 13.7 / 41, 11.8 / 38 |
| 50,000 | 12.4 / 59, 8.3 / 22, 6.8 / 18 | 23 / 56, 11.6 / 25, 10.5 / 28 |
| 100,000 | 34 / 150, 8.7 / 23, 8.2 / 20 | 25 / 53, 12.5 / 27, 11.6 / 28 |
| 150,000 | 411 / 1,172, 12.1 / 29, 11.4 / 28 | 45 / 85, 18.2 / 41, 16.7 / 36 |

So it adds 3 to 6 ms to the median, which is 40 to 55%, and no CPU. It is kept, as every fix is that costs speed.

A disk now reaches a request's deadline at half the slowness. With every fsync delayed by 900 ms, an independent tester, a model, saw 15 of 17 payments get 503 where 0.6.0 answered all. In our own run, five payments each at
200, 400 and 600 ms were answered at once. At 900 ms two of five needed three tries, and each paid once.
