# The collapse after a full stop

## Problem

After 132 one-core machines lost power at 25,000 payments a second, 0.8.0's backlog had not cleared three minutes later, and 518,000 requests were given up. The goal is to clear within 40 s and give up none.
A study blamed merchants' reads. But in its simulation payments flowed meanwhile, and on the machines they starved for two minutes. This page is about reads and the clients. The admission of writes changed at the same time.

## Why payments starved

There were several causes, and each fed the others. The logs of the 132 machines were not at hand, so these come from smaller runs that fail in the same way.

1. **Reads were done again and again.** The study's simulation had 20 merchants, whose reads share well. With 2,000 under Zipf's law, and a true restart, payments starved there too (56 nodes, a tenth of the load at ten times the cost).
   Merchants' reads were tried 23,000 times a second, and under 100 were answered. The busiest machines stayed at 85 to 100%. With queries made free, the same run was clear after 22 s.
2. **Slow shards then refused payments by chance,** 20,000 to 40,000 a second in that simulation. Each retry waited 2 to 3 s in the client's one line, behind those of reads, while new calls went straight in.
3. **The lease on API keys ran out.** No simulation of whole nodes has API keys, and only real processes showed this. Of 48 that were killed and started again, nodes refused up to 22,000 payments a second with 503,
   which was nearly all of their failures. [The lease is renewed by a read](bugs/reads-starve-the-lease-on-api-keys.md), and a leader gave reads about 9 ms for each entry, however long entries took.
4. **The client left the gateways.** With four times as many senders, each leader got more and smaller frames, and the calls in flight were no longer bounded by the gateways' windows.

A Java client could also spin in its backlog for ever. Whether that happened on the 132 machines is not known.

## What changed

[Routing](../docs/internals/routing.md#reads-under-overload) has the rules. `CollapseTest` has 9 simulated nodes and 6 shards, which lose power for 20 s, and callers with no window or order. Each byte that a node receives
then costs it 7 µs. The figures are the **simulated** seconds until the backlog is clear, for each seed, and a dash means not within 60. They were taken at 6602833b, before places were given back shard by shard.

| | 7 µs a byte | 10 µs a byte |
|---|---|---|
| Before | -, -, -, with 23,000 to 25,000 calls waiting | Not run to the end |
| **All changes** | **11, 10, 10** | **26, 13** |
| Without the queue | 26, -, 12 | -, - |
| Without the bound on hedges | 19, -, 19 | -, 41 |
| Without keeping answers when a shard refuses | 11, 16, 10 | 16, 45 |
| Without sparing the others while a shard is silent | 9, 11, 10 | -, 16 |

So the queue and the bound on hedges each matter by themselves. The last two ranges cover no change. They stay because each has a test that shows work being thrown away without it. This model charges for a read when it
arrives, so it says nothing of the leader's line or of the lease.

At 7181bdae, with other changes merged, five seeds at 7 µs cleared after 16, 10, 36, 11 and 44 s. **So one of five misses the goal.** The test has the first. Giving places back shard by shard is not the cause, since without it
they took 10, 9, 36, 10 and 41 s. With at most 128 places for a shard, and not 256, they took 29, 18, 10, 11 and 11 s. Those ranges overlap, so the bound stayed.

### Why some seeds were slow

A later trace of one slow seed showed one machine with up to 2.7 s of received work, while the others were idle. It led two shards. Nine gateways each asked both for 256 accounts at once, and took the wait for silence.
They then gave frames up after 300 ms, which freed the places although the machine had yet to do that work. Its next answer ended the outage, and the same burst came again.

| Places for a shard | Seeds | Simulated seconds until the backlog is clear |
|---|---|---|
| 256 | 24 | 9 to 25, but 46 for one seed, and another not within 60 |
| 256, and a read that has failed keeps them for 2 s | 8 | 8 to 23 |
| 128 | 24 | 8 to 23, but 54 for one seed |
| **64** | 24 | **7 to 12** |
| 32 | 12 | 7 to 11 |

So a shard now has at most 64, as it already had in a cluster of 32 shards. Quick shards still earn more with each answer, so a sudden burst only takes a few more round trips. That cost was not measured on real nodes.
`SweepsTest.aDownShardGetsFewFrames...` had counted on 200 reads all finding places. It now has that load with its exact count, and a smaller one with the old bounds.

## On real processes

[`collapse.sh`](trials/the-collapse/collapse.sh) ran on the benchmark machine, two clusters at a time. Each had 24 nodes on 12 cores, 6 shards, 5,000 merchants and the mix through the Java client. A [patch](trials/the-collapse/probes.patch)
counted the client's failures by cause. For the kill it also made queries dearer, by 3 µs a byte. Every answer and final balance was right. The later builds have other changes too, such as the admission of writes.

All nodes were killed at 3,000 payments a second, and started 10 s later. They answered about 23 s after the kill.

| | Clear after the first answer, s | Given up | Payments' longest wait, s | Merchants' reads' p99, s |
|---|---|---|---|---|
| Before, one run | Not in 60 | 10,789 | 45 | 60 |
| The nodes changed | 35 to 40, twice | 72; 61 | 55; 55 | 46; 50 |
| **The client also keeps to the gateways** | **20 to 25, twice** | **0; 0** | **32; 33** | **32; 32** |

The lease refused 9,600 payments a second in the worst ten seconds before. Afterwards it never refused 100 payments a second, below which the probe reports nothing.

For a partition, all nodes were stopped for 25 s at 5,000 a second, once for each row. Each cleared within about 10 s. The longest wait of any call was 28.4 s before, 28.0 with the nodes changed, and 27.7 on the gateways.

These are one or two runs of each, and not three. They were made before places were given back shard by shard. A first pair, on 48 nodes with only the changes to wide reads, halved the requests that were given up, from 108,860 to 50,098. That pair is how the lease was found.

## The client

| Option | Outcome |
|---|---|
| **Keep to the gateways in a backlog, in a cluster of over 18 nodes** | Chosen, for all three clients. Other nodes there reach the shards through the gateways anyway. Smaller clusters were not measured, and keep the old rule |
| Only reads keep to them | Simulated. It was not clear after 37 s, where keeping all calls there was clear after 27 |
| **Retries of look-ups take turns with the others** | Chosen. It was not measured by itself |
| A budget of their own for the retries of reads | Not built. The study found that rationing them made their p99 worse |
| Count a late call against its window for as long as the node is late for all | Not built. See below |

## Wrong guesses and failures

- **I expected a bound on wide reads to be enough.** In simulation it freed the payments, but on the slowest leaders every read then waited 1.5 s, and a wide read had to win that lottery on all of them.
- **A round's slice first grew with the round's own wait.** That wait is short and uneven, so reads had 15% of a real leader's time with 500 frames waiting. It now grows with the wait of the oldest frame.
- **Sizing the next round from the last one's speed alone** had the follower answer four times as many frames as the leader. A round now grows at most fourfold.
- **A read first kept its places on every shard until it ended.** [One slow shard then delayed reads that did not need it](bugs/a-slow-shard-holds-up-other-merchants-reads.md).
- I expected leaving the gateways to help once the nodes were mended, since the gateways are then full. It cleared no backlog sooner.

## What stands in the way

- **The Java client's window fails open.** A call stops counting after a second, so a node that takes longer gets 512 more each second, whatever it answers. In simulation, full gateways so refused 100,000 calls a second.
  A refusal costs little, but it loses the call's place in line. Closing the window needs one for each kind of call, or slow reads would hold up payments.
- **Single reads have no order across their retries.** A caller that uses every node can still lose a few reads to a leader that stays behind, as the 72 and 61 above show.
- **The rest is capacity.** The nodes of these runs were cold, and served little more than was offered for their first 15 s.
