# Restarting a node under load

## Problem

Clients should wait under a second when a node fails. A kill alone cost 0.3-0.5 s, but fault runs, which also start the
node again, showed 0.8-1.2 s and once 4.1 s. `tools/drills/failover.sh` prints the longest wait in each second, and
showed that the return was the worse event. The node took clients while it replayed its log. A second after it came
within two seconds of its leaders, it was handed its shards, with its code still interpreted.

## Options

The longest wait after the start, under the standard mix:

| option | 3,000/s, all on five cores, one run | 25,000/s on 32 cores, three runs |
|---|---|---|
| Listen at once, and lead as soon as caught up (b74f428) | 5.1 s | 761-1,187 ms |
| **Listen once caught up, and lead once the compilers rest** (79ceb8e) | 2.0 s | 274-350 ms, at 4a907c2 |

Not built:

- A fixed delay before leading. The time to warm up was 8-14 s on 32 cores and 20 s on five, and an idle node needs none.
- Refusing part of a cold node's requests. That would shorten waits for clients that retry, and fail those that do not.
- Rehearsing requests against a ledger in memory before listening. What remains of the wait is the cold HTTP path, so
  this or an ahead-of-time cache was the next thing to try, and is in [warming up](warming-up.md).

## Choice

A node is warm when its compilers worked for less than a quarter of the last second, or after 30 s. Only a leader that is
itself past 30 s holds back, so a cluster that starts together spreads its leaders at once.

## Returning with a backlog

On 12 one-core machines at 31,000 payments/s, a zone was cut off for 20 s. Payments waited 0.7 s at the cut and 2.5 s after
the heal, when a shard was handed back to a node that was still applying what it had missed. A follower counts as caught up
for 2 s after it last applied all that it knew to be committed. One that hears nothing always has, so it counts for 2 s after
any heal, and the leader waited only 1.5 s. Raft's own hand-over waits for the heir to store the log, not to apply it.

The leader now asks the heir what it has applied, ten times a second while it waits (`Probation`). We paused the leader of
three one-core nodes for 20 s, at 15,000 payments/s in batches of 50, with the builds in turn:

| option | longest wait in the 20 s after it resumed | it led again after |
|---|---|---|
| Caught up for 1.5 s (81a6eb5) | 2,605, 2,687, 3,080 ms | 3.9, 3.2, 3.7 s |
| **Within 0.3 s of the leader for 1.5 s** (4eb21c8) | 489, 219, 311 ms | 5.9, 9.5, 4.5 s |

With both builds, payments waited for seconds earlier in each run, while the nodes were cold. At 22,000/s most runs were
overloaded throughout, so their waits say nothing. Leadership still returned there, after 6.5-8.3 s.

Not built:

- A stricter meaning of caught up. Health, changes of members and a stopping leader's choice of heir all use it, and a
  stopping leader does better with a late heir than with none.
- A longer wait alone. It would still admit an heir that is 2 s behind.

## Stopping

A node used to close its port as soon as it had handed over, unless `stop_delay_seconds` was set. That fails the requests
that a load balancer sends until its checks notice. A long delay by default would slow every restart that has no balancer,
so a node now waits only while it is being checked regularly. Behind HAProxy's defaults that took 7-8 s.

We meant to put `Connection: close` on every answer during that wait, and dropped it. A client that keeps calling the
node would open a connection for each request. Connections are closed once, at the end.

## Wrong guesses

- I took any three passed checks for a balancer. The fault runner polls in bursts, and its restarts then took 15 s. The
  interval now has to be kept up.
