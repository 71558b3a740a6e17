# Noticing a fork from far behind

## Problem

A leader is put back with its memory, and writes other entries in the same term. One member had committed the lost entries with it. If that member then copies a checkpoint, only the checkpoint's hashes
can show the fork, unless the lost entries made a transaction. Those hashes, the member's trail, cover 8,192 entries from where the leader last saw it.

So a member that was further behind at the snapshot, and caught up in the lost history, dropped its entries with no halt. A request that had been refused could then pay. The fork can lie at any index,
and the member may hold just one entry after it.

## Options

| Option | Result |
|---|---|
| Keep every hash while a member is away | Built earlier, and undone. It took 8.4 MB of heap for each shard of a dead node, and still missed a fork after 300,000 entries |
| Keep them on disk | Exact, but it grows for as long as a node is dead, and each copy would have to fetch it |
| Keep every thousandth hash | It misses a fork unless a thousand entries were lost. Most forks lose a few |
| Keep the member's files, and report them, whenever its trail falls short | A false alarm for each slow follower that needs two copies in a row |
| Compare the two states' refusals as well as their journals | Keys expire and move, so a missing row proves nothing, and other entries leave no row |
| Hold an election when a member returns from far behind | Terms are compared already, so it is exact. But it pauses every payment of the shard |
| **Log a landmark when it returns, and count the member only from there** | Chosen |

## Why it is enough

Take the moment of the snapshot. If the member was within 4,096 entries of the end, its trail reaches past the fork. If it was not, the lost history must have logged a landmark before the member helped
to commit anything. The member has then committed that landmark. The other history lacks it, and each checkpoint lists its last 1,000.

A landmark is an entry that repeats the members. Logs already index those, also across a restart, so no new kind of entry was needed. Every real change of members serves as one too.

A member also commits early, as soon as it syncs an entry that its leader has synced. That is off until its landmark is committed.

## Cost

A commit compares two more numbers for each follower, which we did not time. No commit waits while the other followers make a quorum. If the returning member is needed, commits were waiting for it anyway,
and now also wait for one small entry, which follows them at once. A change of members waits until a landmark is committed. A manifest grows by up to 1,000 positions. All of it begins at cluster version 9.

## What we got wrong

We had thought that whole replicas could not show the bug, since the simulator restarts a machine that it puts back. But two runs of one seed are the same up to any moment, memory and all.
`LaggingWitnessTest` takes the member's disk from one run into the other. It replaces a test of the trail alone, which no bounded trail could pass.

## What is left

A member that only applied the lost entries, while two other machines committed them and were both put back, is covered by its trail alone. So is one that stays away for over 1,000 landmarks.
