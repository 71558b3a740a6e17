# A store at 100,000 payments a second

## Problem

Three nodes on 32 cores were to take 2.5 times 0.5.0's batched payments, and twice its mix. **They take about 1.5 times its batched payments, so that goal is missed.**

The profile is flat. Of a batched payment's CPU on three shards, applying is 33%, prefetching 7%, HTTP and the gateway 13%, flushes and merges 12%, the audit 7%, the log 3% and the
archive's chunks 2%. A replay on one thread takes 3 µs with its flushes, and no method has a twentieth of that. But several sizes had been chosen for 25,000 payments a second, and at four times that
they made a shard slowest just when it was behind. In one profile of a shard that had fallen behind on the mix, success notices took a quarter of the loop's work of applying.

## What changed

Shares are of all three nodes' CPU, from one profile before and one after, on shared cores. **No change was timed by itself on the benchmark machine.**

| change | why | by itself |
|---|---|---|
| The cache of recent payments has 2 million positions and not 262,144, in pages (940efc3e) | It lasted one second at 130,000 a second, which is when the notices come. Any backlog made them miss, and so grew | Notices that missed were 7% on the loops. In a later run that kept up, all notices were 1% |
| The last flushed claims, results and states stay in memory (4c5d7127) | After each flush, retries, look-ups and refunds sent whole entries and frames to a worker | Not measured |
| So do several of the journal's flushes | A segment lasts a busy shard under two seconds, and refunds come later | Those fetches were 0.3%, and held up their entries. Not measured after |
| A reader keeps its last six lists of prefetched keys (4c5d7127) | A leader with several entries in flight applied all but the last with nothing prefetched | Not measured |
| Records with no additions are written without reflection (d5561ca2) | | It was 0.4% of the mix |
| Fewer streams in a refund (48b6ece7) | | Joining one fell from 0.9% to 0.3% |
| The janitor's sums look their groups up once, and copy no record (48b6ece7) | | 1.3% and 1.2%, which is no gain in time. They had been about 6% of the garbage |
| The audit loads its earlier notes 64 at a time (e62d5311) | | Following notes was 2.8% before and 1.5% after, but with five times the customers after |
| The young generation of `up` on many cores is 2 GB and not 512 MB (1b8282c7) | A pause copies the requests in flight, whatever the size | With 3 GB, three nodes paused once a second for 12-16 ms, against six times for 9-10. On noisy or cold runs the mean reached 26-32 ms |
| Merges are spread (68bc8be1) | See below | |

With the second change, a new key is not looked for in the kept claims unless their run's filter lets it through, so it costs no further miss.

Before the commits from 940efc3e to 48b6ece7, the mix at 240,000 a second was 0.2 to 2 s behind in four runs of four, three of them on a noisy host. After them it kept up in three
short runs on a quiet one, with a median of 28-31 ms, and 200,000 held within 50 ms. A fourth, which followed 45 million batched payments, fell behind. Those were two sittings, so they do not establish the gain. [Few logs](few-logs.md#warm-on-32-cores) has the later figures.

### Merges

In two longer runs the rate halved for seconds, or the workers took four cores and tripled the disk's writes. Shards fill evenly, so eighteen replicas merged at once. A merge was meant to rest, but it did not if its lane had another job,
a join of journal segments never did, and each flush let it run for eight times that many rows. Now a merge keeps three times ahead of rows as they are written, and those that are ahead share the pace of one.

**One dip remains.** In each of the three runs below, the rate fell to 251,000-351,000 for five to ten seconds, after 35 to 40 million payments. We have not found its cause.

## Result

`payledger bench --payments-alone --batch 1000 --minimal --flat-out --warm-up 15 --seconds 80`, with its million customers and 40,000 merchants, on a new cluster from `up` with the defaults. The
versions alternated on the 32-core benchmark machine. Every answer and final balance was right. The runs are shorter than a headline's two minutes.

| | 0.5.0 (799eb6ad), three shards | 0f886ddf, six shards and the archive |
|---|---|---|
| Thousands a second | 238 / 403 / 354 | 615 / 515 / 511 |
| p50, ms | 197 / 117 / 133 | 71 / 88 / 89 |
| p99, ms | 411 / 169 / 197 | 222 / 211 / 211 |
| The nodes' CPU for a payment, µs | 30.9 / 22.7 / 25.7 | 31.9 / 31.4 / 32.0 |
| Core-seconds that the machine waited for its host | 644 / 1 / 61 | 12 / 623 / 536 |

The medians differ by 1.45 times, and the two quiet runs by 1.52. **A payment costs more CPU than in 0.5.0.** More payments take two steps, the machine is twice as full, and the archive and the janitor's sums are new. We did not separate those.
With 200,000 customers and for 8 s, an earlier build took 810,000.

The goal needs about a million a second. At 32 µs and the generator's 3, that is more than the machine's 32 cores.

## What did not help

These were switched every 2 s in one warm cluster of six shards, three times each, by [the first patch](trials/lanes/1-switches.patch) of the trial of lanes. The dip fell on the last three windows, which are left out.

| | batched, thousands a second | the mix's median at 220,000, ms |
|---|---|---|
| Unchanged | 816, 793, 825 | 32, 29, 22 |
| No fsync of the log, **unsafe**, as a bound | 890, 929, 894 | 15, 15, 14 |
| No rests on the loops | 832, 801 | 21, 23, 26 |
| Workers and the compiler under `SCHED_IDLE`, set from outside | 772, 836 | 24, 23, 20 |
| Four entries of 32 KB in flight | 782, 747 | 21, 21, 22 |

On 17 shared cores, a second entry in flight from 64 KB took 332,000-478,000 batched payments against 307,000-479,000, in seven windows each.

[`trials/replay`](trials/replay/Replay.java) times one follower. Two builds shared one core at the same time, at about 3,100 ns a payment:

| | change in time |
|---|---|
| The parallel collector, whose barriers are cheaper, one pair | -6%. It has [full collections](collector.md) |
| Storing no reference that a reused object already holds, to spare G1's barriers, three pairs | -2%, 0%, 0% |
| No rows for the uses of keys, **unsafe**, as a bound, one pair | -6% |
| Index pages half full, and not four fifths | +1% |
| More inlining, or no unrolling | 0% |

## Wrong guesses

- I expected G1's fences to be a fifth of applying, since every reused object is old.
- I expected a leader that is idle for a third of the time to gain from more entries in flight. Even without any fsync it gains a tenth.
- I took the merges for the whole of the dip.
