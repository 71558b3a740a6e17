# The path of the mix through the client

## The problem

The aim was twice 0.5.0's rate through the client within a p99 of 50 ms, or 350,000 payments a second on 32 cores. **These changes
did not reach it.** In a prototype on 0.5.0, leaving requests out bounded what cheaper ones could give: 1.32 for look-ups, 1.18 for
merchants' reads, 1.09 for customers' reads, 1.37 for all three, and 1.49 for notifications. There, 70% of frames were reads, with a median of 80 bytes.

## The profile is flat

Three nodes and the generator shared six busy cores, at 15,000 and 25,000 payments a second.

| | share of the nodes' CPU |
|---|---|
| HTTP, JSON, signatures and the gateway together | 19% |
| Of that, the largest method, which writes to the socket | 0.8% |
| Checking a signature | 1% |
| Answering reads, on leaders and followers | 5-6% |
| Prefetching and applying | 20-25% |
| The compiler, half a minute or more after the start | 15-24% |

The largest source of garbage, JSON's tokens, is 7% of it. In the generator, parsing answers is 13%, sending 12%, and handing answers
to its loops and waking them about 15%. So no change to JSON or signatures could have been measured, and none was made.

## Why read frames are nearly empty

The client sends each call to its shard's leader. So one read frame of a turn has nearly all the reads, and the other shards get only
what a merchant's read asks of every shard, or the second step of a look-up by key. These are 5,000 frames of one gateway:

| frame | count | calls in each |
|---|---|---|
| First steps of writes | 1,671 | 55 |
| Second steps | 878 | 27 |
| Reads that the client aimed at this shard | 943 | 24 |
| Only merchants' reads | 1,260 | 1 to 4 |
| Only second steps of look-ups | 225 | 4 |

Holding the small frames for the next turn would save an estimated 1-2% of the CPU, and delay those reads. It was not built.

## What was uneven

On 32 cores with six shards, at 257,000 a second, five of the fifteen callers' loops were idle and three were over 70% busy. There were two causes.

- **A call that names a payment by id had one target for each shard, and so one stream.** Notifications and look-ups by id are 42% of the mix's calls.
  They now go to any stream to the leader.
- **Connections went to the loops in strict turns,** so any other connection between two streams could put both on one loop. A busy loop now sits out turns.
  Counting streams would not do: a connection is placed before it is known to be one, and an idle stream would drive a whole pool away.

The generator also has half as many threads beside the client. On six cores at 25,000 a second, it took 41-45 µs a payment with three threads, and 34-39 with one.

The benchmark machine ran d28b40b6 against those three changes and the trial below, **all together**, with six shards and steps of 3 s, alternating.
Its cores waited 106-167 s for their host in each run of a minute, and the nodes were still compiling. No step held 50 ms.

| offered | | before | after |
|---|---|---|---|
| 130,000 | p50, ms | 48, 22, 14 | 46, 13, 23 |
| | p99, ms | 592, 128, 121 | 131, 70, 54 |
| | the generator's CPU, µs | 45, 46, 46 | 40, 41, 43 |
| 200,000 | thousands a second | 173, 173, 185 | 202, 186, 187 |
| | p99, ms | 1,269, 1,003, 461 | 222, 400, 358 |
| | the nodes' CPU, µs | 83, 84, 82 | 80, 83, 78 |
| 260,000 | thousands a second | 196, 254, 187 | 209, 223, 199 |
| | p99, ms | 2,669, 1,471, 3,002 | 1,026, 1,216, 1,446 |

Over a whole run, one loop of each node still took 17-20 s of CPU, and the others 4-11. That is probably the opening of a million accounts
on one stream to each node, but it was not checked.

### A trial: shorter gaps on a busy stream

In `Stream.receive`, the latency was divided by the unanswered calls over 48, where that is more than 5, so that a packet leaves once it has about 48 calls.
Alone, on six cores at 35,000 a second and with 32 or 64 for 48, the median was 14-33 ms with it and 18-29 without. That is no gain, so it is not in the product.

## The nodes that `up` starts

They do not pass through the launcher. On six cores their young generation was 1 GB, with pauses of 43-112 ms. With 160 MB, twelve pauses
in a row took 5-19 ms. They also got the launcher's two options that keep file writes out of pauses, whose effect was not measured.

## Bulk reads and Stripe

Three nodes and the reader shared six busy cores, with no other load.

| | a second |
|---|---|
| 310,000 balances, one page after another | 50,000, 69,000, 88,000, 88,000, 88,000 |
| The same with four partitions at once, alternating with those | 153,000, 228,000, 224,000, 270,000, 300,000 |
| One reader of one partition of the feed | 84,000-131,000 records |
| Stripe's `charge.succeeded`, of 3 KB, over 300 connections | 4,000-4,900 once warm, at 770-950 µs of the nodes' CPU each |

A page of balances takes three round trips, so the client's iterator now reads four partitions. Each partition's cursor guards only its own
pages against a restore, so the iterator also tries a cursor of the whole listing at the end. What four readers add to the payments' p99 was not measured.

A Stripe event makes several calls to the shards, one after another, and its profile is flat too. It costs about ten payments of the mix, so
Stripe's webhook could not confirm every payment at the peak.

## Wrong guesses

- I took look-ups for bulky queries, each of which has a frame to itself. They are not.
- I looked for cheaper calls first. The limit was where they went, which shows only on a machine with several loops for callers.
