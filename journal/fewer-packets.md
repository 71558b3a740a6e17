# Replicating in fewer packets

## Problem

On a one-core machine [a packet costs more than a payment](large-clusters.md), and a shard's leader is the first to run out of time.
It sent every entry and every read's quorum round to both followers, and heartbeats besides. An entry of a large cluster holds very
few payments, so little of that was shared.

## Options

| option | outcome |
|---|---|
| Fewer, larger entries | [Already done](batching.md) on a busy node. Waiting longer delays every step of a payment |
| **Let a heartbeat ride on the next append** | Built (4a1b7cb), on every node |
| **Send at once only to a majority** | Built (4a1b7cb), for leaders with one or two cores. The other follower gets its entries together, in place of its heartbeats |
| Append on the proposer's thread, by a private method of the library | Built (4a907c2) and removed (78c1943). It saved no measurable CPU or latency on one core |

On one machine, the two that were kept took a leader's TCP segments for replication from 995 to 451 a second. That figure was noted
during the work without its load, and none for either change alone was kept.

## Choice

Both are in `Dispatch`, below the library, which still makes every request that it did. They are only delayed and merged, and each
gets its own follower's reply to a message of its own term that left after it was made. So a quorum round proves what it did before.

The price of a spare follower is that the majority hides a slow one later: after twice the spare's usual time and 2 ms, and then the
spare's own round trip. Nodes with more cores do not pay it.

## What failed

A follower that had been sent something was counted as reached, and so needed no heartbeat. But a probe follows a failure and may
well fail too, so a run of failing probes held its heartbeats back. Only an append with entries counts now (8689251).

## Wrong guesses

- We had [set both changes aside](log-per-shard.md#a-second-look-at-what-an-entry-costs) by reasoning: one because a majority could no
  longer hide a follower's pause, the other for fear of stale reads. Calling on the spare when the majority is late answers the first,
  and the rule for replies the second.
- The private method had been cheaper in 11 of 14 pairs of a benchmark of replication alone. That did not carry over to a node.
