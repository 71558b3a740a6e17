# HTTP/2 for plain callers

## The problem

In HTTP/1.1 each request has a read and a write of its own, which with polling are [a third of the nodes' CPU](where-callers-time-goes.md) and two thirds of the generator's. A pool also caps the rate at its size over the latency.
[An earlier trial](sharing-packets.md#http2-or-a-stream-of-lines) turned HTTP/2 down for our own clients, since a line of a stream is six times cheaper. But most callers use a stock client, which has HTTP/2 and no stream.

## Options

Only the last was built.

| Design | Why not, or why |
|---|---|
| Netty's channel for each stream, with its conversion to HTTP/1.1 objects | It brings back the pipelines that [cost a cache miss each](requests-in-place.md), and needs a second set of limits |
| Requests as a third kind of call, beside heads and lines | Over TLS, clients change protocol by themselves. So `/v1/stream`, answers in parts and uploads must all work, and each would be written twice |
| Our own states and windows over Netty's frames | It might save half of the codec's cost. Resets, floods and windows are where HTTP/2 servers have had their worst bugs |
| **Netty's whole codec, and a `Connection` for each request** | Its head is turned into the text of HTTP/1.1, so one parser, one admission and one set of timeouts serve both. Turning it costs under 1% of a node |

The codec runs in an embedded channel over our own socket, and all the frames of a turn go in one write. A socket is known by its preface, in plain text and through TLS alike, so ALPN only has to offer `h2`.
`Upgrade: h2c` is not taken. RFC 9113 has dropped it, and the JDK's client sends it unasked, so every such program would have changed its protocol.

Three of Netty's defaults were changed. It ends a connection after 200 resets in 30 s, which a caller that times out would reach at once. The window that streams share is as good as unbounded, so that one unread answer
stops no other, and a loop's own count of memory is the bound. Priorities are ignored.

## Results

These are from one run on a 32-core machine, [whose method is here](where-callers-time-goes.md#rests-and-hops), with every answer and balance checked. The figures are three windows of one load. **The protocols did not take turns:**
HTTP/2 came later, on warmer nodes.

| Three nodes, the mix flat out, 2,000 payments in flight | Thousands a second | Median, ms | p99 | The nodes' CPU for a payment, µs |
|---|---|---|---|---|
| HTTP/1.1 | 77, 65, 82 | 26, 29, 24 | 58, 75, 58 | 181, 223, 180 |
| HTTP/2 | 91, 103, 102 | 22, 20, 20 | 40, 37, 37 | 171, 148, 151 |

That is about 1.3 times, against a goal of 1.5.

| Twelve one-core nodes, offered 25,000 a second, no flash sale | Thousands taken | Median, ms | p99 |
|---|---|---|---|
| HTTP/1.1 on 1,000 connections, the first 16 s | 10 | 7,291 | 19,448 |
| The same, next | 20, 22, 21 | 721, 1,212, 1,770 | 1,122, 1,827, 2,687 |
| HTTP/2, next, from two threads | 25, 25, 25 | 19, 17, 19 | 44, 40, 44 |

The last row leaves out the first 6 s of its 12. With them, and a generator that was still cold, p99 was 495 ms. So warm small nodes hold the peak in HTTP/2 and not in HTTP/1.1, and **the goal of holding it from `/health` on is missed.**

A lone node on three cores of a busy machine, with the generator on two, ran the mix flat out with 500 payments in flight. The protocols took turns, and the machine grew quieter.

| | Payments a second | The node's CPU for each, µs | The generator's |
|---|---|---|---|
| HTTP/1.1 | 14,000, 21,000, 18,200 | 141, 80, 87 | 75, 50, 58 |
| HTTP/2 | 11,500, 33,300, 41,200 | 141, 51, 37 | 80, 22, 20 |

## What is left

In one profile of three nodes, the codec took about 11% of their CPU, or as much as applying, and no method of it more than 0.2%. The gain needs requests that arrive together: a caller that sends one at a time pays for the codec and saves nothing.
A node's rehearsal now has some HTTP/2, so that its code is compiled. What that adds to a cold start was not measured.
