# A backup was called refused if its key could not delete

**Found by** a tester. The first backup was made but exited with 1, and later ones made nothing.

**Cause.** A lock could be released or taken over only by deleting it.

**Fix.** A lock that cannot be deleted is emptied, and an empty one is no lock. A failed release no longer decides the exit code. Such a bucket gains one empty object for each backup.

**Test.** `BackupLockTest`.
