# A late write on the name of a lost chunk broke a restore

**Found by** a tester, whose directory applied some writes 33 to 50 s late and lost first copies. `status` called the present restorable, and the restore missed a chunk that had never existed.

**Cause.** A write that had passed its deadline landed on the freed name, with fewer entries. The spare is right where the copies differ, but only writers and the leader's check knew that. Readers took the first copy.

**Fix.** Readers of chunks try the spare first.

**Test.** `ChunkCopiesTest.aLateWriteOnTheNameOfALostFirstCopyIsNotRead`.

**Cost.** Reading a chunk that has no spare, as before version 8, takes one more request.
