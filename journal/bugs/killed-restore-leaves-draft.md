# A killed restore left a hidden copy of the ledger

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** `restore` writes into a hidden draft, which it deletes when it fails. One that was killed left the draft for good, and the next try needed room for a second copy.

**Cause.** Nothing looked for old drafts.

**Fix.** Writing a cluster into that directory first deletes the drafts whose processes have ended. A process id in the draft's name told that at first, which [failed in containers](killed-restore-in-container.md).

**Test.** The second half of `BackupTest.aGrowthThatWaitsForANodeStopsNoBackup`.

**Cost.** None.
