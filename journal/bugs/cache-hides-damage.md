# The system's cache hid damage from the audit

**Found by** the developers, who had listed it as a limit. An independent tester, a model, later showed it on a loop device.

**How it would show.** `verify` exits with 0 while a cached block is damaged on the disk, and the replica finds it after its next reboot.

**Cause.** Files were checked through the page cache.

**Fix.** The check of a store's runs also reads each piece with direct I/O. If that differs, and the cached bytes pass the run's checksums, it writes them to the disk again and logs a warning.
Reporting the damage would not have done, since a rebuild keeps the files that pass when read through the cache. Dropping the cache would destroy a lone replica's only sound copy.

**Test.** `DamageTest.aCheckWritesAgainWhatTheDiskHasDamagedBeneathItsCache`, in the store's tests. It reads a stand-in for the disk, so it could not be run against the old code.

**A second fix.** The first kept at most 4 MiB of a file's sound bytes, and dropped the rest without a word. That tester damaged whole files, and `verify` exited with 0 while up to 23 MB stayed damaged.
It now keeps only a checksum of each piece, reads the piece again, and reports damage if the cache no longer has it. A bad first sector no longer turns the comparison off.
The test is `damageBeneathTheCacheIsWrittenAgainHoweverLargeItIs`, which needs the new code. The tester's script failed before.

**Cost.** The check reads every run from the disk, and one that is not cached twice.

**What is left.** The log's files, summaries and manifests are still read through the cache, and so is a file system that has no direct I/O.
