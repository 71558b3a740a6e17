# A long statement takes minutes at one row to a page on slow machines

**Found by** the fixer of the simulations, a model, in seed 8,010,629. **Open.**

**How it shows.** Three readers had not finished when the seed's two minutes ran out. Every page was answered, and rightly, in about 300 ms.

**Cause.** A later page makes several reads in turn: the home, the entries, and then the home and the traces again, which show that no loss has changed the range. A follower confirms each, and a loop that stumbles delays each.

**What was tried.** The seed passes on six commits from around that time, since a seed plays differently once the code changes. Six stumbling machines take about 100 ms for a page. The traces must come after the entries, so
they cannot be dropped or overlapped. Larger pages cost no more reads.

A fix was built that reads the home once, and takes the traces on the shards that it names. That makes three reads of four, and the test then read its 1,500 pages in 118.5 of its 120 s. So the statement
still took minutes, and any change that shifts the seed could have turned the test either way. It was dropped. Going further needs a trace within each reply of entries, or the shards in the cursor. The first changes
the check for lost entries in mixed versions, and the second would name shards that a restore may lack. Neither seemed worth that risk for a wait that a larger page removes.

**Later.** The home is now read once after all, since [the fault test](one-fault-outlasts-the-next.md) met the same wait. Pages also share what the home's read has brought from the archive.
A later page of an old statement then takes three frames in turn, where it took six (`EvictionTest.aLaterPageOfAnOldStatementTakesThreeReadsThoughItsAccountHasGoneOn`).

**Test.** `SlowMachineTest.aLongStatementIsReadOneRowAtATimeOnMachinesThatStumble`, which is expected to fail.
