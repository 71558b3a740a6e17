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

With 32 streams each, the generators' own two cores were full, and the leaders had 60% more packets.

The last two trials ran four clusters side by side, each under four clients. Cells are the last round, when the compilers had settled.

| p50; p99 | 12 machines | 24 | 48 |
|---|---|---|---|
| The loop rests | 77; 246 | 76; 183 | 66; 149 |
| **Links are paced** | 52; 98 | 62; 119 | 65; 99 |
| Calls also go to their leaders | | 57; 137 | 52; 123 |
| That, with the leaders in one plane | | 45; 105 | 52; 134 |
| That, at 0.6 ms a write | | 45; 119 | 44; 114 |
| That, at 0.4 to 1.4 ms by how busy the machine is | | 47; 109 | 50; 130 |
| Links are paced, and 12 machines have 12 shards, not 4 | 60; 132 | | |

| p50; p99 of the last two rounds, at a noisier time | 12 machines | 24 | 48 |
|---|---|---|---|
| Links are paced | 78; 166 and 56; 144 | 86; 178 and 67; 179 | 85; 199 and 71; 159 |
| **Calls also go to a follower of their shard** | 38; 93 and 37; 84 | 52; 120 and 51; 148 | 65; 150 and 64; 141 |
| That, with the leaders in one plane | 50; 111 and 39; 114 | 68; 162 and 59; 160 | 87; 205 and 67; 153 |
| Calls go to any replica of their shard | 44; 98 and 43; 115 | 63; 141 and 61; 165 | 121; 259 and 93; 201 |
| To a follower, and 12 machines have 8 shards | 88; 188 and 80; 182 | | |

Rows with another number of shards were on other machines.

## Choice

- Links stand in line for a write of 1 ms, and take turns with their peers. Replication passes the line, since one entry in flight paces it.
- A busy loop's turns keep 1.5 ms apart, which shares out the cost of waking and of cold caches.
- A stream's answers take turns with its calls, and the client's packets keep up to 8 ms apart, where they kept 4.
- A client with enough calls sends each to a follower of its shard. Leaders then had about twice the idle time.
- The grid, one shard for three nodes, and one entry in flight stay. Nothing that we tried beat them.

Two changes followed. On three nodes of four cores, pacing raised the median from 15-17 ms to 22-25, so up to five nodes are not paced, and
a stream's answers wait less on more cores. And a client with too few calls for every follower now takes as many as it can fill packets
for. On 96 machines that moved a median of 76-81 ms to 69-76, but the generators went from a third idle to nearly full, and with a flash sale
their p99 ranged from 144 to 656 ms. That is no proven gain.

## Against the prototype

| The mix and a flash sale; the median generator | This release | Bare prototype | 0.3.0 |
|---|---|---|---|
| 96 machines, single requests at 25,000: p50; p99 | About 126; 390 | 90; 224 | 335; 2,228 |
| 24 machines, single requests at 10,000, no sale: p50; p99 | 90; 348 | 50; 178 | |
| 96 machines, payments alone, flat out | 948,000 | 1,582,000 | 458,000 |

The other two had merchants of their own for each generator. An earlier run of the first row, which was stopped before its final check, had
155; 546 on one generator. Packets are now level with the prototype's, 13 a payment against 15. The gap is our loop, at 17% of a core
against 7%, which fills the slowest machines, and the fourth crossing.

With only the quick compiler, 24 machines had 84; 262 through the client, against 49; 123. `InlineSmallCode=500` had 48; 125, and
a p99 of 160-172 in its first minute against 244-261. Each ran on its own machines.

## Not built

- **Forwarding the second step from the claim's leader** saves one crossing of four, or about 18 ms of 110 on 96 machines by the sums above.
  The answer would then come from a node that was not called, which the inquiries after lost calls cannot follow. Sending
  to a follower saves two crossings for callers that can.
- **Fewer shards than cells** leaves machines without data, and data is why a cluster is large.
- **Replicating to one follower first** was already done: see [spare followers](../docs/internals/replication.md).

## Wrong guesses

- I took sending to leaders for the main gain, because it halved the median on 24 machines, and built it first. It moves all the
  work to a third of the machines, and their stalls made the p99 no better, or worse. That client is in the commit "Have a busy client
  find the leaders of a large cluster".
- I let a client open a stream for every 300 calls a second. Its own packets were bounded, but thirty such clients would have sent one node
  7,000 a second. A threshold has to be judged at the receiver.
- I expected a pace that follows the machine's load to beat a fixed one. It made no difference that we could see.
- My first packet counts were three times too high, since the kernel's TCP counters include the tunnel's own segments.
- The first runs on 96 machines had twelve generators of two cores, which were as short of time as the nodes, and had a median of 185 ms.
  With twenty it was 110.
- Every trial's first minute or two is useless. The compiler then takes 10-20% of a core, and at a low priority it still uses up the quota.
