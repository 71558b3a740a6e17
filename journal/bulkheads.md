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

## Wrong guesses

The figures are from `RoutingTest`, and are simulated: 2,000 writes a second for 14 s, with steps of 1.5 s and a retry after 1 to 2 s. The first 2,000 begin before the shard is known to lag.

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
