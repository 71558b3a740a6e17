# Moving leadership off a slow machine

**Problem.** From 24 one-core machines up, a few leaders were always full and set the tail. We put that down to slower cores.

## What differs between the machines

24 one-core machines and 8 shards took the mix at 12,000 payments a second through the client. Beside the load, each timed some fixed
pieces of work, and we read its share of stolen time.

| Signal | Range over the 24 | Follows the node's role? |
|---|---|---|
| 20,000 rounds of arithmetic | 25-32 µs | No |
| 200 dependent reads in 64 MB | 95-138 µs | A little |
| Waking from a sleep, median | 146-347 µs late | Yes |
| Stolen time | 0-19% | Yes. With an idle-priority spinner on every machine, **all** showed 10-20% |
| Time in stalls of over 5 ms | 0-15% | Yes |

**So the guess was wrong for this set.** Its cores were within 28% of each other. The host takes time from whichever machine is nearly full,
and the full ones were mostly the leaders that got most packets: 2,500-3,000 a second, against 1,500-2,000 for the others.

## Options

| Option | Outcome |
|---|---|
| Leave a leader whose loop is late, or whose time is stolen | Not built. Both follow the role, so leadership would circle a busy cell, and each heir would compile a leader's code under load |
| Compare how long replicas take to apply the same entries | Not built. A spare follower applies them in larger batches, and a leader also answers |
| **Time fixed work, and weigh it by the shards that a node leads** | Chosen |

A leader moves the goal to another replica if that lowers the heavier burden by a fifth. The figure is a median over 15 s, and does not
depend on the role, so a move cannot cause the next. The choice is kept in the map, where every node's first guess of a leader comes from.

It moves leadership off hardware that is slower. **It does nothing for a machine that is only busy**, and little for the set above. On 96 such machines,
4 of 32 leaders asked to move in one run. What that gained was not measured.

## A machine that keeps stopping

A leader that ran a tenth of the time gave a p99 of 4.6 s. It was never silent for long enough to be deposed, and the median of the fixed work leaves out
exactly the times when that was interrupted.

| Signal | Outcome |
|---|---|
| How late the loop's timers are | Not built. A busy leader is late too, so leadership would circle, as above |
| The same, less the process's CPU time | Not built. A quota that lets eight cores run for a tenth of each period would hide it |
| A timer of 100 ms | Not built. It falls into step with a throttle of that period, and is then never late |
| **A random timer's lateness, less the loop's own CPU time** | Chosen, with the quickest fsync of each second for the disk |

The stalls must show in three of four half-seconds, so one long pause is not held against a node. A node is named, and hands over, only if a neighbour is four times better.
Otherwise a cluster on slow disks, or on a few shared cores, would name them all. It is listed among the things to do, and not the problems, which rolling restarts wait for.

Our first version also refused a slow heir when the leader had to give up its replica, so a growth onto slower disks never ended.

At 1,500 payments a second on four busy cores, with callers on the other two nodes, the longest wait was 294 ms in the first two seconds and 51 ms from the fifth.
At 5,000 a second with a third of the callers on the slow node itself, it was 3.4 s and then 0.9-1.5 s, since that node still passed its health check. `tools/drills/hardship.sh slow-leader` repeats the fault.

### Its own callers

| Option | Outcome |
|---|---|
| Clients compare the nodes' latencies | Not built. Three clients would each need the rule, a far node would look slow, and a load balancer would learn nothing |
| The node refuses calls | Not built. A caller with no other node would get nothing, where it now gets slow answers |
| **The node says so, in `/health` and `/v1/routes`, and ends its connections once** | Chosen. Each client already had a way to pass over a silent node |

Only stalls count, since a slow disk holds up no caller of a follower. The node must be far worse than most of its neighbours, so two of three never send everyone to the third.
[Hardships](hardships.md) has the figures.

The first version failed a cold node's health check for 10 s, since its own compilers and its start made its loop late. One core's share of the other threads' CPU time is now taken off too, and a node
is judged only after 30 s of work.

## Even placement

The default was at least three shards, so six to eight nodes, which make two cells, gave one cell twice the other's load. It is now one shard for
each cell from six nodes up. `PlannerTest` checks every size from 3 to 30. Up to two nodes then hold no replica, which is better than
a second replica on some: the busiest node sets the tail.

## The rules in 0.6.0

Leadership goes to a new or restarted node once its JVM has compiled its code, which takes up to 30 s, and it has then kept within about 0.3 s of the leader for 1.5 s. One that is always further behind gets it after 30 s more.
A leader that is stopping or being drained does not wait for that.

Leadership also leaves a slow machine. Each node times a little fixed work, and its *burden* is the median of 15 s times the
number of shards that it leads. A leader gives way to another replica whose burden, with that shard, would be a fifth lower than its own.
