# During a long mending, `verify` named right payments as possible second ones

**Found by** the tester of operations, a model.

**How it showed.** With 400,000 accounts a mending takes over 5 s. A `verify` that was run meanwhile exited 1, with findings of rights and keys that the next one did not have.

**Cause.** It waited 5 s, noted the unmended shard as unchecked, and compared the shards all the same. Findings outrank what is unchecked. [The running audit](audit-alarms-during-mending.md) had the same mistake.

**Fix.** If a shard is unmended when the check begins, or is forced while it runs, the report leaves out all findings of rights and keys, and the command exits 3. Damage to a replica is still named.

**Test.** `DamageTest.booksThatHaveYetToBeMendedAreNotCalledCorrectOrWrong`.

**Cost.** Two more questions to each shard. True findings of those two kinds wait until the mending has ended.
