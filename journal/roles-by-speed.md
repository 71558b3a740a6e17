# Giving the heavy roles to the faster machines

## The problem

[On 24 one-core machines](where-the-time-goes.md), a shard's gateway node was its busiest machine, and the slowest gateway nodes set the tail. That role always went to the first follower.
The rule that moves the lead made it worse, since it put the slow leader second in the order, where it became the gateway node.
Nor did that rule see a busy host. It times a piece of work that is too short to be interrupted.

In one sitting the hosts of six machines in 24 took from a third to two thirds of the time in which those had work, and went on doing so for a quarter of an hour.
We had [passed over stolen time](slow-leaders.md) because it follows the role. Stolen time **for each unit of work** hardly does: one machine lost 45% of its busy time under the peak, and 55% when nearly idle, while others lost under 10% at both.

## Choice

- A node's slowness now includes its host's share, averaged over about 15 s.
- The order of a shard's goal gives the roles: leader, gateway node, and the rest. A leader that gives way goes last, and a gateway node changes places with a follower that is a fifth faster.
- A leader that stalls prefers an heir that is no gateway node.
- Clients leave the gateway nodes at 2,048 unanswered calls for each, and not 768. At the peak, going through all nodes keeps about 1,000 unanswered for each, so the client now comes back.

**The gain is not yet shown.** The one sitting with these rules had even hosts, and only two of eight shards changed their order. Its p99 was 99 ms at 28,000 a second, with a million accounts, which cannot be compared with another sitting's.

## Waits that were not worth taking out

A [trial build](trials/time-budget/switches.patch) changed its rules every two seconds, 13 times over, on those 24 machines. Each cell is the median of the ratios to the unchanged step of the same round, with its quartiles.
Unchanged, a second's median was 45 ms and its p99 90. Every answer and final balance was right.

| Rule | Median | p99 |
|---|---|---|
| A call goes to another gateway node if its own has a quarter more unanswered | 1.00 (0.97-1.06) | 1.00 (0.94-1.07) |
| The client's packets are half as far apart | 1.00 (0.93-1.08) | 1.08 (0.91-1.20) |
| A leader takes calls at once, and not every 4 ms | 0.93 (0.87-1.01) | 0.93 (0.88-1.22) |
| Those three together | 0.88 (0.83-0.99) | 0.90 (0.85-1.06) |
| A link sends as soon as it has been answered, in place of waiting in line | 1.01 (0.97-1.14) | 1.10 (0.97-1.17) |
| That, and a leader takes calls at once | 0.95 (0.94-1.02) | 0.99 (0.87-1.07) |
| That, but it takes them when it has answered the last | 0.96 (0.92-1.05) | 1.02 (0.90-1.12) |

No rule moved the p99, and the three together made the gateway nodes about four points busier, so none was kept. A leader that waited 3 ms after its answers, for all gateway nodes to come back, saved up to a quarter of the leaders' CPU in an earlier sitting, and no time.
That sitting had steps of five seconds and told little else. Its first generator lost half of its time to its host, which added about 60 ms to every call, and we took that for the cluster's until we compared the nodes' own times.

## What stands in the way of 50 ms

The machines are half to five sixths busy, and about half of that is the tunnels and the fsyncs. Each wait that we took out came back as more packets, and so as a wait for the core. With a p99 of twice the median, 50 ms needs a median of 25.
That takes fewer crossings, or cheaper packets. Tagged keys save two of a payment's five round trips, and [three machines of four cores](small-machines.md#results) had a p99 of 42.

Leadership also still moves too often there: about 17 times for each shard in six minutes, with the warm-up. The tunnel's share of the core counts as withheld from the leader, so an idle follower looks far better off until it leads.
