# A restore to before the first API key forgot all revocations

**Found by** an independent tester, a model.

**How it showed.** The ledger's first key was made with a given secret and revoked. After a restore to an earlier time, the same request made it
again, and it worked.

**Cause.** Revocations were merged into the table of keys only if one existed.

**Fix.** They are merged into an empty table.

**Test.** `RestoredShardTest.aRevocationIsKeptThoughTheLedgerHadNoKeyYet`.

**Cost.** None.
