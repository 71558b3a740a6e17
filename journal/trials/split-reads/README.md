# Two other ways to read a split account

`RivalReads` sends the messages of a quorum sweep, and those of totals kept on three nodes. It bounds what each can gain and what
it must cost. **Its answers are wrong**: no replica waits for an entry, and no node keeps any totals. The results are in
[wide-reads](../../wide-reads.md#sweeping-in-turns).

To run it, put it in the server's `routing` package, add `Service.TRIAL`, and call `serve` where `Routing` is made. Then:

- **Quorum sweep.** In `LoopPort.send`, give the frames of a shared sweep (`isSweep`) to `askReplicas`.
- **Totals on three nodes.** Call `askWitnesses` before `KeyedRequests` acknowledges a payment, and in place of a merchant's read.
  The three nodes led no shard, and were spread evenly over the cluster.

`bench` must be made to go on after a mismatch.
