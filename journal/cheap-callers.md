# Making the callers cheap

## The problem

On one machine the benchmark shares its cores with the nodes. It took 110 µs of CPU for a payment of the mix as single
requests, and about 80 through the Java client, so it was itself the limit. The aims were 35 µs, 1 µs for a batched payment,
and 3 µs for a call of the client. **None was reached**, and this says how far each got and what is left.

## The benchmark

A separate eight-core virtual machine ran three nodes on six cores and the generator on two. Old and new took turns, for 6 s
after 10 s of warm-up. The new figures include the new client.

| the generator's CPU for a payment, µs | before | after |
|---|---|---|
| The mix at 15,000 a second, single requests | 111, 108, 128 | 77, 87, 87 |
| The mix at 30,000 through the client | 47, 52, 47 | 36, 38, 39 |
| Batched with minimal answers, at 120,000 | 3.4, 3.1, 3.8 | 2.7, 2.5, 2.9 |

The old generator was behind its schedule in most of the mix's runs, which flatters it, since a thread that never sleeps is cheaper.
The new one was not: flat out on the shared machine, it took 23 to 25 µs through the client.

What changed, by its share of a profile. We did not time the changes one by one.

- **Netty's channel.** With thousands of connections, each one's pipeline, decoder and buffers are out of the cache when its
  turn comes. A `Wire` is a socket on Netty's loop with none of those, and TLS is still Netty's, in an embedded channel. The kernel's
  share went from 39% to 62%.
- **Writing each request once.** A batched item was a string, then part of a builder, then a string, then bytes.
- **The books.** A payment touches a random customer and merchant twice, and those misses were a fifth of a batched payment.
  They are now fetched 64 at a time, and merchants are drawn by the alias method. The books still take about a sixth.
- **What waits for its notification** was eight objects, which the collector copied. It is now three.

**The floor for single requests is the kernel.** A write to a loopback socket runs the receiver's TCP and wakes its thread, and
took about 11 µs on these machines. A read took 3. A payment of the mix has 2.8 of each, so 35 µs is less than its system calls
alone. Fewer packets would be another workload, which `--pipeline` and `--client` already offer.

The parallel collector was 10 to 20% cheaper than ZGC in single runs. We kept ZGC, since a generator's pause is counted as the
cluster's latency, and a second of payments would have to be copied in each.

A first answer that is marked as a replay used to fail a run, though the promises allow it during a fault, and was never noticed
through the client. It is now counted, and fails a step that sent nothing again. Eleven overloaded runs on healthy
separate machines had none.

## The client

One thread made 200,000 calls a second in the mix's proportions, to a stand-in node in another process that answered after
15 ms. The shared machine's load was about 10. Old and new took turns.

| for a call | before | after |
|---|---|---|
| CPU, µs | 8.35, 8.63, 8.16 | 4.31, 4.38, 4.10; at 600,000 calls a second, 3.59 |
| Allocated, bytes | 5,730 | 1,180, much of which is the answer's own records |

| was | is |
|---|---|
| A shared set of deadlines, entered and left by every call | Only a call that is retried, or has waited 250 ms, enters it |
| A lock and a map entry on the stream | One compare-and-set. Calls are kept by packet, and an id is a packet's number and a place |
| The caller wakes a writer, and the reader wakes a worker | A quiet stream's caller writes. The reader completes the calls |
| Jackson's binding both ways | Payments, notifications and accounts are written by hand, and read from Jackson's tokens |

At 300 payments of the mix a second, the median through the client was 4.7, 3.4 and 4.0 ms before, and 3.4, 3.0 and 3.9 after.
Those overlap, so it shows only that nothing was added.

Of what is left, 30% is Jackson's parser, 17% the kernel, about 15% the cache misses of a call that three threads touch, and 6% the
notifications' signatures. A parser of our own would get close to 3 µs. We judged that it is not worth having one in a client that
handles money.

### Callbacks that block

Whoever completes a call runs its callbacks, and the manual lets them block. Our first design had the reader wake its
successor and then complete the calls. That keeps the wake-up off an answer's path, but not off the bill: at 30,000 payments a
second the generator took 58 µs, with 42% in the kernel, since a node answers in many small packets and each cost two
wake-ups. So a busy stream reads at intervals of half a packet gap, and keeps its reader unless the callbacks take over 2 ms.
The writer, which is awake anyway, notices that. With the hand-written readers, this gave 47 µs.

## Commands and lists

`tools/drills/other-calls.sh` times every other call. The worst was that any command took 1.3 to 1.5 s.

| cause | cure | a command then took, on the shared machine |
|---|---|---|
| | | 1.5-1.7 s |
| The JVM waits 300 ms at its exit for a thread in a system call. The HTTP client loaded TLS even for plain URLs | Interrupt that thread, and load TLS only if a URL has it | 0.8-0.9 s, with only the quick compiler |
| Loading 5,500 classes | [An archive of them](warming-up.md#an-archive-of-classes) | 0.5-0.7 s |

A list now fetches its next page while the caller reads this one, and a table is written in blocks. Together they took `payments` for 167,000 rows from
7.2-7.4 to 5.1-5.3 s. A caller that does nothing with its rows gains nothing. An export formatted its rows under one lock, and every page's tree was copied once.
Without those, two million entries took 7.5-7.7 s, against 8.4-8.6. I had expected half, since the lock was held for half of the time, but each
partition is still read, parsed and formatted by one thread.

## Wrong guesses

- I expected a batched payment to take 1.2 µs, from counting instructions. A thread that sleeps between batches finds its cache
  empty on these machines, and even fresh memory for new objects is a miss.
- I made the readers insist on every field of an account. One that is read as of a past time has no `available`, which the
  binding had quietly left null. A test against a real node found it.
