# Leaving a processor that has become slow

**Problem.** A leader whose processor slowed, though nothing [withheld its time](withheld-time.md), stayed for about 20 s. The only rule for it takes [a median of 15 s](slow-leaders.md), and then changes the map.

| Option | Outcome |
|---|---|
| A shorter median for that rule | Not built. It acts on a difference of a quarter, which a busy sibling thread can make, so leadership would circle |
| The leader's backlog | Not built. Every leader has one under overload |
| **A second, coarse rule on the same samples, which hands over as a stall does** | Chosen |

A node is slow if even the quickest of 12 samples in a row, which take 1.2 s, took 2.5 times as long as a neighbour's. Sharing a core should account for two times at most. The neighbour is judged by only 3 samples, and remembers them
for longer, so machines that slow and recover together never look apart. A node stays slow for 10 s, and does not hand over to one that stalls or has a slow disk, since that one would hand back.
A smaller difference is still left to the median, and a cluster in regions keeps their order.

We cannot slow a real processor, so `tools/drills/hardship.sh slow-processor` has the leader's JVM go back to interpreting.

At 10,000 payments a second on three one-core nodes, 0.7.0 then led for 23.6 s more, and the new rule for 1.3 s. The p99 was over 100 ms in 18 seconds, and now in 3. Each is one run on a crowded machine, with every answer and balance right.
