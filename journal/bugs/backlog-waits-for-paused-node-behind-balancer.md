# Behind a balancer, a busy client waited out its attempts at a paused node

**Found by** an independent tester, a model. It is what [an earlier fix](clients-wait-for-paused-node-behind-balancer.md) left open.

**How it showed.** With over 64 KiB of calls at a paused node, the TypeScript and Python clients copied none of them. The Java client copied none if all its streams led there.
Its retries of a list took the JDK's other kept connections to that node, for 4, 8 and 16 s.

**Cause.** A paused node and a slow line are both silent, and copying the backlog had twice filled a slow line.

**Fix.** The client copies only the oldest call to a new connection. That call is at the head of its stream, so on a slow line its copy cannot overtake it. If the copy is
settled, and the stream stays silent for another 250 ms, the stream is given up and its calls are retried. After a timeout, Java's plain requests take new connections.

An empty new stream was the first idea for a probe, and was not built. It would also be answered at once by a node whose shard is electing, so each election would resend every backlog.

**Wrong guess.** Closing the streams seemed enough. But the Java client then tried a few calls without a stream, on kept connections to the same paused node. It now avoids those too.

**Tests.** In `NetworkScenariosTest`: `aLargeBurstIsCopiedPastASilentNodeToo` for all three clients, `theJavaClientCopiesACallThoughAllItsStreamsAreSilent` and
`theJavaClientRetriesAListOnANewConnection`, which all failed before. `aLargeBurstIsNotCopiedWhileNewConnectionsAreSilentToo` guards the other side.

**Cost.** None was seen on a slow line. A proxy let connections take turns on one line, and counted the calls that were sent, before and after. Every call was applied. Each figure is one run.

| Line and burst | Java | TypeScript | Python |
|---|---|---|---|
| 100 KB a second in pieces of 32 KB, 1,500 calls | 1,711 and 1,797 | 1,500 and 1,501 | 1,697 and 1,502 |
| 20 KB a second in pieces of 4 KB, 600 calls | 655 and 633 | 600 and 600 | 600 and 600 |

**What is left.** A proxy that buffers keeps a packet's first call until its last has come, so there a copy proves nothing, and none is made. Nor is a call of over 2 KiB used as the probe.
A Java list still waits for one attempt, since a slow query looks the same, and copies would multiply it.
