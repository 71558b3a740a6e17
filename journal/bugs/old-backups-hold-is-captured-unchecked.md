# A hold from a backup of 0.6.0 was captured with no check of the clocks

**How it showed.** After the restore of such a backup with clocks that were behind, an expired hold could be captured.

**Cause.** A shard noted a stop only if the entry before it had cluster version 7, so the first entry after such a restore noted none.

**Fix.** `restore` writes the note into rows of earlier rules, since an entry of version 7 must replay as it did. An entry of version 8 notes a stop whatever came before it.

**Test.** `RestoredShardTest.holdsOfAnyReleasesBackupWaitForACheckOfTheClocks`.

**Cost.** None beyond that of any restore.
