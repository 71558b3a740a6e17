# The peak on small machines

## Questions, in the order in which clusters were borrowed

1. On 24 and 32 one-core machines, where does a payment's time go, can a follower be its shard's gateway, and which waits of the pacing are needed?
2. Should a gateway's calls leave together, a leader space its entries, or all keep one beat? Do twelve two-core machines beat 24 with one?
3. What does each part of the new pacing gain on 24? Do 20 shards carry 100,000 a second, and is the grid or the direct way quicker there?
4. Does a pace that follows each machine's load, or resting between a flush's steps, end the stalls? Are 16 shards better than 20?
5. Does the script for 1,000 machines work on 96, and does that cluster come through the partition and the power losses?
6. Why do the generators freeze for seconds after the partition? 24 machines should show it.
7. Do 50 shards on 200 machines carry 250,000 a second, as the run on 1,000 needs? Does resting between background steps help 24 with 60 million accounts?
8. The peak against 0.5.0 on three sets of 24 and one of 96, and which larger machines reach 50 ms with the same 24 cores?
9. On 96, with the client mended: the faults again, the top rate, and payments alone against 12.
