# An archive with no recorded identity bars no election while it is down

**Open.** It was found by seed 47 of the losses, on a commit between 0.7.0 and 15f05813. The rule that causes it is the same in 0.7.0.

**How it shows.** Two shards are ordered together on one node, which dies when only shard 0 has obeyed. The lost nodes return during an outage of the archive, and elect a leader of shard 1 despite its claim there.
Shard 1 remembers an earlier forced quorum that shard 0 now lacks, so shard 0 rightly refuses to mend and raises `stranded_slots`. Six seconds later shard 1's nodes read the claim and stop.
Every order is then rightly declined, with advice to restore. No answer is wrong.

**Cause.** `Arbitration.mayDoWithout` lets an election go on without an archive whose identity the map lacks, since that may never have been begun. Here it held logs and claims, but the first loss had come
before shard 0 recorded the identity. `cluster archive` records it at once, so only an archive that came with the map, as from `init` or `restore`, has that gap.

**A wrong guess.** The stranding seemed not to be listed. It was raised at 62.5 s of the seed, but the list needs every shard, and the judge accepts a stranding only while each has a leader. The judge was left as it is.

**What might fix it.** Such an election could wait too, if its shard has ever served. A new cluster whose archive is wrongly set would then stay down after its first restart, until `skip-archive`. This was not tried.

**Test.** `UnrecordedArchiveTest.theLostNodesWaitForAnArchiveThatHoldsAClaim`, which is expected to fail.
