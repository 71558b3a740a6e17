# A client that does the batching

## The problem

The client of 0.3.0 batched writes, but a batch is answered as a whole, so a stalled shard held up everything beside it.
Notifications had batches of their own, and each read took a request and a connection. In the standard mix a payment
brings 1.8 other calls, so most packets were not shared at all.

All figures here are from three nodes pinned to one core each, on a 32-core machine with a load average of 25 to 50 from
other work. Compare only those in one table. None is from separate machines.

## HTTP/2 or a stream of lines

We built only the floor of HTTP/2, in [`trials/http2`](trials/http2/Floor.java): one Netty thread that answers a
payment-sized request and parses no JSON, with 100 to 200 calls in flight. It uses the frame listener, which is Netty's cheapest
way. Three alternating runs after one to warm up:

| | server CPU for a call | allocated |
|---|---|---|
| HTTP/2 | 3.6, 4.5, 4.5 µs | 2,909 B |
| A line of a stream | 0.66, 0.68, 0.64 µs | 20 B |

The whole budget for a payment is 12 µs and 1 KB, so the stream won. The comparison flatters it a little: a line's id,
path and key are still to be parsed, and HTTP/2 has decoded its headers. What we gave up is that a stock proxy speaks
HTTP/2 with one word of configuration, and needs a script for our stream.

## The connection

| Option | Why not, or why |
|---|---|
| The JDK's `HttpClient` | Over HTTP/1.1 it gives no answer until the request has ended |
| A short request for each packet, answered line by line | Its connection is busy until the slowest line, so a stalled shard soon holds them all |
| Netty | Programs that follow the manual have only Jackson's jars |
| **A socket, with our own chunks** | Chosen: `Duplex` |

Batches stayed, although a faster path should replace the slower one. The manual allows a gateway in front of the nodes,
and one that buffers never answers an endless request. So a stream takes calls only once a first line has come back, and
until then calls travel as they did. `Call` alone decides what an answer means, on either way.

That hid our worst bug. The node pads a chunk's size to eight digits, our pattern took seven, and the client opened no stream and
quietly sent batches. Every test passed, and we first read 600 µs of the generator's CPU for a payment as a cold JVM. A profile
showed it. `ClientStreamsTest` now asks a real node whether batches still arrive.

Trying odd text found another. Half an emoji in metadata made a line unreadable, its answer had no id, and the client
dropped the stream with all its calls. The node now takes the id from the start of such a line.

## Packets and leaders

These rules were chosen by reasoning, and their constants were not swept.

- A fixed linger is too long for a fast cluster and too short for a slow one. Packets keep a fifth of the latency apart,
  which adds about a tenth to it, and a node that slows down gets fewer.
- One more node gets a stream for every 2,000 calls a second, which is eight calls in a packet at the longest gap.
- Each stream asks its own node which slots it leads. A map of leaders by URL would not work through a load balancer, or
  under other names.
- Calls go to leaders only if three quarters of the streams lead something. With one shard, its leader is the busiest node
  already, and the followers should read the JSON.
- A 503 does not count as a sign of life, since a node that is cut off from its peers goes on saying it.

At a low rate nothing is gained, as the nodes spend their spare time on smaller rounds. The mix at 6,000 a second, three
alternating runs of 5 s after 7 s of warm-up:

| | nodes' CPU for a payment | p50 | p99 |
|---|---|---|---|
| Single requests | 366, 359, 382 µs | 8.4, 10.5, 6.5 ms | 22, 43, 21 ms |
| `--batch 1000` | 294, 315, 347 µs | 13.7, 9.7, 9.4 ms | 30, 26, 28 ms |
| The client | 318, 330, 352 µs | 10.9, 5.4, 7.6 ms | 217, 16, 35 ms |

We did not find the cause of the 217 ms. Flat out, the client got 30,300, 30,300 and 31,500 payments of the mix a second, at 80-91 µs.

## Failover

A silent stream's calls are sent again elsewhere, but stay on it, and a verdict from there still counts. Moving them
instead would pass a call back and forth for ever in a cluster that needs more than 250 ms for it.

In one run of the mix at 2,000 a second, two nodes in turn were stopped with SIGSTOP, and then the third was killed. The longest
waits were 285, 272 and 181 ms, and every balance was right.

On 24 cold one-core machines, a generator ran at 5,000 of its 12,500 a second for the first 20 s, with waits of up to 36 s. Reading
the code found two ways in which the client could add to that. A stream that took a second to open was taken for a
gateway's, and tried ever less often. And nodes that fell silent in turn got copies of copies without end. Now the first holds only
until some stream has opened, and an attempt has at most two copies. Whether these were the cause was not measured.

## The client's own cost

A timer for each call's deadline became one for the earliest. Binding a yes straight from its bytes, and writing the lines
of reads and notifications by hand, took the generator with its client from 77, 65 and 60 µs for a payment of the mix to 52 in each of
three alternating runs. That is still 19 µs for a call. What is left is spread thin: Jackson, the set of deadlines, the
collector, and the generator's own checks.

## Node and HAProxy

One Node process, flat out, three alternating runs. Single requests used keep-alive and minimal answers, 600 at a time, and streams 4,000.

| | payments a second | nodes' CPU for each |
|---|---|---|
| Single requests | 9,500, 9,200, 9,700 | 208, 218, 203 µs |
| `examples/stream.mjs` | 84,000, 83,000, 88,000 | 26, 24, 24 µs |

HAProxy 2.6 on one core, with one signed notification sent again and again. Idle, the nodes used what would count as 24 µs at
5,000 a second.

| | nodes' CPU for each | the proxy's | mean latency |
|---|---|---|---|
| 5,000 a second, passed on singly | 209 (cold), 98, 98 µs | 52, 54, 51 µs | 13, 9, 9 ms |
| The same through the script | 51, 53, 51 µs | 82, 96, 92 µs | 25, 22, 22 ms |
| Flat out, singly: 17,200-18,900 a second | 112, 101, 89 µs | 54, 51, 50 µs | 31-33 ms |
| Flat out through the script: 8,200-8,600 a second | 79, 78, 82 µs | 120, 113, 113 µs | 68-71 ms |

**This is much less than we wanted.** The nodes do a fifth to a half less, but with the proxy counted nothing is saved, and
a core of the proxy carries half as much. We guessed that the script's polling for its answer was the cost. Sleeping for the last latency
first, with 5 ms between packets, changed nothing (98-103 µs, against 103 in the same sitting), and was dropped. Plain HAProxy
in front of an HTTP/2 port seemed the thing to try next.

A second attempt began by asking what any proxy must cost. HAProxy answering by itself, with no backend, is that floor. These
runs sent 10,000 different notifications a second to three nodes, on the shared machine at a load of about 10, in turn.

| | nodes' CPU for each, µs | the proxy's | p50, ms |
|---|---|---|---|
| No proxy | 201, 192, 158 | | 2.6, 2.5, 2.4 |
| HAProxy answers by itself | | 15, 15, 15 | 0.6 |
| Passed on singly | 202, 174, 183 | 39, 40, 41 | 2.7, 2.5, 2.7 |
| The first script | 165, 155, 172 | 66, 71, 78 | 4.9, 5.2, 5.6 |
| **HAProxy writes the line, and the script only waits** | 125, 121, 129 | 56, 57, 55 | 6.5, 6.5, 6.4 |

The new script is an action and not a service, gets its line from HAProxy's own converters, sleeps once for the usual wait,
and sends a packet every 4 ms in place of 2. We did not measure those apart; the longer gap is probably most of the nodes' gain.
Against a plain proxy the nodes save 61 µs and the proxy spends 16 more, so three quarters of the gain is kept.

Against no proxy the sum is level, and no stock proxy can do much better. What a stream saves a node is the reading and
writing of a socket for each request, and whoever faces the sender must still do that. Even a backend that cost nothing would
leave 15 of the 59 µs, and the 4 ms wait that makes a batch is something that HAProxy can do only in a script. That is why
HTTP/2 was not built: HAProxy writes each request as it comes, so at these rates a packet would still hold about one.

The Node example used to close a stream after 4 s of silence. It now copies the calls after 250 ms, as the Java client does.
With one of three nodes stopped under load, its longest wait fell from 4,094 to 387 ms, in one run of each.

## The benchmark

Generators on separate machines each had their own merchants, so none was busy. To share them and still check every
balance, their tallies must meet. Files would need a second command and a way to carry them. Paying each merchant back to
zero would be 40,000 more writes for each generator, and would carry no histogram. So they leave notes in the ledger, as the
metadata of payments without a fee, and start by the same means.

A batched payment cost the generator 8.2 µs. With cached ids and an indexed draw of the merchant it was 7.7, which is within the noise, and
with minimal answers 5.4, 4.7 and 3.7. The aim was 3. The largest items left are the collector and cache misses in the books.

Opening a million accounts filled all three nodes' cores in every form: 141,000 a second in batches, 108,000 through the
client, and 110,000 by `account import`. Asking for minimal answers in the import, and making its calls on several threads, gave
102,000, so it shows no gain here. It is meant for clusters that outrun one thread, and was not measured on one.
