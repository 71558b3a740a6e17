# A long statement takes minutes at one row to a page on slow machines

**Found by** the fixer of the simulations, a model, in seed 8,010,629. **Open.**

**How it shows.** Three readers had not finished when the seed's two minutes ran out. Every page was answered, and rightly, in about 300 ms.

**Cause.** A later page makes several reads in turn: the home, the entries, and then the home and the traces again, which show that no loss has changed the range. A follower confirms each, and a loop that stumbles delays each.

**What was tried.** The seed passes on six commits from around that time, since a seed plays differently once the code changes. Six stumbling machines take about 100 ms for a page. The second check must come after the entries, so
it cannot be dropped or overlapped. Larger pages cost no more reads.

**Test.** `SlowMachineTest.aLongStatementIsReadOneRowAtATimeOnMachinesThatStumble`, which is expected to fail.
