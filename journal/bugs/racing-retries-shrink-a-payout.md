# Retries of an `up_to` payout made it move too little

**Found by** a tester, a model, by reading. A script in the simulation then showed it. It has not been seen on real processes.

**How it showed.** The merchant's home had moved since the payout's key was claimed, and three attempts raced. The account had 171 and no other debit, and the payout moved 1.

**Cause.** The first attempt's sweep had brought everything home. The second was granted that, and the third's sweep took it back and was still on its way. The home then gave the first whatever had come in since, as if that were all.

**Fix.** From cluster version 7, a sweep counts only if the home has granted the asking shard nothing since. Otherwise the attempt sweeps again.

**Test.** `UpToTest.retriesThatRaceAfterTheHomeHasLeftDoNotMakeItMoveLess`.

**Cost.** One more sweep in that race.
