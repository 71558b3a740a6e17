# Pacing links, not the loop

## Problem

At 25,000 payments a second of the mix, 24 one-core machines had a median of 95 ms and a p99 of 198, with machines 2 ms apart.
[The loop's rest](event-loop.md) was the only pacing. Every event waited for the end of a rest of 5-7 ms, so a commit took about three
of them, and a payment about ten.

Counters on the machines showed three more things.

- **Idle nodes flooded busy ones.** A follower had sent its leader 48,859 packets with data and had received 12,442. The leader
  sent 11,107 bare acknowledgements in reply. A budget for each sender bounds nothing at the receiver.
- **A packet costs a machine about 75 µs,** in or out, most of it outside our process.
- **These machines behave as if they had a quota.** A probe that slept for 3 ms at a time lost under 1% of its time to stalls on
  machines that were a third idle or more. On one that was 6% idle it lost 15% in stalls of 15-35 ms. So the busiest machine sets the tail.

## The roofline in packets

A machine stays responsive up to about 65% busy. If our own work takes 25%, that leaves about 5,000 packets a second.

| A node's packets a second, in and out | Through the client | Single requests on 96 machines |
|---|---|---|
| Callers | 250 for each stream | 730 requests, each with an answer and one or two acknowledgements: 2,500 |
| Peers, at a thousand writes a second | 2,000 | 2,000 |

A thousand writes over twelve links give each a turn every 12 ms. So a hop takes about 6 ms of waiting and 2 of wire and turns. A
crossing of 96 machines has 2.3 hops, and a payment makes four crossings and two commits of 10 ms. That is 95 ms, and we measured 110.
Half of it needs twice the packets, which these machines do not have. Only fewer crossings help much.

## Options

A trial build changed its settings every 8-10 s under one load. Cells are the median second's p50 and p99 for payments, in ms.
Each is one step unless it has several values.

| 24 machines, through the client | p50; p99 | a leader's packets a second, in; out |
|---|---|---|
| The loop rests, first and last step | 136; 315 and 94; 187 | 2,490; 2,140 |
| Links stand in line for 0.6 ms each, and replication passes | 107; 285 | 2,030; 1,460 |
| They also take turns with their peers | 84; 276 | 2,130; 1,610 |
| The same at 1 ms | 70; 211 | 1,610; 1,370 |
| Turns also keep 1.5 ms apart | 68; 198 | 1,590; 1,430 |
| Leaders talk only to their followers | 64; 192 | 460; 460 |
| Calls go to their leaders, and leaders to each other | 53; 130 and 47; 97 | 2,040; 1,780 |
| The same with two entries in flight | 47; 105 and 52; 130 | 2,130; 1,850 |
| Calls go to their leaders, and the loop rests | 57; 148 | 2,880; 2,710 |

The compiler was still at work in the first five rows, so the trend there is overstated.

| 96 machines, single requests, the last of two rounds | p50; p99 | a leader's packets |
|---|---|---|
| The loop rests | 116; 348 | 2,830; 2,970 |
| Links at 1 ms, turns 2 ms apart | 110; 252 | 2,200; 2,510 |
| Turns 3.5 ms apart; 5 ms | 125; 249 and 137; 293 | 2,200; 2,510 |
| At 3.5 ms: two entries in flight | 123; 307 | 2,210; 2,500 |
| At 3.5 ms: links at 1.5 ms | 137; 270 | 1,840; 2,180 |
| At 3.5 ms: 3 x 4 x 8 in place of 3 x 6 x 6 | 137; 334 | 2,220; 2,510 |
| Our bare prototype | 81; 189 | |

| 96 machines, through four clients, two rounds | p50; p99 |
|---|---|
| The loop rests | 72; 176 and 64; 140 |
| Links at 1 ms | 83; 152 and 79; 147 |
| Each client also keeps streams to all 32 leaders | 87; 186 and 82; 174 |
| The same, with the leaders in one plane of the grid | 92; 204 and 86; 178 |
| That, without a stream's answers taking turns with its calls | 122; 255 and 130; 283 |

With 32 streams each, the generators' own two cores were full, and the leaders had 60% more packets. So a client follows the leaders only
from 1,000 calls a second for each, where we had first chosen 300.
