# The fewest hops where there is room

**The problem.** At 200 payments a second, 24 one-core machines took 26 ms for a payment and 13 for a read, where a round trip is 2.
[Relays](short-path.md) and [pacing](small-machines.md) were built for the peak, and applied at every rate.

## The trace

The whole-node simulation ran 24 nodes and eight shards, with a round trip of 2 ms. Its work takes no CPU, and its times leave out HTTP and the caller's own round trip.

| An idle call | Path | ms |
|---|---|---|
| A payment, at a gateway node | The key's leader, its follower and back (5.8), then the same at the payer's leader | 11.9 |
| A customer's read, there | The home's leader, a follower's confirmation and back | 4.4 |
| A merchant's read, there | The home, then seven shards. The pacer ran out after six, and held the last for 8.8 ms | 17.4 |
| Any of these at the other 16 nodes | Each step also passes a relay both ways | 2 more a step |

A quiet Java client keeps streams to a few of its given nodes, so by its code its calls take the same paths. The simulation does not run it.

## Options

Cells are medians in ms for a payment, a customer's read and a merchant's read, from one seed. Each row adds to the one above.

| Payments a second | 200, at any node | 200, at one node | 1,000 | 12,000 | The busiest node's writes a second at 12,000 |
|---|---|---|---|---|---|
| Before | 14.6; 6.4; 15.9 | 18.1; 8.5; 14.0 | 18.1; 8.2; 18.0 | 31.7; 17.5; 24.1 | 1,822 |
| No relay where both ends have room | 11.1; 4.5; 10.9 | 11.1; 4.5; 8.5 | 14.0; 6.1; 11.4 | 31.4; 17.2; 23.6 | 1,859 |
| Those calls pass the pacer | 11.1; 4.5; 9.6 | 10.9; 4.4; 6.3 | 14.0; 5.9; 9.8 | 31.6; 17.1; 24.3 | 1,883 |
| **A callee with room holds no call or answer** | 11.1; 4.4; 9.4 | 10.9; 4.4; 6.3 | 12.4; 5.3; 8.8 | 31.5; 17.1; 24.5 | 1,951 |
| Every loop always has room | 11.1; 4.4; 9.4 | 11.0; 4.4; 6.1 | 12.4; 5.3; 8.9 | 14.0; 5.9; 7.7 | 5,876 |

The last row triples the packets, which small machines cannot afford. With the caller's round trip, the chosen row is about 13 ms and 6.4, against goals of 12 and 6.
The gain is nearly gone at 2,000 payments a second.

A caller could have judged alone, by a fixed share of each leader's packets. That needs no flag in answers, but it relays a lone client whose calls all enter
one node. The thresholds follow from the pacer's budget, and were not varied. An inquiry keeps to its call's way, or it could overtake a slow answer and have the call run twice.

## On real processes

`SHARDS=8 tools/drills/small-nodes.sh 24` ran on one machine of 32 cores, with single requests, three times each in turn. Both builds were patched to treat loopback as
another machine, so that they paced. There was no added delay, so a relay cost far less than between machines. The nodes were new, and each run measured 10 s at the peak and then 5 s
idle. No answer or final balance was wrong.

| ms | Before | After |
|---|---|---|
| 200 a second: payments' p50 | 7.1, 8.8, 7.8 | 6.5, 6.1, 4.6 |
| Their p99 | 27, 23, 27 | 17, 18, 12 |
| Customers' reads, p50 | 2.2, 2.3, 2.3 | 2.1, 2.1, 1.7 |
| Merchants' reads, p50 | 10.7, 12.5, 11.2 | 5.3, 4.7, 3.5 |
| 25,000 a second: payments' p50 | 55, 70, 54 | 95, 55, 46 |
| Their p99 | 97, 135, 100 | 175, 95, 126 |
| CPU for each, µs | 710, 746, 721 | 676, 714, 670 |

The peak shows no difference, but it is too noisy to rule out a small one. In the worst run the machine also waited longest for its host.

**A failed run.** An earlier benchmark added `APART_MS=2`. Both builds stalled for seconds, most runs were cut off, and in one the earlier build's final check got a 503.
The delaying relay's buffers probably filled its heap. They are smaller now, but that run was not repeated. Nothing has run on separate machines.

## What to do next

- Measure room by the machine's real load, not by a count of packets. The last row shows what that could give between 2,000 and 12,000 a second.
- Let a quiet client call the leader of its key or account. That saves a round trip of a payment's five, and one of a read's three.
- Have the key's leader forward the second step, which saves one crossing of four. It changes the protocol of payments.
- Ask a merchant's home and its parts at once on nodes that have not yet learnt them.
- Beyond 128 nodes, let a leader invite direct links at a rate that its handshakes allow.
