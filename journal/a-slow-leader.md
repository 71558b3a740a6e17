# A slow leader on 24 machines

**The problem.** In [one run of three](small-machines.md#results) on 24 one-core machines, a shard fell behind for 20 s. The p99 was 4,108 ms, and clients resent a million calls.

## The same load again

Three sets of 24 ran `tools/drills/machines.sh peak` with 60 million accounts, each run on new data, from two generators of four cores. Every node recorded its log, metrics, collections and threads' times, which cost it a little.
Times are the payments' p50 and p99, and then the p99 of merchants' reads, in ms. Every answer and final balance was right, in all runs on this page.

| In this order | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| 0.6.0, a6aa43cb | 32; 74; 72 | 35; 96; 118 | 32; 69; 65 |
| 0.5.0 | 56; 100; 94 | 58; 111; 111 | 54; 106; 134 |
| 0.5.0, half an hour later | 52; 84; 80 | 54; 114; 242 | 55; 102; 97 |
| 0.6.0, ab1f1211 | 29; 59; 55 | 30; 73; 75 | 33; 71; 64 |

The p99 is 0.64 to 0.87 of 0.5.0's, so **the goal of a half is missed,** and so is 50 ms. One machine of set 2 was lost between the pairs, and replaced. From outside, the median machine was 71% busy in the last row, and the busiest 100%.

**No shard fell behind.** The longest wait of 0.6.0 was 356 ms. The first row's records clear some suspects:

- Memory was not short, and no node had to reclaim or compact any for an allocation.
- The longest full collection took 217 ms.
- [The archive of classes](largest-cluster.md#the-archive-of-classes) is made before the measured minute.

They also show how little room there is. A leader's loop takes a fifth of its core, but its machine is about 60% busy, mostly outside that loop. Four leaders of 24 were on machines that were 86 to 96% busy with the same work,
of which their hosts took 9 to 17%. The worst seconds came just before one of those handed over.

## Slowing a leader on purpose

The same sets took 28,000 payments a second, with 400,000 customers. Three times in each run of 84 s, a real-time process took a share of one leader's core for 15 s, in turns of 3 ms.

| Share taken | Trials | The leader handed over | Meanwhile |
|---|---|---|---|
| 50% | 6 | Never | It kept up, with a p99 of up to 300 ms |
| 65 to 70% | 42 | In 18, after 1 to 15 s | Some fell behind. In one run calls waited 13 s, and 337,000 were resent |
| 80% | 6 | Always, within 5 s | A bad second or two |

Once, by a slip of the script, the heir was slowed by 80% too. The third replica, which is also the gateway, then led with no quick follower. That run had a p99 of 13,279 ms and 1.1 million resends, much like the first case.

**So there is a band in which a leader is too slow for its load, but does not stall enough to hand over at once.** That takes stalls for a fifth of the time. The other rule, which compares the machines' speeds, takes a median over 15 s and
is asked every 10 s. The first case ended when that rule fired, after 20 s. A slow machine is thus its likely cause, though no record of that run can prove it.

## Do the clients make it worse?

A client leaves all gateways for 5 s once it has 768 unanswered calls for each. One slow shard is enough for that, and the median of all payments then doubles or trebles. We tried three other rules in the Java client.
Each set ran a rule and the present one, in an order that differed by set. Slashes separate the sets.

| A backlog makes the client leave | Shares | p99, ms | With the present rule | Longest wait, s | With the present rule |
|---|---|---|---|---|---|
| Never | 50, 65, 80 | 261 / 222 / 243 | 415 / 212 / 13,279, by the slip | 4.7 / 2.6 / 2.2 | 5.3 / 4.1 / 19 |
| If most gateways each have 768 unanswered | 65, 65, 68 | 185 / 247 / 334 | 151 / 473 / 272 | 1.2 / 2.6 / 7.5 | 0.7 / 4.0 / 2.7 |
| If most each have 768 that they have not reached | 68, 69, 70 | 169 / 321 / 281 | 206 / 461 / 292 | 1.3 / 4.2 / 12.8 | 1.2 / 3.3 / 5.3 |

The first gives up the help of the other nodes after a partition. The second still left, probably since every gateway has calls that wait for the slow shard. The third stayed, and kept the median under 46 ms through every trial.
But its longest wait was worse on every set. Perhaps the further packets from all nodes are what makes a leader in that band stall, and hand over.

## Choice

Nothing changed. The third rule is [a patch](trials/small-machines/keep-to-gateways.patch) for ba25da51, and has not been tried with [the later cure for the cause](withheld-time.md).
