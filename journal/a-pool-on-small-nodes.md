# A pool of connections on small nodes

## The problem

Twelve one-core nodes took [only 6,000 to 16,000 payments a second](figures-of-0.8.0.md) of the mix from a pool of 256 HTTP/1.1 connections. A connection carries one request at a time, so the rate is the pool divided by a request's time.
The goal was twice that rate. **It is missed, and no change was kept.** Taking out any one wait gains under a tenth. The low figures are those of code that is not yet compiled.

## Method

[A trial build](trials/pool/switches.patch) of 9f6a1574 timed each stage, and [a script](trials/pool/run.py) gave each setting a second in turn, in a random order, under one load of `small-nodes.sh 12` with `--flat-out --connections 256`.
That makes four shards, and 288 connections, since the generator rounds each thread's share up. It ran on the benchmark machine, whose host was quiet, and every answer and final balance was right. A rate is the nodes' count of answers, divided by the mix's 2.05 requests for a payment.

Before that, 0.8.0 and 9f6a1574 took turns. With only 500 payments outstanding, their first 50 s ended at 11,500 / 11,500 / 13,300 and 11,700 / 11,100 / 11,600 a second.

## Where the time goes

These are the mean, the median and the p99 in ms, from two seconds of each state. Warm is about 100 s into the load, with the short slices described below.

| | Nodes 50 s into the load | Warm | The limit |
|---|---|---|---|
| A step, from the gateway to the leader | 0.74; 0.25; 5.5 | 0.29; 0.15; 3.3 | 0.1 |
| Waiting for the entry before | 1.88; 1.23; 9.6 | 1.13; 0.97; 5.2 | 0 |
| From there to the leader's reply | 3.64; 2.69; 12.4 | 2.31; 1.99; 7.4 | 1.1 |
| Back to the gateway | 0.76; 0.41; 6.1 | 0.41; 0.31; 3.1 | 0.1 |
| **A write's step, mean** | **7.0** | **4.1** | **1.3** |
| A read's step, mean | 4.5 | 2.5 | 0.4 |
| **A request of the mix, inside its node** | **8.8; 7.6; 27** | **5.2; 4.2; 15** | **1.5** |
| Payments a second | 14,600 | 24,200 | |

The limit counts 0.1 ms for a packet and 0.45 for each of two fsyncs. The mix has about 2.1 writes' steps and 0.7 reads for a payment.

A warm entry is synced on its leader after 0.68 ms, committed after 1.14, recorded as committed after 1.81, applied after 1.89 and confirmed after 2.13. A write of the log takes 0.48 ms, and waking its worker and then the loop 0.11.
So each shard makes 500 entries a second. Each comes with a round of reads, four fsyncs and 46 packets between nodes, nearly all to or from the leader.

| Share of a core at the end of those first six runs, % | The four leaders | The other eight |
|---|---|---|
| The loop | 53 to 58 | 35 to 41 |
| Workers, mostly for the log | 13 to 17 | 5 to 11 |
| The optimizing compiler | 7 to 22 | 4 to 25 |
| **The node** | **83 to 94** | **52 to 76** |
| Beside these, the loop is ready and has no core | 22 to 32 | 9 to 16 |

**The slowest requests wait for a core.** A hop's p99 is over ten times its median. The optimizing compiler has 32% of every core in the first 15 s, 20% in the next 15, and 12% in the 15 after those.
The rate follows it: 6,000 a second after 5 s, 12,000 after 20 and 17,000 after 45.

## Options

These ran on warm nodes, for four rounds. Each row changes one thing from the first.

| | Thousands a second | Ratio |
|---|---|---|
| Scheduler's slices of 300 µs for the loop and 100 for its workers | 20.3 / 21.7 / 24.1 / 24.3 | 1 |
| The usual slices, as in the product | 22.5 / 20.4 / 20.4 / 21.8 | 0.94 |
| No rests between turns | 21.9 / 22.4 / 22.3 / 23.5 | 1.00 |
| Turns 1 ms apart | 13.9 / 12.6 / 14.4 / 13.4 | 0.60 |
| Reads do not wait for the entry on its way | 19.5 / 22.6 / 24.5 / 24.2 | 1.00 |
| The next entry as soon as the last is committed, so that it shares a write with that commit | 18.1 / 21.9 / 18.7 / 23.4 | 0.90 |
| The next entry as soon as the leader has synced the last | 16.3 / 20.4 / 20.1 / 21.5 | 0.86 |
| Packets for followers leave before the answers | 20.6 / 21.9 / 20.7 / 22.7 | 0.95 |
| Always telling peers before applying | 24.4 / 20.8 / 24.8 / 21.3 | 1.01 |
| Never doing so | 22.7 / 19.3 / 22.3 / 20.8 | 0.94 |
| The loop syncs the log itself | 19.3 / 20.9 / 21.2 / 21.8 | 0.92 |
| `O_DIRECT` with `O_DSYNC` | 20.3 / 21.9 / 19.7 / 24.1 | 0.95 |
| Polling for 100 µs before sleeping | 16.4 / 22.0 / 21.4 / 21.1 | 0.89 |
| **No fsync at all, as a bound** | 26.3 / 25.0 / 27.3 / 29.5 | 1.20 |

Relays were not tried, since twelve nodes on one machine call each other directly.

### The compiler

Over seven rounds in the first minute, these were the ratios to the product.

| Short slices | A slice of 100 µs for the compiler | Both | Short slices, and the compiler at a niceness of 10 | At 19 | `SCHED_IDLE` for the compiler | With short slices |
|---|---|---|---|---|---|---|
| 1.07 | 1.03 | 1.04 | 1.16 | 1.22 | 1.21 | 1.29 |

But there each setting ran on code that the others had let the compiler make. So three of them then had a new cluster each, once.

| Thousands a second | 0 to 12 s | 12 to 24 | 24 to 36 | 36 to 48 |
|---|---|---|---|---|
| The product | 6.6 | 11.4 | 14.2 | 16.8 |
| Short slices | 6.4 | 10.9 | 14.8 | 18.0 |
| Short slices and `SCHED_IDLE` | 7.8 | 10.8 | 12.7 | 12.8 |

**A compiler that gives way wins the first seconds, and loses the rest.** The busiest nodes have the least idle time, so we take it that their code stays slow. A backlog after a restart would be the worst case of that.
A node cannot change back and forth, since Linux by default lets no unprivileged thread regain a priority. Short slices may be worth a twentieth, but their ranges overlap the product's.

Giving the compiler less to do was tried on a busy machine, with [other options for each of three nodes](trials/pool/compilers.py), rotated over three runs of batches at 60,000 a second. Times are seconds of CPU.

| `FreqInlineSize` and `InlineSmallCode` | The optimizing compiler in 52 s | The loop in the last 13 s |
|---|---|---|
| 120 and 1000, as in the product | 9.8 / 9.5 / 9.7 | 6.1 / 6.0 / 5.9 |
| 120 and 500 | 8.4 / 8.6 / 8.7 | 6.2 / 6.1 / 5.9 |
| 80 and 500 | 7.0 / 7.2 / 7.6 | 6.6 / 6.7 / 6.2 |

That bears out [the earlier finding](warming-up.md#the-compilers-limits): a quarter less compiling costs batches 5 to 12% for ever. The middle row saves one second, which was not timed in a pool.
In single runs of the mix, nothing stood out from delaying the profiled tier, lower thresholds or no uncommon traps. With only the quick compiler, the loop needed more CPU than its neighbours' after 20 s.
Little is compiled twice: 3,205 optimizing compilations were of 2,999 methods.

## Against 0.8.0

Release 0.8.0 (d06c86ca) then took turns with 04455443, which has the new admission and pacing, on the benchmark machine. Each run had `RATE=180000 TRIES=1 HOLD_SECONDS=30 performance.sh client-held`, and then the pool on new nodes.
Every answer and final balance was right.

| | 0.8.0 | 04455443 |
|---|---|---|
| The pool's first 42 s, payments a second | 8,018 / 8,313 / 7,541 | 8,330 / 6,622 / 7,867 |
| The last 14 s of those | 10,442 / 11,322 / 10,406 | 10,960 / 8,523 / 10,799 |
| Three large nodes at 180,000 a second: p50, ms | 32 / 25 / 31 | 26 / 22 / 23 |
| p99, ms | 2,744 / 67 / 716 | 521 / 48 / 55 |
| Resent requests | 0 / 0 / 2,715 | 15,096 / 0 / 0 |
| The nodes' CPU for a payment, µs | 83 / 83 / 80 | 84 / 81 / 82 |
| Seconds for which the cores waited for their host, in both drills | 42 / 20 / 33 | 12 / 3 / 5 |

The pool's ranges overlap, and both builds were about a quarter slower than in the sitting above. The large nodes show no loss. They show no gain either, since the host took more from every run of 0.8.0.

## What stands in the way

- **A warm pool meets two limits at once.** A step takes one and a half entries' time, and half of that time is two fsyncs. But quicker entries are smaller, and each costs its leader a packet to and from most nodes.
  So with no fsync the rate rises by only a fifth, and more entries in flight lower it. Twice the rate needs fewer steps for a payment, as [tagged keys](../docs/using/promises.md#tagged-keys) have, or leaders that serve no callers.
- **A cold pool waits for 3,000 methods to be compiled,** which takes about 10 s of the one core.

More connections, [HTTP/2](http2.md) and the Java client avoid the first, since they let entries fill.

## Wrong guesses

- We expected the next entry at the commit to gain most, since it saves the leader an fsync and shortens the longest wait. It lost a tenth.
- We took the compiler's 1.29 for a gain, until a cluster had to live with it from its start.
- Three nodes on four busy cores gained 1.55 from leaving out the fsync. Their leader has two peers and not eleven, so they are no model of twelve.
