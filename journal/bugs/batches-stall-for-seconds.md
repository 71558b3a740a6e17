# Batches that were sent flat out stalled for seconds

**Found by** the developer who measured [batched payments](../../docs/operating/performance.md), a model: single batches waited up to 5.5 s. The fixer of hangs, a model, traced it.

**How it showed.** Three nodes of one core each took batches of 1,000 for two minutes, while each thread's CPU time and waits were sampled five times a second. During a stall the loop was nearly idle and the
background workers ran. A build that logged each wait for memory then showed 15 on one node, of up to 2.1 s. Each time that a batch waited over 1.2 s, such a wait had just ended.

**Cause.** Flushes ran at a low priority, which gets about a tenth of a core beside a busy loop. That is too little flat out, so 480 MB waited for them, and at its limit the replica applied nothing.
The next flush in line could be that of a million accounts, which frees little, and it shared the core with merges, the audit and the compiler.

**Fix.** Once a store holds two thirds of what it may, its flushes run at the loop's priority.

| Flushes are hurried | Waits for memory, and the longest | Longest wait of a batch | Payments a second |
|---|---|---|---|
| Never | 15, 2.1 s | 2.9 s | 121,000 |
| **From two thirds** | 1, 0.3 s | 1.3 s | 127,000 |
| From one third | None | 1.2 s | 128,000 |

Each row is one run with one shard, on a machine whose load was 35 to 80 on 32 cores. One third was not chosen, since an ordinary checkpoint can reach it, and would then compete with payments on a node that has time to spare.

**Test.** `NeverBlocksTest.flushesGetTheLoopsPriorityBeforeTheyStopTheWriterAndOnlyWhileTheyAreBehind`. A first test, in which a steady writer must never wait, was dropped: the simulated workers' rare long delays stopped it with the fix too.

**Cost.** None was seen. Below that limit nothing changes.

**Another cause is not the node's.** In two other stalls, one of them with waits of 6.6 s on 48 shards, the cores were idle and the threads that write the logs were in the kernel, waiting for a disk that other work shared. The machines of the first
report were not traced, so either cause may have been theirs. Full collections took 0.1 to 0.3 s, and explain none of the stalls.
