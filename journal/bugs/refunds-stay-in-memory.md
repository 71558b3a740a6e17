# Every refund and dispute stayed in memory

**Found by** the fixer of hangs, a model, while tracing why a node's memory [did not level off](../memory-bounds.md).

**How it showed.** Under the standard mix the gauge of resident tables rose by about 8 B a payment, with a fixed set of accounts. It had been put down to the accounts. A build that logged each table's size showed that
those stayed as they were, and that all the growth was in the rows of refunds and disputes, at about 85 B each.

**Cause.** Any table whose rows are rewritten was resident while it fitted, and this one grows with history. It would have filled the stores' limit after some 200 million such payments on a node of 4 GiB. Tables
leave memory in their order then, and the accounts come first. That end was not run.

**Fix.** The table is resident only within a sixteenth of the buffers' budget, which is 64 MB on such a node. After that it costs its filters and indexes.

**A second bug** showed when the simulation was run with that table always on disk: a loop read the disk in 40 of 58 seeds. A store's view did not say which tables are resident, and the default was that all are. So the worker
that reads ahead skipped the rows of any table that had left memory, unless it could name them. With that fixed, 2 of 150 seeds read on a loop.

**Test.** `ResidentTest.refundsAndDisputesLeaveMemoryLongBeforeTheyCouldCrowdOutTheAccounts`, which failed without either fix.

**Cost.** Beyond that limit, an entry with a further request about a payment that already has a refund or dispute is rehearsed by a worker first.

**Left as they are.** The exceptions, and the registers that remember Stripe's charges, also grow with history, up to the stores' limit. Both share their tables with rows that the loop reads without fetching them ahead.
