# A backup in the archive, copied as the manual said, could not be restored

**Found by** an independent tester (a model), on real processes.

**How it showed.** The manual said to copy `payledger-files/`, `ledger-ID/` and the `.backup` files. For a backup into the archive, a restore from that copy failed on a missing checkpoint.

**Cause.** Such a backup only names objects in `cluster-ID/`, which the sentence left out. Nor did the advice to delete a stopped cluster's folder say that this destroys them.

**Fix.** Both pages say so now.

**Test.** None in the suite. The tester's script, which copies what the sentence names, passes.

**Cost.** None.
