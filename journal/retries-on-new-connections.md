# Retries take new connections

## The problem

A client with one URL, a load balancer's, has no other node to fail over to. The balancer chooses a node for each connection, and a stream is one
connection, so [every retry went to the node that had just failed](bugs/clients-stay-on-cut-node-behind-balancer.md).

## Options

Only the last two were built. The others were judged by reasoning.

| Option | Verdict |
|---|---|
| A node that fails `/health` closes its connections | Both sides of a split among five nodes passed `/health`. |
| `/health` fails while any shard is out of reach | One shard without a majority would take every node out of the balancer. |
| Close a stream at its first 503 | Each change of a leader would resend the calls of every other shard. |
| Replace a stream that answers only 503 | Kept, since new calls then start at a sound node. It does nothing while the node serves some shards. |
| Send the retry on a new connection | Kept. It needs no judgment of the node, and leaves the stream to the calls that it can serve. |

## Bounds

Python and TypeScript gather such retries for one tick, so they open at most 20 connections a second to a URL for them, within their five at once. When
there is no room, the retries take the stream. After two such failures in a row, Java sends a call on a stream that is kept for those, and replaced
once it answers 503. It has at most four.

Java's first version sent them as plain requests. A tester, a model, read 200 balances a second on a dead shard, and healthy look-ups then waited up to 9.8 s,
where 0.6.0's client took 65 ms. Up to 256 retries each had a connection and a thread, and filled the node's room for reads
(`StreamsTest.callsThatKeepGetting503FromOneUrlStayOnStreams`).

A balancer that always picks the same node, as one that hashes the source does, still defeats this while that node passes `/health`.
