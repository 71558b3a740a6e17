# Requests where they lie

## Problem

The standard mix as single requests makes 2.8 requests for a payment. On one node with 1,500 connections, the HTTP layer, the API and
the gateway took 33-40 µs of Java for a payment, beside 37 µs in the kernel, and allocated 10-13 KB. The kernel's part is the floor: one read and
one write for each request, and on loopback the caller's receiving too.

[An earlier profile](http.md) had said that the decoder and Jackson were 3% of a node. That was true of their own instructions. But the highest
points of this one were trivial methods, such as a queue's `size` and a channel's `config`. Each was the first touch of an object that
belonged to one connection, and so a cache miss. A request touches its connection twice, milliseconds apart, and finds it cold both times.

## What changed

| Step | Before | Now |
|---|---|---|
| A head | Netty's decoder, with an object and two strings for each header | One pass that notes where twelve known headers are |
| A body | A Jackson parser and a tree, for each request | One pass that notes where each token is. The same `Fields` decode only what is asked for, so each rule is still written once |
| An answer | A Jackson generator, an array, and a queue of answers | One array for each loop, copied into the connection's next write |
| Starting | Read, then a turn to parse, then a line for admission | At once, if it passes nobody |
| An API key | A copy of the last header on each connection | One credential that a loop's connections share |
| A socket | A Netty channel and its pipeline | One handle on Netty's loop. TLS goes straight through the engine |
| A notice, a look-up, a new account | About ten futures | One object, unless the reply is unusual |

The parsers are strict, and short. `JsonTest` holds the JSON reader and writer to Jackson's on mutated documents, and Jackson still escapes
any string that needs it, so replays keep their bytes.

## Results

One node with one loop, flat out, with the load on the same busy machine. Old and new alternated three times. The front's share of a CPU
profile is given as its part of the node's CPU time for a payment, and its bytes come from an allocation profile, which is good to about a tenth. Other
parts of the node changed between the two builds, so only the front's columns are this work's. Answers are whole, not minimal.

| For a payment | Front's Java before | After | Front's bytes before | After |
|---|---|---|---|---|
| The mix as single requests | 33.2-39.5 µs | 15.5-23.9 µs | 10,300-13,400 | 5,000-6,100 |
| The mix in streams | 14.8-15.7 µs | 11.2-13.3 µs | 9,400-10,100 | 6,000-6,100 |
| Batched | 3.2-4.3 µs | 3.1-3.5 µs | 1,900-2,500 | 1,700-1,900 |

So single requests cost the front half as much, and streams a fifth less. For batches no gain is shown. The kernel still takes 29-45 µs for a
payment of single requests, about twice the front. The goal of a few hundred bytes for a request is missed: one takes about 2 KB.

The parsers and the writer were not alternated by themselves. In one profile each, the front's Java fell from 1.17 of the kernel's time to 0.68 with them.

The sockets replace a library's plumbing, so they had to show a gain of their own. Three runs each, one after the other, showed none: 106-125 µs for a
payment against 109-163 with Netty's channels, on a machine whose speed kept changing. So the two builds, which differed in nothing else, were run side
by side on one machine, four times, and swapped cores each time. That was in plain text; through TLS they were not compared.

| The mix as single requests, flat out | Netty's channels | Our sockets |
|---|---|---|
| Payments a second | 8,400-9,600 | 9,700-11,000 |
| The node's CPU for a payment | 128-145 µs | 104-124 µs |
| The front's Java in that | 35-40 µs | 27-33 µs |

The batch's result led to one more step, which is not in the table above. In a loop over one batch, three times in turn:

| For a payment, best of 40 rounds | Jackson | Ours at first | With names compared and written a word at a time |
|---|---|---|---|
| Reading and checking | 455-726 ns | 682-693 ns | 374-584 ns |
| Writing the whole answer | 627-981 ns | 467-582 ns | 377-545 ns |

## Tried and dropped

- **Netty's native epoll transport**, under the same sockets. The front's Java was 0.51-0.57 of the kernel's time, against 0.54-0.62 with NIO,
  in three runs each. That covers no change, and it would need a native library and a second transport for macOS.
- **BoringSSL through netty-tcnative.** Three nodes served the mix as single requests at 7,000 payments a second. TLS for callers and peers
  took 9.5% and 9.8% of their profiles with the JDK's engine, and 10.2% and 10.8% with BoringSSL. The JDK's stays. The goal of 5% is missed.

## Wrong guesses

- **That a parser of our own would be faster than Jackson's.** On a large batch the first version was up to half slower, since it compared each name
  character by character, and twice. What it saves is the making of a parser for each small request.
- **That the handlers' futures had to go.** They stayed, at one for each request.

## What is left

Reading JSON is about a tenth of a node that serves streams. Signatures and hashes are 3%, and the two latency timers 3%. A batched payment still
decodes its order again to write a whole answer, which is about a quarter of its bytes.
