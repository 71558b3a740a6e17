# What sets the p99 of the mix

## The problem

Through the Java client, the p99 reached 50 ms at 180,000 payments a second, while the nodes and the generator used 18 of 32 cores. Profiles were flat, and said nothing about the tail.

## How we looked

[`trials/stalls`](trials/stalls/trace.py) has a script, and a patch for ce5d9f63. A watchdog gives each loop an empty task every 8 ms, and notes its stack if that waits for 14. Workers note slow jobs, and the generator notes when each payment of over 50 ms was due.
The script sets those beside the collector's log and each thread's time. The patch also has switches that change between the steps of one run.

Everything here ran on the 32-core benchmark machine with the standard mix, and every answer and balance was checked, except in one run that met its time limit. **Each figure is one step of 4 to 17 s,** so it shows a cause, and proves no gain.
[The release's figures](figures-of-0.6.0.md) have the long, alternating runs.

## Causes

| Offered | p50, p99, ms | A leader's loop busy | A follower's | A callers' loop | Cores used |
|---|---|---|---|---|---|
| 180,000 | 17, 88 | 76% | 53% | 50% | 19 |
| 200,000 | 19, 66 | 78% | 55% | 51% | 20 |
| 240,000 | 39, 188 | 81% | 60% | 42% | 22 |

1. **Fresh memory.** A replica's loop stopped 14 times in 16 s, for 47 ms on average, while it first touched a chunk for a memtable. A huge page that the host has yet to supply is that slow. At 180,000, over half of the slow payments met such a stop.
   A worker now keeps touched chunks ready (ee4e2d81), and no later trace had one among its main stalls.
2. **The leader's round trip.** With one entry in flight, the loop applies an entry and then stands idle until the next is durable. So a cycle lasts the round trip divided by the loop's idle share, and a step waits for one and a half cycles.
   That is why the median doubled between 78% and 81%. At 240,000, most slow payments met no pause of any kind.
3. **The collector.** G1 paused some node once a second, for 18-23 ms on a new machine and 9 ms once its memory had been used before.
4. **The archive's writes** took 70-170 ms, and some of the log's fsyncs then took 15-35. They are now synced as they are written (3cfd7fe4).

## Options

These steps followed each other at 240,000 on a quiet host, after the fixes of 1 and 4. The nodes promoted objects at once, and the generator had the parallel collector.

| Option | p50, ms | p99, ms | The nodes' CPU, µs |
|---|---|---|---|
| Unchanged | 21.5 | 55.1 | 62.5 |
| No rests for replicas' loops, here and below | 21.8 | 56.8 | 62.7 |
| Log the next entry just before applying one of 8 KB | 21.4 | 47.3 | 64.0 |
| **A second entry in flight once 16 KB waits** | 19.8 | 48.3 | 66.1 |
| The third row, with a quarter of the callers' rests and half the client's gaps | 22.9 | 88.8 | 66.9 |
| The third row with those shorter rests, at 280,000 | 41.6 | 96.2 | 58.4 |

The two ways to overlap gain alike. The second was chosen, since it only lowers a threshold. It costs CPU, so only a loop that serves no callers does it.

Replicas' loops on one machine now rest for a sixth as long. That gained nothing above. But in the first sitting, when loops waited longer for cores, it gave 33 and 75 ms against 46 and 132.

| Also tried | Result |
|---|---|
| Six shards, with ZGC | Worse: a p99 of 69-86 ms at 200,000, and 95-218 at 240,000, for a quarter more CPU |
| Two or five streams to each node, at 240,000 | 41 and 97 ms; 49 and 123. The default had 46 and 132 |
| ZGC on the nodes | A p99 of 41 ms at 200,000 against G1's 66, at first. Two later runs had a badly disturbed host, and G1 then had 40. G1 stays |
| A heap that is touched at the start | It did not cure the stops, which were outside the heap |
| Promoting at once | Pauses of 9 ms, as without it on used memory |
| **The parallel collector and huge pages for the generator** | 20-22 µs a payment against 24-27. `performance.sh` now gives them to every version that it measures. Its pauses count as latency, so small machines keep ZGC |
| A table for the characters of an account's id | Those checks were 1.3% of a node's profile with UUIDs. It was not timed |

## Single requests

They are limited by system calls. At 110,000 the machine had 25 cores busy, and loops waited for a core 5-19% of the time. In a lone node's profile, writing answers took 23% of the CPU, and polling and reading 15%. The generator spent 68% on those.
Six steps at that rate, with three settings of the rests, had p99s of 81 to 146 ms in no order. Nothing was changed for them.

## TLS

In a profile at 50,000 a second with long names, TLS took 1.5% of a lone node's CPU, and 11% of the generator's with its system calls. So we made no change for it.
We also read [the fix of the client's reader](bugs/tls-reader-rests-after-each-record.md) again, and found no fault.

## What is left

The leader's loop, at about 10 µs for each payment of its shard. It does a third more than a follower's, since it also answers every read and writes the replies. More shards cost more than they spread.

## Wrong guesses

- I expected seals, checkpoints or merges to stop the loops. None showed in a trace.
- I expected to cut the gateway's CPU. Its largest method is 4% of the callers' loops, which were half idle.
