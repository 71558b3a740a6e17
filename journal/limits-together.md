# Testing the limits together

## The problem

Each documented limit had its own test, and three pairs of them had stopped a node or a shard.

## Options

| Option | Outcome |
|---|---|
| A story for each pair, in each of the three ways to call | Not built. Ten limits make 135 stories |
| A story with as many limits as fit, once for each way | Six of its nine runs took 130 s on four cores |
| **The same three stories, with all three ways sending the same calls at once** | Chosen. They take 87 s on four cores |

Whichever way comes first executes a call, and the others get replays of the same size. That is as hard on the node's memory, and also shows that the ways agree.
The nodes are real, with one loop and 256 MB of heap, since no test in a shared JVM can see a full heap.

## What it found

Its first run found [early notices of many charges](bugs/early-notices-of-many-charges-stop-shard.md), which held a shard for 34 s with 2,000 notices. Afterwards 3,900 took 2.5 s and 18,900 took 9.4 s,
on four shared cores and with only the quick compiler. So the largest payment still pauses its shard, [by choice](entry-work.md).

One larger run had nine callers, 600 of each request with the largest metadata, and 20,000 facts. No node stopped. Callers got 429, and a few with large unread answers were closed.
The lead of a shard changed about ten times. We ended that run 40 s into 180 look-ups of the largest payment, each of several megabytes, so its last checks did not run.

## What it leaves out

The suite plays 5,000 of a payment's 20,000 facts. The limits on connections, headers, nesting and API keys have only their own tests.
