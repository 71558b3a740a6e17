# The walk over a forced shard's results skipped keys that downtime had kept alive

**Found by** the tester of the fix for rival survivors, a model, by reading. It is shown in a scripted story, and no release had that walk.

**How it showed.** The cluster was off for 36 days in all while a rival survivor served. After the second forced quorum, a key from before paid again.

**Cause.** The walk judged a key's age by ledger time, but only time in which its shard ran counts.

**Fix.** For a key that is too old by ledger time, the walk asks the key's shard whether it has forgotten that time. A result that its own shard has forgotten is never restated. At version 4 such keys are still skipped, since a wrong doubt there would stop the shard.

**Test.** `RivalSurvivorTest.aKeyThatDowntimeKeptAliveLeadsToItsFirstResult`.

**Cost.** A few more reads for each expired result that is still stored.
