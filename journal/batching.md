# Batching, and the number of shards

## Problem

Once the store was cheap, the standard mix still took 15 cores at 25,000 payments/s: 590 µs a payment, against 230 µs
when saturated. The difference was the price of doing little at a time. Each message woke a thread, which is dear in a
virtual machine, and each log entry cost about 0.9 ms over its three replicas whatever it held. Batches grew only once
the machine was already too busy to keep its latency.

## Options

Three nodes on a 32-core machine, the standard mix as single requests. Each cell is **one run of 4-5 s** on a host with
other tenants, so only large differences count. Cells give p99 in ms, then server CPU in µs a payment.

| option | 25,000/s | 70,000/s |
|---|---|---|
| No waiting | 25, 591 | 1,113, 340 |
| A gateway with six frames in flight waits 1 ms before its next | 39, 579 | 728, 306 |
| That, and 2 ms between a busy log's entries | 62, 540 | 1,155, 360 |

Those were trials outside the main branch, with G1. They barely helped, since every thread was still woken for every
message. The next ones, with the parallel collector, made busy event loops poll at intervals, and busy reads wait for
the next entry:

| client loops, log | peer loops | shards | 25,000/s | 80,000/s | 100,000/s |
|---|---|---|---|---|---|
| off | off | 6 | 24, 526 | 271, 207 | fell behind |
| 2 ms | off | 6 | 33, 502 | 308, 205 | fell behind |
| 4 ms | 1.5 ms | 6 | 24, 370 | 57, 171 | 191, 164 |
| 3 ms | 0.7 ms | 3 | 16, 344 | 47, 162 | 77, 155 |

The host took more time from the first two runs than from the last two, which overstates the gain in latency.

Batched payments flat out gave 382,000/s on 6 shards and 436,000/s on 9 (with twice as many in flight), one run each.
Three shards were not run flat out.

## Choice

Gather for 3 ms, and a quarter of that between peers; 6 ms on one core, which is reasoned and not measured. An idle
node never waits. `gather_micros: 0` gives the first design. Six shards on 32 cores: three suit the mix a little better,
but would leave batched payments with three leaders' threads.

The price is latency under load: the median at 25,000/s rose from about 6 ms to 9-10 ms, which puts a p99 of 10 ms out
of reach.

## Wrong guesses

- I expected thin frames and entries to be the cost, and left the peer loops alone to spare consensus the delay. CPU at
  25,000/s fell by more than a few percent only once they gathered too.
- I expected one hot spot in the ledger's code. After the store, none of our methods is above 6% of CPU or allocation.

## Where the time is now

At 100,000 payments/s of the mix, the client loops take 9 of the server's 16 cores, about 30 µs a request, of which
some 40% is the kernel's loopback TCP. The generator takes 8 more. With 8 requests pipelined on each connection, one run
held that rate at p99 60 ms.
