# After a restart, one sound replica did not rebuild two with rot in their accounts

**Found by** an independent tester, a model.

**How it showed.** One bit of the accounts' file was flipped on two of three nodes, which then restarted. The shard had no leader, though all three logs were
whole. The same damage in the claims' file was repaired at once.

**Cause.** The accounts are read into memory as the store opens, so the store failed to open. A replica whose store cannot open votes as if its log were lost
too.

**Fix.** A table that cannot be read whole stays on disk, and its damage is reported as a merge's is. The replica then runs, keeps its vote, and is rebuilt in
its turn. Rot in what any store needs in order to open, such as its manifest or the shard's header, still costs the replica its vote.

**Test.** `DamageTest.damageInATableThatIsKeptInMemoryIsReportedAndTheStoreOpens`, in `storage`.

**Cost.** None.
