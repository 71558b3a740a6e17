# Pace by load

## Problem

Each write to a peer or a log took a fixed time from [its loop's budget](event-loop.md), and a turn that wrote to another machine took 1.5 ms. In a prototype's trials on 0.5.0, that 1.5 ms raised the median by 29-51% on a fast network.
On a full machine the rests were too short: tenfold rests for callers' loops gave 1.11 times the rate, and cut p99 by 37%. Sleeping, waking, polling and peers' sockets were about 40% of the CPU at moderate load.

## Options

A trial build changed its rule every three seconds under one load of the mix as single requests, with three nodes and the generator on the benchmark machine. A rule keeps turns apart by a longest gap times a power of the loop's load.
Cells are three runs, of which the first had a disturbed host. The compilers were still at work, so later steps are faster, and each cell is the rule's last step. The old budget had the very last.

| Load is | Longest gap for callers and replicas, ms; power | 25,000 a second: p50, ms | CPU, µs | 2,500 in flight: thousands a second | CPU, µs |
|---|---|---|---|---|---|
| The old budget | | 8.2, 5.2, 5.2 | 532, 530, 566 | 80, 96, 99 | 202, 177, 174 |
| No rests | | 10.2, 5.5, 6.5 | 574, 623, 589 | 78, 91, 102 | 208, 188, 172 |
| CPU time | 4 and 1; 3 | 9.2, 5.8, 5.6 | 519, 519, 520 | 89, 98, 101 | 174, 170, 166 |
| CPU time | 16 and 4; 3 | 9.2, 6.7, 7.0 | 480, 431, 437 | 80, 95, 97 | 189, 165, 162 |
| CPU time | 8 and 0; 2 | 11.8, 7.2, 7.5 | 466, 448, 452 | 84, 91, 101 | 193, 182, 162 |
| **CPU time and the wait for a core** | 8 and 2; 3 | 12.5, 6.6, 7.0 | 525, 485, 477 | 88, 99, 106 | 173, 161, 148 |

On three one-core nodes of a busy machine, at 6,000 single requests a second, two steps each gave these medians and CPU times: the old budget 2.3-2.8 ms and 256-261 µs; no rests 2.6-4.3 and 240-267;
4 ms times the cube of CPU time 2.8-3.4 and 230-232; the same with the wait for a core 4.2-4.3 and 218-226; 12 ms 7.5-7.9 and 200-212. Near their peak, and through the client, the rules differed less than the steps did.

## Choice

The wait for a core counts, since a loop on a full machine never reaches its own limit. That rule gave a full cluster 3-10% more payments for 9-15% less CPU each, but cost a moderate load 1.5 ms.
So the power is five, with 12 ms for callers and 3 for replicas. That is about the same gap at a load of 0.8, and under a third of it at 0.45. A loop that does both jobs has 4 ms. **Those final settings were interpolated, and not run on the benchmark machine.**

A turn that makes no frame and no packet is not counted, or a replay would rest between its slices.

Loops whose peers share their machine [now rest less](life-of-a-payment.md#choice).

## What is left

- Pacing is worth a tenth at most. No rule came near a median of 3 ms at 25,000 a second, or 150,000 single requests. In a profile of a lone node, the system call that writes an answer took 28% of the CPU, reading and polling 11%, and parsing 4%.
  The generator spent 41% on its own writes. Only fewer system calls would change that.
- No separate machines were used, so the gain from dropping the 1.5 ms is the prototype's figure. Where packets cost the host much and the process little, a loop now makes more of them, within its links' pace.
- Links of a cluster of more than five machines still hold answers as well as calls. Loopback is not paced, so no change to that could be measured here.

## Wrong guesses

- I expected a rule by load to lower the median at moderate load on one machine. The old budget was already small over loopback, and no rests at all were no better.
