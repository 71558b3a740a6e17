# A forced quorum and a growth hid what was remembered of Stripe's charges

**Found by** the tester of the operator's tools, a model, by reading. It was shown on a ledger in memory, and not on real processes.

**How it showed.** Shard 0 was forced on a replica from before Stripe's first event, and shards were added. A node that started afterwards looked for each charge's file on
the wrong shard, and so knew neither its payment nor its refunds.

**Cause.** The files are spread over a count of shards that only shard 0 kept. When it was lost, the present count took its place.

**Fix.** The count is copied to a shard before a node first saves a file there, so a file never outlives it. If a forced shard 0 has no count, the other shards are asked for theirs.

**Test.** `ChargeFilesTest`.
With the fix taken out again, the server's tests of it fail.

**Cost.** Each process makes one more write on each shard. If shard 0 has been forced and has no count, the next event may need every shard. A ledger from 0.4.0 has
copies only on the shards where this release has saved a file.
