# Where the callers' side spends its time

## The problem

HTTP, JSON, signatures and the gateway cost 18 of the mix's 69 µs through the client, and 83 of 207 as single requests, where an estimate of the hardware's need is 3.4.
The goals were twice 0.7.0's rate through the client, 1.5 times as single requests, and twice from a pool of 256 connections.

## The profile

Three nodes of 0.7.0 shared four cores, and the generator had one of those and a fifth. The load was the mix flat out, for 50,000 customers, with every answer and balance checked. Each column is one run,
with 10 s of async-profiler after 30 s of warm-up, on a machine that others were loading. The limit is a prototype study's estimate from unit costs: 5.4 µs for a write and a read over loopback, and 0.22 for a cache miss.

| µs for a payment, which brings 2.8 requests | Through the client | Its limit | Single requests | Their limit |
|---|---|---|---|---|
| Callers' sockets, in the kernel | 1.1 | 0.2 | 34.6 | 15 |
| Polling, sleeping and waking, on all loops | 2.1 | 0 | 10.9 | 0 |
| HTTP, JSON and signatures | 11.5 | 2.5 | 22.1 | 2.5 |
| Gateway and routing | 4.1 | 0.7 | 6.3 | 0.7 |
| All the rest of the nodes | 54.5 | 7.6 | 69.5 | 7.6 |
| **The nodes** | **73.3** | **11** | **143.4** | **26** |
| The generator | 23.2 | | 53.8, two thirds in the kernel | |
| Payments a second | 42,400 | | 18,000 | |
| A payment's median and p99, ms | 41 and 136 | | 24 and 70 | |
| Cores busy, of the nodes and of the generator | 3.1 and 1.0 | | 2.6 and 1.0 | |

Through the client, these are the parts of the front, in µs. No method has more than 0.5 of its own.

| Cutting lines, scanning JSON and routing | Checking fields, hashing and encoding commands | Signatures | Reading replies, and finding their requests | Writing answers | Sockets and the rest |
|---|---|---|---|---|---|
| 3.8 | 4.3 | 1.0 | 2.4 | 2.8 | 2.7 |

The front makes 56% of what the nodes allocate. The largest parts are JSON's tokens (8%), its strings (7%) and the bytes that were read (5%).

## What was tried

- **[HTTP/2](http2.md) was kept.** Sockets are the only large item, and only fewer packets can shrink it.
- **Placing connections by how many are open was kept.** On 32 cores, two of the client's streams shared one loop of five, which was 73-80% busy while another was 4-7% busy. Loops had taken turns, and a stream that was
  quiet when the next one opened counted for nothing. It now counts as 16 connections. That was not timed by itself.
- **Seven small cuts showed no gain, and were dropped** ([the patch](trials/callers/small-cuts.patch)). They compare long names by words, start with fewer tokens, skip a hash in the router, check characters without branches,
  read ids without `HexFormat`, drop a stream pipeline, and touch a frame's receivers before their replies. By the profile they could save 1 µs. Two lone nodes side by side on a very busy machine took 84, 84 and 81 µs
  without them, and 74, 82 and 84 with them.

## Rests and hops

A [trial](trials/callers/rotate.py) changed [a switch](trials/callers/switches.patch) every two seconds under one load, on a 32-core machine with three nodes of `up` and 100,000 customers. It was one run, of 0.7.0's ledger and consensus,
and the cores waited for their host for 117 s in all. A call to another node passes one of that node's callers' loops both ways, which may be resting, so one switch sends it through the shard's own loop instead.

| | Unchanged | No rests | Through the shard's loop | Both |
|---|---|---|---|---|
| A pool of 256, thousands a second | 17, 17, 19 | 17, 18, 18 | 16, 15, 19 | 17, 17, 19 |
| Single requests flat out, thousands | 77, 65, 82 | 75, 92, 79 | 83, 76, 77 | 84, 78, 82 |
| Single requests at 25,000: median, ms | 8.1, 10.2, 8.1 | 9.7, 8.2, 8.8 | 8.2, 8.7, 11.0 | |
| The client at 220,000: median, ms | 33, 56, 42 | 93, 53, 40 | 64, 36, 40 | |
| Twelve one-core nodes, a pool of 256, thousands | 15, 12, 17 | 18, 13, 16 | | |

Every range covers no change, so neither was kept. We had expected rests to hold a pool back. But at 17,000 payments a second a request keeps its connection for 5.4 ms with or without them. We take most of that to be [commits](life-of-a-payment.md), but did not time its stages again.
So a pool of HTTP/1.1 probably needs quicker commits or [tagged keys](../docs/using/promises.md#tagged-keys), and **these changes do not double it.** In HTTP/2 a few connections carried 91,000 to 103,000.

## What stands in the way

Through the client the front is five times its limit, and flat. The highest points are the first touches of a request's objects when its reply comes, and those are about a tenth of it.
Getting near the limit needs a path that makes no object for a request, from the socket's bytes to the frame and back. That would be a second copy of every rule of a payment and a notification, and it could save about 12 µs of 73.
It would not raise the rate on 32 cores while a leader's loop is the limit.

## Past balances among large records

With 30 KB of metadata on each of 30,000 payments, listing 1,000 past balances takes 29 s on five shared cores, in 50 pages of about 0.6 s. **That is not fixed.** Each account walks back through 30 records, and each record costs
its whole page of 64, which is 1.9 MB to check and decompress. The whole journal has only 470 pages, so the limit is about 0.5 s. None of these was built:

| Option | What it needs |
|---|---|
| Smaller pages where records are large | A new format for sealed segments and the archive, whose names count pages of 64 |
| A mark after each large record | A new rule for replicas and the audit. Statements count on 32 entries between marks |
| Walking all of a page's accounts together | A query ends after 64 MB, which is one account here, and followers must be able to end it at the same place |
| Keeping the entries of large pages between queries | A cache that a restore, a forced quorum and a repair must each empty, or it gives a wrong balance |

The first removes the cause, for statements too.
