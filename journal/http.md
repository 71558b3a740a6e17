# The HTTP layer

[A later entry](requests-in-place.md) replaced Netty's decoder and Jackson on the path of a request.

## Problem

The standard mix at 100,000 payments/s is 280,000 requests/s, and batches should carry a million payments/s. Each request
must also be parsed strictly, and each replay must match byte for byte.

## Where the time goes

A profile of one node under the standard mix, one request at a time on each connection (busy machine): the HTTP threads
took 25% of its CPU. System calls were 9.5 of those points, Netty's request decoder 1.2, parsing JSON 0.6, writing it
1.4, signatures 0.5 and metrics 0.4. So the decoder and Jackson stay: replacing both could win under 3%. What helps is
fewer system calls. Each loop turn ends with one write for each connection, whatever it has to say.

| for each payment (thread CPU time, best of 25 rounds) | first version | names encoded once, one copy (427ae9e) |
|---|---|---|
| Parsing and checking a batch item | 0.5 µs | the same |
| Writing a batch item | 0.74 µs | 0.63 µs |
| Writing a single answer | 0.91 µs, 2,524 B allocated | 0.59 µs, 1,436 B |

## Transports

With thousands of connections, a request costs its loop about 30 µs, half of it in the kernel. The profile is flat, and its
highest points are the first touches of each connection's state, in the kernel and in Netty: cache misses. So a request costs
more when more are in flight, and a node near its limit is slow to recover from a pause.

Netty's native transports (12f3351, removed in e8fefb6) save system calls, which are not the cost. Three single nodes ran the
mix at 10,000 payments/s side by side on a busy machine, once. Their generators all used NIO, and show how fast each one's
cores were.

| server's transport | server CPU a payment | its generator's | ratio |
|---|---|---|---|
| NIO | 94 µs | 74 µs | 1.27 |
| epoll | 81 µs | 66 µs | 1.23 |
| io_uring, without gathering or buffer rings | 84 µs | 64 µs | 1.31 |

In the generator, NIO took 70 µs a payment, epoll 69, io_uring 82, and NIO with the pooled allocator 75. NIO stays, as it needs
no native library.

## Choices

- **A replay is rendered again from the journal**, not stored. A stored answer is about 400 B against the 160 B that a
  whole payment may take. The price is that these documents can never change shape within a key's life.
- **Syntax first, meaning later.** A body is read into a small tree, and fields are checked as they are asked for. A
  parser that fills records directly would be a little faster, but a repeated field would end the whole batch, and an
  item's `body` may come before its `path`.
- **Unknown query parameters are errors.** Ignoring a misspelt `as_of` answers a different question.
- **API keys are checked against a copy on each node.** Asking their shard on each request would put one shard on every
  payment's path. Signed tokens need no look-up but cannot be revoked. A key that a node does not know triggers one
  shared read, so new keys work at once and only revocation waits for the next poll.

## What failed

- Requests whose caller has gone were to be cancelled through their futures. The gateway has packed them into frames by
  the end of the same loop turn, so cancelling only freed their share of the budget while the work went on. It was taken
  out. [Admission](overload.md) bounds such work to half a second's worth.
- The JDK's list of ISO 4217 currencies lacks UYW. The independent check found it.
- Limits counted requests in flight but not their answers, so a caller could pipeline large reads and never take them.
