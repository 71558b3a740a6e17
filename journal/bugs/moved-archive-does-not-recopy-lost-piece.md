# Lost old history was neither noticed nor copied again

**Found by** an independent tester, a model.

**How it showed.** After a move, the new archive lost a `.piece`. Reads got 503 though the former archive had it. Damage that `verify --history` found never reached the status either.

**Cause.** The nodes counted only the roots of volumes, and a bad read was shown for a minute and then forgotten.

**Fix.** `VolumeChecks` compares every piece's size hourly, reads one volume of each shard a day, and hears of what requests and `verify` meet. It copies a bad object from the former archive, or lists it until it is sound. Reading all history every week was rejected, since that grows with the ledger's age.

**Tests.** `ArchiveRepairTest.aLostPieceIsCopiedAgainFromTheFormerArchive` and `aLostPieceOfOldHistoryIsReportedUntilItIsBack`.

**Cost.** For each shard, a GET an hour for each volume, and one volume a day. History still has one copy unless the operator keeps another.
