# A deleted folder blocked later takeovers

**Found by** an independent tester, a model, on real processes.

**How it showed.** Takeover B never started, C served, and B's folder was deleted. A takeover from C was refused even with `--old-cluster-is-gone`, since "the ledger may have gone on".

**Cause.** The first cluster's claim still named B, whose missing folder counted as an archive that might reach further.

**Fix.** Since a takeover demands an origin of every successor, such a folder counts as one that cannot be claimed, and `--old-cluster-is-gone` passes it. Passing it unasked was rejected: it looks the same as the retired archive of a cluster that has moved and still serves.

**Test.** `PartialArchivesTest.theDeletedFolderOfAnEarlierTakeoverIsNotTakenForLaterPayments`. It was written after that change, and was not seen to fail.

**Cost.** The option is needed until the older folder, which holds the claim, is deleted too.
