# Warming up

## Problem

On one core the optimizing compiler needs 13-20 s for one kind of load and over 30 s for all of them, and it needs that time
just when the code is slowest. A new cluster of three one-core nodes, offered the mix at 2,000 single requests a second, had
a p99 over 100 ms for seven seconds, with peaks of 1.5-2.1 s. At 96 nodes a cold cluster did not keep up with the peak at all.

Every figure here is from one shared 32-core machine with a load average of 25-50, on which other programs also used the nodes'
cores. Runs are single unless two values are given. They show large effects only.

## Options

| option | start, s | seconds with p99 over 100 ms | its cost |
|---|---|---|---|
| Nothing | 4.3, 4.7 | 7, 7 | |
| JDK 25's ahead-of-time cache, trained for 25 s on the same load | 2.5, 2.8 | 4, 2 | That training, up to 10 s to assemble it, and 62 MB |
| A rehearsal of 70 s | 76 | 1 | The wait |

The cache saved half of the quick compiler's time and none of the optimizing compiler's: 13.9 and 14.4 s with it, against 12.6
and 12.0 without.

**The cache is not used,** though [an archive of classes](#an-archive-of-classes) now is. It fits one JDK build and the jars' modification times, so one from the release would seldom be
accepted, and each machine would have to train its own. There is no good moment for that:

- Before the first start, it doubles that wait, and leaves the node with no cache after an upgrade.
- Later, it puts a second JVM beside a node whose memory has been sized to fill the machine.
- The node could record its own run, but JDK 25 writes the recording only at a clean exit.

It would help only where there is no rehearsal, which is after a power loss on all nodes, and there by a few seconds.

## Choice

A starting node opens its real replicas first, so that it votes and keeps up. Before it listens, it runs three more servers in
its own process, on loopback and at a low priority, and loads them with `bench` from a child process.

- **Real servers, not stubs.** Code that was compiled for a stand-in is thrown away when the real class appears. The rehearsal
  uses TLS if the node does, and small buffers, so that flushes and checkpoints happen.
- **Three, not one,** since following and the peers' sockets are much of a node's work.
- **The clients are another process,** or their use of Netty would shape the node's compiled code.
- **Only when clients gain.** A restarted node rehearses while most of its neighbours serve a real load, and stops when they do
  not. After a power loss on all, no neighbour serves, so none waits. `up` and the tests never rehearse.
- **The optimizing compiler has a niceness of 5,** which is a quarter of a core against a busy loop. That value is a judgement,
  and was not measured alone. The JVM's `CompilerThreadPriority` did nothing without `ThreadPriorityPolicy=1`, which also
  changes the other threads, so the node lowers the threads itself.

A node was killed under the mix at 2,500/s and started again. It rehearsed for the full 45 s. In the two seconds after its
health check passed, the cluster's p99 was 96 and 192 ms, and then 36-54, against a usual 25-55.

A new cluster was offered 2,000/s by a new generator as soon as it was healthy, and again by another when that had finished. The first
four seconds had a p99 of 522, 82, 56 and 59 ms the first time, and 399, 51, 44 and 38 the second, so the first second is mostly the
generator's own. An earlier run at 2,500/s, when the machine was busier, had 260-850 ms for four seconds.

## Compiling less

Batched payments flat out on three one-core nodes with no rehearsal, for 45 s, of which the last 20 were measured.

| inlining | optimizing compiler's CPU on one node, s | CPU a payment, µs | collections for a million payments |
|---|---|---|---|
| **`FreqInlineSize=120`, `InlineSmallCode=1000`** | 21.0, 16.8, 19.4 | 35.1, 26.5, 27.8 | 20, in the first run |
| 120 and 500 | 7.7, 11.3 | 18.7, 29.8 | 23, in the first run |
| 60 and 600 | 8.1 | 34.8 | 38 |
| The same, with no on-stack replacement | 7.1 | 29.2 | 37 |

Lower limits halve the compiler's work. But the machine was plainly faster during the run at 18.7, and the only run that lay between two
with the present limits cost a tenth more. A node warms up once and pays for its inlining for ever, so the limits stay until
quieter machines show otherwise.

## A second look, on separate machines

Three one-core virtual machines ran the mix through the client. They were slow that hour, and differed by twofold among themselves.

### An archive of classes

All three were killed together and started with an empty page cache, under 6,000 payments a second. Each row is one run but for the first two.

| | seconds until the three listened | until the first answers |
|---|---|---|
| Nothing | 10, 12, 20; 12, 13, 20 | 17; 23 |
| The ahead-of-time cache, trained for 50 s and assembled in 16-27 s | 5, 6, 12; 6, 6, 13 | 22; 21 |
| The same without its profiles | 7, 8, 14 | 13 |
| The same with only the quick compiler | 3, 5, 8 | 10 |

The cache halves a start, and most of that is classes, not profiles. It does not show in the time to the first answers. Those wait
for the log's replay, which took about 9 s in the run that we read, and is as long as the way back to the last checkpoint. **So the goal of 10 s is missed, and the lever is a
shorter replay.**

Classes need no training. The JVM can list those that a real run loads, and a second JVM archives them in a few seconds and under 200 MB, without
running any of them. The launcher does that in the background. With a long log to read as well, nodes then listened after 9-13 s against 15-19, and
in a second turn after 15-19 s against 20 on the one node that finished in time. Linking the classes ahead as well made commands no faster than with no archive.

**The first version stopped nodes for good.** The archive was made with default options, a node's own then gained `--finalization=disabled`, and the JVM
accepted the archive and failed in Netty's allocator. We had assumed that it checks whatever matters. The archive is now made with the node's own switches,
is named by them, and a test starts a node from one.

### The compiler's limits

Each node had other options, and they were rotated over three runs, so that machines and moments cancel out.

| | C2's seconds in 110 s of the mix | of those, in the last 20 s | the loop's seconds in the last 20 s | the loop's in 25 s of batches |
|---|---|---|---|---|
| **Inlining at 120 and 1000** | 19.7, 14.1, 18.8 | 3.1, 1.3, 2.9 | 6.6, 4.1, 5.8 | 7.6, 9.0, 8.0 |
| 80 and 500 | 14.3, 11.9, 13.1 | 0.4, 0.2, 0.3 | 5.8, 4.0, 5.0 | 8.4, 9.2, 9.4 |
| No uncommon traps | 15.2, 13.8, 17.7 | 2.7, 0.4, 2.9 | 7.0, 3.8, 6.6 | |

Lower limits end the compiler's work within a minute and a half, and cost the mix nothing. But batches may cost a tenth more, as they did before. Those three runs were
disturbed, since the generator began late, so this is weak evidence; the limits stay because the main job must not get slower.

### One node restarts

At 5,000 payments a second the p99 of each second was usually 50 to 150 ms. In the ten seconds after a restarted node was healthy, the worst was:

| | healthy after, s | worst p99, ms | seconds over 200 ms |
|---|---|---|---|
| With a rehearsal, and inlining at 80 and 500 | 50, 50 | 782, 393 | 8, 1 |
| With none | 21, 39, 32 | 411, 319, 299 | 4, 2, 1 |

The second row was an accident: in a later build the nodes decided against a rehearsal, probably because they asked their neighbours before the links were up. They were not healthy until they had caught up, and that warmed
them as well as a rehearsal did. Neither meets the goal of twice the usual p99. It suggests that a restart under load needs no rehearsal at all.

## Ten seconds

A one-core node took 49-52 s to become healthy, and the goal is 15. `tools/drills/hardship.sh start` ran three times with each build on the benchmark machine, at 5,000 payments a second.

| | New nodes healthy, s | A restarted one, s | Worst second's p99 under the first load, ms | After the restart, ms |
|---|---|---|---|---|
| 0.5.0, for 45 s | 52, 49, 49 | 51, 52, 52 | 182, 109, 183 | 49, 54, 25 |
| For 10 s, with less inlining | 15, 14, 14 | 22, 21, 21 | 399, 246, 173 | 311, 321, 116 |

The first pair ran on a disturbed host. Those loads ended two or three seconds after the restarted node was healthy, so the last column may miss a later peak. A restarted node spent ten seconds on catching up, and
so the limit now counts from the start, and no rehearsal begins with under half of it left. The node is then healthy but not fully compiled: one core cannot do that in 15 s.
With that rule and the usual inlining, one run on a busy machine had new nodes healthy after 13.0 s and a restarted one after 8.5. The worst second had a p99 of 589 ms under the first load, and 83 after the restart.

"Could not warm up" was not seen in those runs. Its likely cause is that a rehearsal chose six free ports and listened seconds later, while others on the machine did the same. A test shows that failure,
and the rehearsal now starts again on other ports.

## Idling

An idle node had 25-26 threads, and its loop woke 152 times a second, for 2.6% of a core. Chores now fall on shared moments, rare work no
longer starts the virtual threads' carriers, and workers end after 3 s. That left 21 threads, and a loop that woke 119 times for 1.5%.
The other threads took 0.5%, apart from the optimizing compiler, which was still at 2.5% half a minute after the load. The goals of 20 threads
and 1% were missed. Thirteen threads are the JVM's. Heartbeats every 50 ms, which a quick failover needs, are probably most of the wake-ups. Putting the links'
own ticks on the shared moments made one simulated failover take 196 ms where 150 are allowed, so they were left alone.

## What is left

- On a core that it shares, a rehearsal runs into its limit of 45 s with compiling still to do.
- A rehearsing node may be handed its shards, since its compilers can look calm. The p99 was about twice the usual for some
  seconds of such a rehearsal.
- Three nodes never forward through a neighbour, so that code stays cold.

## Wrong guesses

- I stopped the first rehearsals when the compilers had rested for 1.5 s. They stopped after 9-24 s with most of the work undone:
  the JVM counts a compilation only when it ends, and a starved load gives the compiler nothing to do. A rehearsal now also
  needs 5,000 log entries.
- I expected 25 s to be enough. The first ten go on loading classes and on the quick compiler.
- I took the compiler for the reason that a start took 13 s. Up to ten of those were `AlwaysPreTouch`: see
  [the collector](collector.md#touching-the-heap-in-the-background).
