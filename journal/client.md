# The Java client

Calls now travel on [streams](sharing-packets.md), and the batches described here carry them only while none is open.

## One path for writes

A client that sends single requests when idle and batches under load has two encodings of a key (header and JSON) and two
ways to read an answer. We send every write as a batch, of one if need be. There is no linger time: a write leaves when a
connection is free, so batches grow only with load. We did not build or measure a timer-based batcher.

The price is that a batch is answered as a whole. A node waits up to 3 s for a stalled shard, and our first attempt timeout
was also 3 s, which would have thrown away the good answers of such a batch just before they came. It is now 4 s.

## What may be called "refused"

"4xx means refused" is wrong in three cases, each of which has a test:

- A proxy's 404 or 400 says nothing about the ledger. Only a problem document with `retryable: false` refuses.
- A 401 after an unanswered attempt: the key may have been revoked after that attempt was applied. It is unknown.
- A 400 or 413 for a whole batch may be one item's fault. The items are sent again singly.

## Choosing a node

The first version took nodes in turn, and rested one for 5 s after it failed. That is fine for a dead node, which fails at
once. A paused node is different: when its rest ends it gets every third batch and returns none, so it soon holds all 16
connections, and the whole client stops until they time out. We found this by reading, after a test with a killed node had
looked good.

Now an attempt goes to the least busy node, and a failed node gets only `/health` probes until one succeeds.

Three local nodes with one stopped by SIGSTOP; one client with 2,000 payments pending; 10 s runs, alternating. Both clients
had met the stopped node before timing began. The machine was shared, so trust the waits more than the rates.

| | payments/s | longest wait |
|---|---|---|
| In turn, with a rest (92a2689) | 29,200, 27,600, 34,200 | 3,102, 3,078, 3,116 ms |
| Least busy, with probes | 45,600, 33,200, 67,600 | 251, 302, 203 ms |

## Requests already on their way to a stalled node

In 0.1.0 they waited out the attempt's 4 s. The key makes a second copy safe, so the question is when to send one.

| Option | Why not |
|---|---|
| A shorter attempt timeout | It throws away the good answers of a batch that waits for one stalled shard, and a slow cluster would never finish anything |
| A copy of whatever is unanswered after 250 ms | Under overload everything is, so the load doubles just when it must not |
| Ask the node's `/health` first | One more round trip, and one more timeout to choose |
| **A copy when the node has answered nothing at all for 250 ms** | Chosen. An overloaded node keeps answering, if only with 429 |

Only the last was built. With 100 payments a second to three local nodes on two cores, and each node in turn stopped by
SIGSTOP, the longest wait was 4,032, 4,095 and 4,025 ms with the 0.1.0 client, and 318, 262 and 260 ms at be6a37e,
alternately. Every balance was right.

The first attempt is not cancelled, so a wrong guess costs one replay. A new JVM can spend
250 ms on its first connection, and a command would then report its own payment as replayed; so the limit is 1 s until
some node has answered. A 401 for one copy is no refusal while the other may have been applied.

## Creating an API key

A retry used to leave a second key whose secret nobody had. An idempotency key would have needed the secret to be stored,
or derived from the caller's own key, which would let a revoked admin compute it. So the client draws the secret and sends
it. That opened another hole: a copy of the request that lay in a paused node could bring back a key revoked meanwhile. The
latest 1,000 revoked hashes are therefore kept, and refused.

## Importing accounts

A definition can never change, so `account import` reads its file twice, and sends nothing unless every row is good. The
shared CSV reader takes `100.00` for the whole number 100, which here would have opened an account with one dollar instead
of a hundred. Hence the refusal of anything that looks like major units, and of a misspelt balance column, which would
otherwise have read as zeros.

## Packets and retries in 0.6.0

- Packets keep a fifth of the recent latency apart on average, from 0.2 to 8 ms, so a busy node gets fewer and fuller
  ones. On a quiet stream a call is written at once, by the thread that makes it.
- A client has three streams, and one to a further node for every 2,000 calls a second, up to 128. Each has two threads.
  They open after its first few calls, and close after 30 s without any.
- Where nearly every node leads a shard, a call goes to its shard's leader, on any of the client's streams there.
- A busy client sends each call to its shard's [gateway](../docs/internals/routing.md#gateway-nodes), which it learns from the nodes.
- While no stream is open, writes travel in batches of up to 1,000, and each look-up in a request of its own. A batch is
  answered as a whole, so a stalled shard then delays the items that travel with its own. It stays that way behind a
  gateway that buffers requests or answers, so let `/v1/stream` pass unbuffered.

- A call is retried after a broken connection, a silent node, a 429 or a 503, until its deadline. The pause doubles from
  20 ms to 1 s, with jitter. `Retry-After` rests the URL that sent it, and a retry waits for it only if all are resting.
  A URL that serves another call meanwhile rests for at most a second more.
- A rejection that is not recorded may be one node's, or another cluster's, so other nodes are asked. The call ends when
  three have rejected it, or all, or two while no other seems well.
- A name may have several addresses. Streams take them in turn, and other requests go on to the next when one fails. A URL for each node
  fails over sooner, since a request that is not on a stream waits a whole attempt for a silent address.
- A retry goes to another node. One that fails is passed over until its `/health` answers 200, unless all
  have failed.
- If a node has answered nothing for 250 ms, the reads and writes that wait on it are sent to one other node too, and the
  first answer counts. A node that is slow but still answering gets no such copies, so they add nothing to an overload.
- An administrative order is never copied, so it goes to a node that has just answered. If none has, up to eight are first asked for their health.
