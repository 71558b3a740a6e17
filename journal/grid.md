# Routing through a grid

## Problem

On one-core machines a packet costs about 200 µs, far more than the call in it. If every node writes to every leader, packets grow
with the square of the cluster. 0.3.0 had three answers for three sizes: direct calls, held writes from 6 nodes, and
[relays](large-clusters.md) from 40, with detours and a table of replaced copies to mend them. It had five connections to a peer in
each direction, so TCP's acknowledgements seldom rode on data.

## Choice

One rule at every size. Nodes stand in a box of one to three dimensions, whose first side is the cell. A call moves one dimension a
hop, in packets that leave anyway, and its answer retraces its steps. Two nodes share one connection. The shape minimises hops times
neighbours, with the wire counted as ten more neighbours: a line up to about 20 nodes, then 3 x 8 at 24, and 3 x 6 x 6 at 96.

## Options

Separate one-core machines, 2 ms apart. A trial build changed its shape and budget every 15-20 s under one load, so that the
machines and the compiled code stayed the same. Each cell is one step: the mean of its seconds' p50 and p99 for payments, in ms.
The budget is the time that one write takes from its loop.

| 96 nodes, the mix at 8,000 a second, single requests | 400 µs | 600 | 800 | 1,200 |
|---|---|---|---|---|
| 6 x 4 x 4 | 79; 311 | 70; 221 | 85; 262 | 144; 361 |
| 3 x 4 x 8 | | | 74; 211 | |
| 12 x 8 | | | 72; 265 | |
| 3 x 32 | | | 47; 208 | |
| Direct | | | 123; 394 | |

| 96 nodes, 25,000 a second, single requests | p50; p99 |
|---|---|
| 3 x 4 x 8 at 800 µs, three steps | 215-243; 496-847 |
| The same at 500; at 1,100 | 236; 1,084 and 280; 999 |
| 3 x 32 at 800 | 331; 998 |
| 0.3.0 with its relays, once warm | 223-270; 768-984 |
| Our bare prototype, 3 x 4 x 8 | 81-86; 186-196 |

Those runs were before the flat data path. These were after it:

| 24 nodes | single requests at 6,000 a second | the client at 25,000 |
|---|---|---|
| 6 x 4 at 400 µs | 95-132; 269-716 | |
| 3 x 8 at 250-300 | 76; 192 | 114; 247 |
| 3 x 8 at 400-500 | 86; 218 | 89-108; 201-214 |
| 3 x 8 at 700-800 | 82-84; 188-200 | 96; 161 |
| Direct | 101-108; 244-284 | 188-191; 421-478 |

The grid clearly beats direct calls. The budget hardly matters between 300 and 800 µs, so it is 600. A first side of three was a
little better in both sittings, probably because that hop rides on replication. The best shape depends on the load: 3 x 32 won at
8,000 a second and lost at 25,000. Nothing adapts to that yet.

On 249 nodes, single requests at 25,000 a second had a median of 106-171 ms in sampled seconds, against 143-217 for 0.3.0 on the same
machines. **So the grid is simpler than the relays, and about level with them. It is not the gain that we wanted.** It has not run
at 900 nodes, where the relays gave a p99 of 30-55 ms with two hops against the grid's three.

## Why it is still 2.5 times the prototype

A leader sent and received about as many packets as the prototype's, but its loop took 20% of a core against 6%, and the slowest
machines then had nothing left. At this size a frame holds one call, so the fixed costs of a frame and of a single HTTP request
count, with cold caches. The profile is flat: a fifth of the loop is the kernel switching tasks, probably to the tunnel after each write, and no
Java method is over 2%. A payment also crosses the grid four times, where the prototype's crossed three.

## Losing a node on the way

A frame is resent only when another leader is found, so a frame that dies with a forwarder needs something else.

| Option | Outcome |
|---|---|
| Answers choose their own path | Failed in the simulator. Only requests make a link expect an answer, so nobody learnt that a node which got only answers was dead |
| Resend after a time | Doubles the bytes exactly when the cluster is slow. Not built |
| Ask the callee by another path whether it has the call | Passed the simulator, and **failed on 96 machines**: under overload the question overtook the call, both copies ran, and a first answer came back marked as a replay |
| **Ask by the same path; the callee drops a call that it has declared lost, and the copy gets a new id** | Chosen. Only one copy is ever heard, and a slow path causes none |

Each neighbour of a dead node found out only by losing a call to it, which at a low rate went on for seconds. The first to notice
now warns the others, who probe for themselves.

## A copy of a node

Sharing a connection means sending to whoever dialled in, so a copy of a node's directory at another address would have received
that node's messages. A caller is therefore believed only if its process is the one that answers at its address in the map. The
price is that both directions must be reachable once.

## Wrong guesses

- The first run at 25,000 a second had a p99 of 5 s, and I looked for stuck nodes. The generator had 16 connections to a node, too
  few for a latency of 200 ms.
- I thought that a cold cluster would only be slow. At the peak it collapsed to waits of 40 s, as refusals doubled the load while the
  compiler held a quarter of each core. [Warming up](warming-up.md) and a [gentler admission rule](admission.md) followed, and 249 new
  nodes then took the peak within a minute of listening.
