# The Java client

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

Writes that are already on their way to a node when it stalls still wait for the attempt timeout. Sending a second copy
early would be safe, because of the key, and is not built.

## Importing accounts

A definition can never change, so `account import` reads its file twice, and sends nothing unless every row is good. The
shared CSV reader takes `100.00` for the whole number 100, which here would have opened an account with one dollar instead
of a hundred. Hence the refusal of anything that looks like major units, and of a misspelt balance column, which would
otherwise have read as zeros.
