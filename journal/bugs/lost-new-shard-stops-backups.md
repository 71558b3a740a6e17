# A new shard that was lost before it had slots stopped all backups

**Found by** the tester of [the fix for lost founders](all-founders-lost.md), a model.

**How it showed.** All nodes of a new shard were lost after they had started it. Shard 0 had every slot and served, but each backup exited 3. A backup was the way out that the README named.

**Cause.** `backup` wanted a cut of every founded shard.

**Fix.** After three failed attempts it leaves out the last shards, if they have never been handed a slot. The proof is a snapshot after the copy, since a shard records where slots go before they arrive.
The restore starts those shards empty, so that a move which had begun can end.

**What stays.** The tester of this fix, a model, lost the shard in the tenth of a second after its first slot had left. `status` then still shows it with none, but a snapshot needs it, so `backup` exits 3.
The shard may have served that slot, so it counts as a lost shard like any other. No fix was tried.

**Test.** `BackupTest.norDoesOneThatIsLostAsItsFirstSlotsAreAboutToLeave`.

**Cost.** Only this release can restore such a backup.
