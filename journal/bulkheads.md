# A bulkhead for each shard

## The problem

After 132 machines had lost power, 40% of the failed payments had already reserved their keys. On 24 machines, a slow shard's oldest calls went unanswered for a minute while newer ones were served.
Both came from [the rule for a lagging shard](bugs/slow-shard-starves-healthy-shard.md). It refused any frame beyond a fixed share, which was 2 KB with 32 shards, whichever step the frame was and however old its calls were.
[A line in the Java client](recovering-in-order.md#one-slow-shard) had been tried. It helped only that client, and throttled a shard that could keep up.

## The rule

**A write takes a place on both of its shards before its first step, and is not refused for lag afterwards.** Places are limited only while a shard is slow, full or silent.

| Question | Options | Choice |
|---|---|---|
| How a gateway learns of a shard's room | Leaders report their queue in each reply; the gateway times its own frames | Its own frames. That needs no new message, works beside 0.8.0, and also sees slow relays and disks. A leader that refuses all new work counts as full, and is probed with an empty frame |
| How a node knows a call's age | A header from the client; the node remembers the keys that it has put off | The node remembers, since that serves every client. It costs nothing until a request is put off. A retry through a node that has never seen it is new there |
| How many places a slow shard gets | A fixed share; more while it answers in time | 512 among all slow shards, and as many more as it has served within 1.4 s in the last two. The limit falls again well before a frame's deadline of 3 s |
| What keeps those from filling the node | Few places; not counting them against the lane's room | While a shard is in trouble, writes that are over a fifth of a second old are let off the lane's room, up to a bound on memory. That also covers steps that no one can foresee, such as opening a merchant's part |
| A request with two slow shards | A turn in each line; a turn in the worse one | The worse one. See below |

A notification by key learns its second shard only from the first. It changes nothing there, so it asks for room again, and can be refused between the two.

## Results

`RATE=4000 CUSTOMERS=20000 WARM_UP=15 AFTER=5 hardship.sh slow-shard` slows each sync of one shard of four for 30 s, under the mix through the Java client. It ran on three one-core nodes of the benchmark machine, beside other drills,
with the builds in turn. The client was the same in all runs. The middle column is the bulkheads alone, with a fixed share and nothing let off. Every answer and final balance was right.

| Each sync takes | Payments | Before | Fixed places | Now |
|---|---|---|---|---|
| 300 ms | p99, s | 28.0 / 25.7 / 26.6 | 20.0 / 19.6 / 17.3 | 11.5 / 17.3 / 3.8 |
| | Longest wait, s | 32.2 / 31.2 / 31.1 | 28.0 / 23.3 / 20.3 | 15.9 / 22.8 / 8.4 |
| | p90, s | 13.8 / 12.5 / 12.8 | 15.7 / 14.5 / 12.0 | 7.6 / 12.9 / 1.7 |
| | Resends of all calls, thousands | 327 / 333 / 330 | 367 / 383 / 336 | 271 / 316 / 104 |
| | Logged 429s with the key reserved | 109 of 337, 105 of 275, 170 of 308 | None of 1,108 | None of 519 |
| 150 ms | p99, s | 2.7 / 1.6 / 1.8 | 6.6 / 6.1 / 5.6 | 1.7 / 1.5 / 1.8 |
| | Resends of all calls, thousands | 84 / 68 / 69 | 341 / 343 / 340 | 53 / 45 / 57 |

So order alone takes a quarter off the p99 of a shard that cannot keep up, and triples that of one that can. That was the client's line's fault too, and places that grow remove it. At 150 ms there is no gain in the p99.
In a run whose log we read, the slow shard also changed leader twice, for seconds each time, which may be why the runs at 300 ms differ so much. The cost to a calm cluster was not measured apart.

## Wrong guesses

The figures are from `RoutingTest`, and are simulated: 2,000 writes a second for 14 s, with steps of 1.5 s and a retry after 1 to 2 s. The first 2,000 begin before the shard is known to lag.

- **That a fixed share would do.** See the table. The first version had one.
- **That a wait of one second in line is enough.** Places come free in bursts, one round trip apart, so the oldest left the line just before its turn. Of 5,604 that were served, the first that was left out was number 2,791.
  With two seconds it is number 4,670, and with two seconds but no memory of ages, 2,533.
- **That a request could pass two lines in turn.** It spent its wait in the first, and the requests that needed both shards made no progress at all.
- **That a shard which has had no work for a second is well again.** With all its places held by requests at their other step, it seemed idle, and a second of new work then got in by chance. It now stays slow while it has a line and another shard is prompt.
- **That one refusal by a leader shows it to be full.** A leader also refuses a frame that meets a damaged row, so one caller's retries could have closed a shard. It must have taken no new work for 100 ms. This was found by reading.
- **That a full shard could simply be tried again after 100 ms.** Its line then went in all at once, and only 497 of 6,000 second steps were held back. With the probe, over 5,000 are.

## What stands in the way

- Reads of a slow shard are still refused by chance, beyond a fixed share. A read has no key by which a retry could be known.
- A node's own line still serves [a flood](admission.md) newest first, and refuses before it has read a request's key. So a retry has no age there.
- A frame is still given up after 3 s. So a payment whose second shard falls silent gets 503 with its key reserved. Its retry then counts as 3 s old.
