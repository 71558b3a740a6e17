# The garbage collector

## Problem

A node must hold p99 within 50 ms on one core as well as on many, and a pause of 200 ms looks like a dead leader. I began
with G1 and expected ZGC to win on many cores.

## Options

Commit ae04c08, whose store was still RocksDB, on a quiet 32-core machine: three nodes, the standard mix in batches of 200,
200,000 customers, three runs each. Each cell is the range of the runs, in ms. Both rates were near that commit's limit.

| collector | 8 cores a node, 50,000/s: p50 | p99 | 1 core a node, 4,000/s: p50 | p99 | resident MB there |
|---|---|---|---|---|---|
| G1, 15 ms goal | 109-7,041 | 627-9,699 | 65-71 | 153-181 | 523-719 |
| ZGC | 188-6,275 | 915-8,610 | 66-87 | 182-211 | 2,192-2,264 |
| Parallel, with a fixed 200 MB young generation | 45-151 | 329-570 | 56-68 | 110-140 | 593-597 |

G1 and ZGC each fell behind in their first run at 50,000/s.

On the purpose-built store, with 11 cores a node and batched payments flat out, one run of each gave:

| collector | payments/s | server CPU a payment |
|---|---|---|
| G1 | 418,000 | 47 µs |
| ZGC | 351,000 | 64 µs |
| Parallel, with a 1 GB young generation | 504,000 | 42 µs |

ZGC had the best tail on the standard mix at 25,000/s (p99 18 ms against G1's 62, one run each, on a noisy host).

## Choice

Parallel. Nearly everything dies within a request, so its pauses are short (a median of 4 ms on 8 cores, 9-15 ms on one),
and it has no concurrent threads to compete with a busy node. These runs were too short to reach a full collection, which is
its risk.
