# A paused backup exited with 0 and could not be restored

**Found by** an independent tester, a model.

**How it showed.** A backup into a bucket was paused for 130 s. The next one took its lock and pruned its files, which no `.backup` named yet. The
first then went on and exited with 0.

**Cause.** Nothing told a command that it had lost its lock. Its renewal simply wrote the lock again.

**Fix.** A lock that has been taken away is never written again, and its command neither adds nor prunes. That alone leaves a hole: a command can be
paused between the check and a deletion, and then delete a file that a later backup has found in place. So pruning first writes a notice of the files
that it will delete, and then reads the backups again. A backup is written first, then reads the notices and lists its files, and withdraws itself if
one is threatened or gone. One of the two always sees the other. Timing the renewals was rejected, since a suspended machine's stopwatch stands still.

**Test.** `PausedBackupTest`.

**Cost.** Two listings for each backup. A command that is killed while it prunes leaves its notice. If a replica still has one of those files, backups
take another replica, and if there is none they name the notice for the operator to delete.
