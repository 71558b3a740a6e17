# Replicating commands or outcomes

## Problem

The log holds commands, so all three replicas decode, look up and check every payment. On batched payments flat out, applying,
flushing and merging were 56% of the server's CPU. If the log held the leader's writes, two replicas in three would only store rows.

## Options

A prototype of the follower (975f256; removed in 3bd66ef). A real shard with 170,000 customers recorded both logs for 3 million
payments, in entries of 500. New replicas replayed each in turn, and had to end with the leader's hash chain. The follower of
outcomes prefetched as a shard does. Ranges are three runs after a first, on a 32-core EPYC that was busy with other work.

| one follower, for each payment | commands, 0.1.0 | commands, now | outcomes |
|---|---|---|---|
| CPU on the shard's thread | 2.6-2.8 µs † | 2.2-2.4 µs | 0.6-0.9 µs |
| CPU with flushes and merges | 4.2-4.5 µs † | 3.3-3.5 µs | 1.6-1.9 µs |
| Log | 105 B | 105 B | 272 B |

† Two runs, earlier that day.

So two followers save about 3.3 µs. The larger log takes some back: in `ReplicationBench`, an entry of 400 payments cost 494 and
665 µs over its three replicas at 42 KB, and 951 and 903 µs at 109 KB, which is 0.6-1.1 µs more a payment. Scaled to the server's
profile, **outcomes would save at most about a seventh of its CPU on batched payments**. On single requests, where HTTP
dominates, it would be a few percent. That is before the leader's side, which was not built.

## Choice

Commands. Outcomes win on CPU, but by too little for what they need:

- The leader must execute an entry before it commits. So it needs a second, uncommitted state that reads, views and checkpoints
  do not see, and that it throws away when it loses the lead. That is new code in the one place where a mistake pays twice.
- Executing would come before the round trip to the followers, where it now overlaps the next entry's.
- A follower could no longer stop on a broken invariant, and comparing replicas would no longer find a leader whose memory went wrong.
- Logs of 0.1.0 hold commands, so both ways would stay.
- The log cannot double as the journal without growing it: a payment's record is 29 B compressed, and is kept for ever.

[Making each step cheaper](payment-cost.md) saved twice as much, with none of that.

## Wrong guess

I expected look-ups to be most of what a follower could skip. They are about a fifth of the shard's thread. Most of it is
decoding, checking and encoding.
