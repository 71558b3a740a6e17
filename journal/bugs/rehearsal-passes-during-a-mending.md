# A rehearsal during a mending lets a wrong row through

**Found by** a tester, a model, in the simulation. **It is open.**

**How it showed.** A replica with a stale or missing account was forced while requests kept coming. Over half a second after it had logged that it refuses what needs its wrong rows, it paid 400 from an
empty account in one run, and listed balances without the account in another. Those were 2 of 21 forced runs.

**Cause.** `Trials` rehearses a frame on an earlier state than it then runs on. While the shard is mending, the rehearsal ends before it reads the account, and so passes. In both traces the entry that ends
the mending had been rehearsed a few milliseconds earlier, and was applied in between. Any other entry that changes which rows a frame reads may do the same.

**Tests.** `UntriedRowsTest.aWrongBalanceIsNotSpentAsAMendingEnds`, a known issue. The other test there shows a write that is logged just as the second source dies, which the caller then gets as applied.
