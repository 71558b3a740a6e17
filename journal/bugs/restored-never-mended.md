# A backup taken during a mending restored to wrong balances, which `verify` passed

**Found by** the tester of backups, a model.

**How it showed.** Up to half of 120 merchants showed 0 in place of 1,000, for good, and `verify` said that the ledger was correct.

**Cause.** A mending was due while a register differed from the group's count of forced quorums, and a restore set that count back to 0. The audit passed over a
part whose epoch was later than its home's frozen link, since the home might have been read too early.

**Fix.** `restore` sets each shard's count to 0 in its rows, and marks a mending that had not ended as due (`LostClaims.restartCount`). That includes one which
an earlier restore had forgotten. The audit reads the home again, and names a link that is still behind. `verify` waits 5 s for a mending, and then lists the shard as
not checked.

**Tests.** `MendingTest.aRestoredLedgerFinishesTheMending`, `ForcedQuorumTest.aBackupCarriesTheMending`, `DamageTest.aHomeThatTakesAnOpenSubAccountForRetiredIsNamed`
and `booksThatHaveYetToBeMendedAreNotCalledCorrectOrWrong`.

**Cost.** `restore` opens every shard's store, and not only shard 0's.
