# Bounding the Java client

## The problem

On a noisy 32-core host, `payledger bench --client --rate 50000,100000,150000 --warm-up 5 --seconds 20 --customers 200000 --merchants 5000` fell to 76,000-85,000 payments a second with 0.5.0, in both of two runs.
In one, a payment waited 288 s while thousands of threads ran.

Past its peak the client fed itself in three ways. An attempt timed out while it only stood in a socket. Each silence of a node copied that node's whole backlog to another. And every retry and deadline
was a task for a pool of threads with no limit.

## The choice

| Option | Verdict |
|---|---|
| Only limit the pool | Not built. Callbacks that wait for later calls would fill it, and those calls could then never end. It also leaves the copies |
| **Fix an outcome apart from running its callbacks, and limit only their threads** | Chosen. Deadlines and `join` then need no thread that may block |
| **Start an attempt's time when its node reaches it** | Chosen |
| **A budget for resends, which settled calls earn** | Chosen. A cluster that falls behind gets no more copies than it answers |

[The last section](#the-bounds) has the bounds, and `BoundsTest` holds the client to them.

## What we could measure

We did not get the collapse on a quiet machine. The old client took that command's whole load on 32 quiet cores, and kept under 100 threads past its peak on twelve cores or on three. [The costs](cost-of-0.6.0.md) have the first two.
So we ran the command with 64 busy loops beside it from its second step on, so that it offered four to six times what the machine could take. The versions took turns, three times each.

| Version | Resends in the two overloaded steps | Taken of 150,000 a second | Longest wait, s | Most threads |
|---|---|---|---|---|
| 0.5.0 (799eb6ad) | 950,000, 0, 413,000 | 23,200, 25,800, 27,500 | 26, 24, 24 | 109, 114, 113 |
| Bounded (bd61184a) | 26,000, 22,000, 10,000 | 23,400, 26,400, 28,900 | 27, 24, 23 | 109, 123, 122 |

The old client had storms of resends in two runs of three, and the new one had none. The rates and the waits show no gain. While the change was being written, single runs on three cores of a shared machine
had about 1,200 threads and 1.8 million resends before it, and 35 threads and 0.16 million after.

## The bounds

| What | Bound | At the bound |
|---|---|---|
| Pending calls, which are all that any queue holds | `maxPending` of each kind. While calls keep coming beyond that, as many as end in a second, or 5,000 | The call is not sent. A write is `Unknown` at once, and a look-up fails as retryable. |
| Unanswered calls on a stream | 512, and what its node has served in the last half second | The rest wait in the client, [oldest first](recovering-in-order.md). |
| Calls on a stream that its node has yet to reach | 1 MB | The rest wait in the client. |
| Resends | One for each call that the ledger settles, and 1,000 a second. Up to 10,000 are saved up. | A retry waits its turn, until its deadline. A silent node's calls are not copied. |
| Threads that run callbacks | One for each core, up to 16. While slow callbacks keep others waiting, up to 256. | Callbacks wait their turn. Each second in which none begins adds a thread, since those that run may be waiting for those that cannot. |
| Other threads | Two for each stream, one for each list that is being read, one for each request to a name's further address, and 12 more | Their work waits. |
