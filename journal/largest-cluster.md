# The largest cluster

**The question.** What do 1,000 machines do at the peak, at 250,000 payments a second, and through a partition and ten power losses?
**Clusters of over 500 were not available, so this ran on 500, once.** Nothing here shows that 1,000 work.

Both runs below are of 29a3ff7e, without TLS or an archive, on [virtual machines of one core](small-machines.md) and 4 GiB. Five generators of eight cores ran
`tools/drills/machines.sh peak`, `top` and `faults`, in that order, in twelve minutes. So every load had the first one's 60 million accounts beneath it.
Every answer and final balance was checked, which is 5.9 million balances in each run. None was wrong, and no request was given up.

## Results

Times are the payments' p50 and p99, and then the p99 of merchants' reads, in ms.

| | Rehearsal: 96 nodes, 20 shards | 495 nodes, 50 shards | Goal on 1,000 |
|---|---|---|---|
| 25,000 a second and the flash sale, for 60 s | 43; 81; 78 | 83; 137; 205 | 50: **missed** |
| The sale's own payments | 42; 78 | 82; 130 | |
| 40,000 and 70,000, for 40 s each | 43; 80 and 43; 82 | | |
| 100,000 | 43; 86; 97 | 61; 165 | |
| 175,000 | | 58; 150 | |
| 250,000 | | 57; 123; 149 | 100: **missed** |
| Three zones cut off from each other: time with no answers | 30 s | 27 s | 30 s |
| Payments then unknown | 790,000 | 710,000 | 750,000 |
| Clear, after the heal began | 8 to 9 s | 10 s | 10 s: just met, with a smaller backlog |
| Ten nodes lose power: clear, after they were started | 21 s | 17 s | 10 s: **missed** |

The rehearsal met both goals for 96 machines, which are 82 and 86 ms at the peak, and 100,000 a second within 100 ms. [An earlier sitting](small-machines.md#results) missed both with nearly the same code, so
the hosts probably made that difference.

A backlog is clear once no payment has taken over a second. On 500 machines the partition and its heal were ordered 30 s apart, but each took 5 s to spread. The cut stopped the answers only at the end of that, and the
heal brought them back after 2 s. The backlog then drained at up to 286,000 payments a second.

The ten nodes were all three of shard 0's, and one of each of seven other shards. About 96% of the payments went on. The rest needed shard 0, whose nodes listened 9 to 15 s after their start.
With 20 shards each has more accounts to load, and its first node took 17 s. Restarts were made cheaper after these runs (02343c4f), and were not timed again here.

## CPU

| Busy, on 500 machines | At the peak | At 250,000 |
|---|---|---|
| Read from outside: the median machine, and the busiest | 7%, 80% | 6%, 98% |
| Read inside, with stolen time: the median and the busiest of the 50 planned leaders | 49%, 86% | 62%, 83% |
| Of their 100 followers | 22%, 51% | 29%, 74% |
| Of the 50 gateways | 28%, 56% | 57%, 88% |
| Of the other 295 | 3%, 29% | 3%, 10% |

From outside, the rehearsal's median and busiest machines were 38% and 84% busy at the peak, and 42% and 88% at 100,000.

**Only 200 of the nodes carry this load.** The others are spares, which take calls only while the gateways are behind. So the run shows that they cost little, and not that they add speed.

**Packets set the latency, and not payments.** Ten times the rate costs a leader a quarter more, and has a lower median. Fifty gateways relay in a grid, so most calls make a further hop, and each hop waits for its link's turn.
The peak's median is 32 ms [with eight shards](a-slow-leader.md), 43 with 20 and 83 with 50. It fell as the rate rose, since [the clients then began to use the gateways](#afterwards).

## What the rehearsal changed

- `top` now comes before `faults`, so that it meets no cold node.
- `faults` lasts 180 s, since a fault takes longer to reach a large cluster.
- `result` dated a backlog from its first slow answer. With one shard down, that is when the shard comes back. It now dates it from its oldest payment.

The nodes of the large run logged no error. While they were starting, they warned 362 times that they did not find a caller at its address. The first packet to a peer can take seconds on this network, which is the likely reason.

## The archive of classes

We suspected the launcher of filling a one-core node 90 s after its first start. It does: making the archive took about 8 s of CPU, and left no idle time for 21 to 50 s. Two sets of three machines took 12,000 payments a second meanwhile.

| The archive is made | Mean p50; p99 of a second, before | In its first 30 s |
|---|---|---|
| At the lowest priority, as the launcher does | 17; 47 | 17; 51 |
| In the idle scheduling class | 15; 40 | 18; 56 |

The idle class did not help, so the launcher is unchanged. The archive was done within 140 s, and `peak` measures from about 190 s on.

## Afterwards

We asked for 1,000 machines once more, and **clusters of over 500 were refused again.** So neither change below has run on a large cluster.

**At the peak the clients had used no gateway.** A client used them only with 500 calls a second for each, which is 25,000 for fifty, and each generator made 14,000. The nodes' counters agree: other nodes took 7.3 million payments,
about those of the peak and the faults. Their calls climbed the tree of spares. The Java client now uses as many gateways as it has calls for, from eight up. The Python and TypeScript clients keep the old rule.

| Simulated by `trials/short-path/Count.java`: 495 nodes, 50 shards, 25,000 a second | One-way hops | p50 | p99 |
|---|---|---|---|
| Any node, as in the run, which had 83 and 137 | 10.9 | 89 | 128 |
| 8 gateways for each of five clients | 7.1 | 48 | 72 |
| 28, as those generators now would | 6.4 | 42 | 68 |
| All 50 | 5.7 | 33 | 50 |

At 250,000 the same model gives 44 and 63, where the run had 57 and 123, so it only ranks the shapes. There, five or ten columns, other weights and no bursts each moved the p99 by 3 ms at most. Twice the writes took it to 42.

**Idle nodes were paced by the shards.** With eight shards, a thousand nodes would have sent each leader 1,000 reads a second for their leases, and shard 0 as many for the API keys. Above 100 nodes, one with no callers now lets its lease lapse
and reads one list a second, which is an eighth. It cannot stop, since revoking the root key waits for every node. The keys are polled about a hundred times a second in all.

**Two cores do not reach 50 ms.** Twenty-four such machines with eight shards and two generators ran 80291d65, once for each row, with 60 million accounts. Every answer and final balance was right.

| Load | Payments' p50; p99; merchants' reads' p99 | Busy from outside: median, busiest |
|---|---|---|
| The peak | 35; 89; 89 | 51%, 88% |
| The peak on new data, with `packet_micros` 250 | 27; 56; 53 | 79%, 95% |

The pace is fixed by the packet, so a second core buys little until that is lowered. One run of each, a quarter of an hour apart, is too little to change the default.

With the default, a partition of 30 s cleared 7 s after it healed. Ten nodes then lost power, among them all of shard 0's, and that cleared 18 s after their start, so **the goal of 10 s is still missed.** Shard 0 had a leader after 8 s, and its cold nodes took the rest.

The wide read is still unbuilt. With eight shards, merchants' reads were no slower than payments in either row.
