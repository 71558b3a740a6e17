# A restore forgot that a forced quorum had taken Stripe's charge files back

**Found by** the tester of the operator's tools, a model.

**How it showed.** A release had been counted as a refund, and a forced quorum lost the file that said so. The ledger was backed up and restored before Stripe's events were sent again.
The release then stayed a refund, and four of eight merchants had too little, with no exception.

**Cause.** `ChargeFiles` asked for the shard's count of forced quorums, which a restore sets to 0. The search for a lost count of shards did the same, and would have hidden the files of a ledger that had grown.

**Fix.** Both also look for the register in which a shard counts its mendings. A restore keeps that, and makes it if a mending is due.

**Test.** `ChargeFilesTest`.

**Cost.** One more register is read for each event of Stripe, in a frame that was sent anyway.
