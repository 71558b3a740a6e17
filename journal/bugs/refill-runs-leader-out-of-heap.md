# Refilling a node ran its healthy leader out of heap

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** Three nodes had 24 shards and 128 MB of heap. One returned with an empty disk over a link of 400 Mbit/s, and the
  leader exited with `OutOfMemoryError`.
- **Cause.** Each copy could ask for 4 MiB, and all shards copied at once. The answers waited in the leader's heap, where a loop could queue
  128 MB for its peers, whatever the heap's size.
- **Fix.** All of a node's copies share one window, in `CopyBudget`. Each source may always be asked for one chunk, so that a slow one
  holds up no other. A node's loops together queue about a quarter of the heap, which also bounds followers that catch up from the log.
- **Tests.** `CopyBudgetTest`. The simulation of replicas has one group, so the crash itself was repeated only on real nodes.
- **Cost.** A node with many replicas has at most 32 MiB in flight over all of them, which is 320 MB a second at a round trip of 100 ms.
- **A bug of the fix.** A second tester, a model, put one follower behind a slow link. Its links then took all of the smaller budget, and payments got 429 for the
  healthy follower's sake. Half of a loop's `SendBudget` is now kept for links that hold little (`SendBudgetTest`).
