# One loop for each core

## Problem

No thread owned a shard in 0.3.0. A one-core node had 75 threads, one step of a payment changed thread about eight times, and
wake-ups, peers' sockets, the log and the consensus library were 41% of the mix. Eight heuristics made batches, and each added
latency that the others then measured. Everything but the ledger's rules was outside the simulation, because it read clocks,
started threads and opened sockets by itself.

## Options

| Question | Option | Outcome |
|---|---|---|
| Whose loop | Netty's own event loops, with work added as tasks | A task cannot say "after everything else in this turn", so batches would again come from timers. Reasoned |
| | Our own selector | We would have rewritten TLS, buffers and HTTP's plumbing. Reasoned |
| | **Netty's `ManualIoEventLoop` on our thread** | Chosen. We call poll and tasks, and then our stages |
| Files | An interface of our own | Every line of the log and the store would have changed |
| | **`java.nio.file.Path`, with a simulated provider** | Chosen. The production code did not change for it. It costs 700 lines in the simulator, and rules out mapped files |
| Sockets in the simulation | Replace the whole network | Routing, silence and reconnection would have stayed untested |
| | **Replace only `Sockets` and `Connection`** | Chosen. The first run of the real mesh in the simulator failed three of twelve tests, all rightly |
| Batching | A fixed turn, as in our prototype | An idle node would wait for nothing |
| | **A budget of packets** | Chosen. Each write takes a fixed time from the loop's future, and a loop in debt rests |

A turn ends in four stages: apply, dispatch, replicate and send. The order lets one turn take a committed claim to the proposal
of its payment, when both shards are on the loop.

## What it gave by itself

This is the loop, the new transport and [our own consensus](own-consensus.md), before any change to the data path. Three separate
one-core machines, batches of 1,000 flat out, 200,000 customers, one run of 15 s each in one sitting:

| | payments a second |
|---|---|
| 0.3.0 | 25,200 |
| On the loop, three shards | 30,800 |
| On the loop, one shard | 35,300 |
| TigerBeetle, time-ordered ids | 52,900 |
| Our bare prototype, with no store or recovery | 165,900 |

The cores were 7-55% idle in the new runs, because the admission rule of that hour refused 1.5 million payments
([admission](admission.md) has the cure), so this understates the gain. We did not measure the mix's CPU for this change alone.

After the first [flat shard](flat-shard.md) and [flat gateway](front-half.md), one shard took 56,200 against TigerBeetle's 49,600.
That profile was led by cache misses: finding and storing account rows in the memtable was a fifth of all CPU. On those virtual
machines a miss seems to cost several times what it does on the large one where we tuned.

## What failed

- **A resting loop starved HTTP.** Requests are parsed in slices, one a turn, so a rest after each turn capped the input. The loop
  now goes on with tasks that it already has, and only stops looking at its sockets.
- **Moving an accepted socket to its loop broke TLS.** The first bytes were handed to the new pipeline without the event that ends a
  read, and Netty's TLS handler flushes its reply on that event.
- **Letting a shard have three entries in flight, not one,** should have saved a wait at each step. On 24 machines the median went
  from 111 to 95 ms, from 84 to 82 and from 102-108 to 89 in three pairs, while one setting ranged from 110 to 132 by itself. That is
  no proven gain, so the simpler rule stayed.

## Wrong guesses

- I expected one log for all of a loop's shards to be needed. Flat out, the threads that write and sync took 1-10% of a core, and a
  large cluster has one replica on a node anyway.
- I expected a node's own Java to decide its latency at 24 and 96 machines. The loop used 10-25% of a core there. The machines that
  set the tail were those whose host took 25-39% of their time, and a leader on such a machine is not yet moved off it.

## What only 60 million accounts showed

Every test and benchmark of the rebuild had its accounts in memory. The first run with 60 million on twelve one-core machines found
two faults within minutes.

- **Reads stopped for good at 10,000 payments a second.** Nearly every read was cold. A leader fetched rows for four frames at a time,
  and each fetch took two turns of a paced loop. Its queue kept frames for 5 s while their gateways waited 3 s, so it then served only
  frames that nobody wanted. One fetch now takes 64 frames, a read is dropped after 1.5 s, and reads get 3 ms of a turn, not 1. The
  three changes were not measured apart. Afterwards the cluster served 25,000 a second.
- **A node ran out of heap while the accounts were opened.** On three nodes, live data reached 1,470 MB against a store budget of about
  650, and 820 MB against a budget of 330. We believe that the audit's views keep old memtables alive, the longer since it runs at a
  low priority, but took no heap dump. The default budget fell from a third of the heap to a fifth. That is a margin, not a bound.
  Memtables outside the heap, counted until their last reader lets go, would be the cure.

## What one large machine showed

We tuned on one-core machines, and timed the finished node against 0.3.0 on a 32-core machine only at the end. It was slower there:
the mix as single requests cost 355 µs of CPU against 244, and peaked at 74,000 payments a second against 109,000. Batches cost less
CPU but peaked lower. [Another entry](figures-of-0.4.0.md#on-one-machine) has the table. I had assumed that what is cheaper on one
core is cheaper on many.

A first trial of nine settings proved nothing, because 8 s of warm-up left every variant cold and the machine was busy.
[A node with many cores](many-cores.md) has the profile, and the cure.
