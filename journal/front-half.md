# The front half of a payment

[A later entry](requests-in-place.md) replaced the parser, the tree and the futures that this one kept.

## Problem

Three one-core machines have about 12 µs of their own for a batched payment, and the collector alone took 12-20% of each core.
The young generation is small, and each collection copies whatever is in flight. A payment that waited for its shard held a
chain of futures, its key, its order and its request's body, and then rebuilt its own journal record only to be rendered. The goal
was 2 µs and a few hundred bytes from socket to answer, and about 10 µs of our own for a single request.

## Measuring

The real API and gateway ran on one loop, with three shards faked on another thread, a caller on loopback, and the Serial collector
with 48 MB of young generation. The figures are the loop's CPU time, system calls included, in the best of seven half seconds, and
the bytes that it allocated. Old and new alternated three times on a machine whose load was about 50 on 32 cores.

| For each | Before | After | Bytes before | After |
|---|---|---|---|---|
| Batched payment, short answer | 6.2-7.5 µs | 2.8-3.3 µs | 4,000 | 1,660 |
| Batched payment, whole answer | 7.7-9.3 µs | 3.7-4.6 µs | 5,100 | 2,680 |
| Payment in a stream, short answer | | 4.9-5.5 µs | | 3,170 |
| Single payment | 32-36 µs | 24-40 µs | 7,400-7,900 | 6,000 |
| Single notification | 22-27 µs | 16-22 µs | 4,800-5,300 | 5,300 |
| Single read | 18-22 µs | 16-22 µs | 3,500-3,700 | 3,700 |

So batches cost less than half, and no gain in time is shown for single requests. At a load near 20, a batched payment with a
short answer took 2.1 µs, and a single payment 18 µs, of which 46% was the socket's write and Netty's polling and reading.
Notifications and reads were not changed.

## What each step gave

The steps were not alternated one by one, so only their bytes are given.

| Step | Bytes for a batched payment |
|---|---|
| `Prefer: return=minimal`, which answers with the id alone | 5,100 to 4,000 |
| One `Submission` with callbacks for the claim and the execution, and an answer made from the order. Any other reply goes on with futures | 5,100 to 3,100, with whole answers |
| Only that object and the order's encoding wait. Retries find it by the key's hash. Ids and documents are copied less | 3,100 to 2,680, with whole answers |

## Choices

- **Jackson and the small tree of fields stay.** Parsing from bytes into the frame would save about half of the remaining bytes,
  but needs a second copy of the payment's validation or a rewrite of every other. The tree dies before the frame is sent, so the
  collector seldom copies it. The few hundred bytes were therefore not reached.
- **A handler still returns one future.** Completing it was 1-2% of a single payment.
- **The table of attempts may forget.** A hash map of keys was 8% of the profile, and kept each key's text alive. Joining only saves
  work, since the key's shard decides, so a newer order simply takes an older one's place.
- **A stream's line is a request like any other**, with the same routing, key check, lanes and handlers. That costs about 2 µs more than a
  batch's item, for a parser, a generator and meters of its own, but every endpoint works in a stream and no rule is repeated.
- **A signed body in a stream is a string.** An object would need its exact bytes kept, and could not hold a line break. A handler that
  asks for the bytes of an object gets 400, so that no signature is ever checked against other bytes than those that are used.
- **Answers are still written in the HTTP layer's own turn**, and not in the loop's last stage. A connection may so get two writes in
  one turn of the loop. That was not measured.

## Wrong guesses

- That the futures were most of the cost. With them gone a payment still allocated 3 KB, a quarter of it in copying the answer twice.
- That a body's array could grow fourfold at any size. Large uploads then reached the memory limit sooner, so only small ones do.
