# A log entry of payouts could go through 1.6 million days of sales

**Found by** an independent tester (a model), by reading.

**How it showed.** It was a suspicion from reading. One full entry of 8,192 sweeps, for a merchant with sales on 200
days, then held the loop for 180 to 370 ms, with every row in memory.

**Cause.** Each debit under terms reads all the days that each part keeps, and nothing counted that work.

**Fix.** From cluster version 9 it counts against the entry's allowance, which about 1,000 full histories use up. The
other commands are told to come again.

**Test.** `PayoutTermsTest.oneEntryGoesThroughOnlySoManyDaysOfSales`.

**Cost.** Over 1,000 such payouts at once on one shard take more entries.
