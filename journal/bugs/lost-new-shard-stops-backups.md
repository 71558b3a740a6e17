# A new shard that was lost before it had slots stopped all backups

**Found by** the tester of [the fix for lost founders](all-founders-lost.md), a model.

**How it showed.** All nodes of a new shard were lost after they had started it. Shard 0 had every slot and served, but each backup exited 3. A backup was the way out that the README named.

**Cause.** `backup` wanted a cut of every founded shard.

**Fix.** After three failed attempts it leaves out the last shards, if they have never been handed a slot. The proof is a snapshot after the copy, since a shard records where slots go before they arrive.
The restore starts those shards empty, so that a move which had begun can end.

**What stays.** The tester of this fix, a model, lost the shard in the tenth of a second after its first slot had left. `status` then still shows it with none, but a snapshot needs it, so `backup` exits 3.
The shard may have served that slot, so it counts as a lost shard like any other.

**Why no fix is possible.** The target serves once it gets the move's last message. Take two histories in which that message is sent and the target is then lost, before it can reply. In one the message never arrived. In the other it did, and the target
acknowledged a transfer between two accounts of that slot, under a key of that slot. The other shards hold the same rows in both. A backup that gave the slot back to its source would be right in the first, and in the second it would exit 0 without an acknowledged
transfer, and let its key pay again. A further message, or a note on the source, only makes another one the last. The operator could be asked to accept that loss, but that is a new command and not a backup.

**Test.** `BackupTest.norDoesOneThatIsLostAsItsFirstSlotsAreAboutToLeave`. `LostTargetTest` shows what stays, and is expected to fail.

**Cost.** Only this release can restore such a backup.
