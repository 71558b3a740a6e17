# The baseline

The tag `baseline` (1a9da13) is the first version that ran the standard mix end to end. It stored shards in RocksDB,
collected garbage with G1, sent every frame and entry at once, and had no audit.

## Figures

Three nodes and six shards on a 32-core machine that ran nothing else, by the method in
[the figures of 0.3.0](figures-of-0.3.0.md#method). Every answer and final balance matched in every run.

| run | result |
|---|---|
| Standard mix, 10,000/s for 60 s (one run) | p50 5.7 ms, p99 15.5 ms |
| The same with a node killed midway (one run) | p99 21.6 ms, longest wait 488 ms |
| Standard mix at 30,000/s (three runs of 6 s) | p99 33-46 ms |
| Standard mix at 40,000/s (three runs of 5 s) | falls behind: 32,000-36,000/s, p99 631-1,457 ms |
| Payments alone, batched, flat out (three runs of 10 s) | 111,500-113,300/s at 181-184 µs of server CPU each |

So it holds p99 within 50 ms at 30,000 payments/s.

## What the first runs found

- The shards' threads took 66% of the server's CPU on batched payments, and RocksDB's gets and puts 80% of that. See
  [the storage engine](storage-engine.md).
- A request sent once could be answered as a replay, when its frame was resent to a new leader. I first took that for
  unavoidable and relaxed the generator's check. It was avoidable: shards now remember which calls of recent frames came
  first, and the check is strict again.
- The generator closed connections whose request had waited long in its own queue, which turned a backlog into a storm
  of retries.
- Later, against 12 nodes, it ran out of open files. Netty reports that on another thread, which corrupted the client's
  queues and ended the run.
