# The system's cache hid damage from the audit

**Found by** the developers, who had listed it as a limit. It has not been seen on a disk.

**How it would show.** `verify` exits with 0 while a cached block is damaged on the disk, and the replica finds it after its next reboot.

**Cause.** Files were checked through the page cache.

**Fix.** The check of a store's runs also reads each piece with direct I/O. If that differs, and the cached bytes pass the run's checksums, it writes them to the disk again and logs a warning.
Reporting the damage would not have done, since a rebuild keeps the files that pass when read through the cache. Dropping the cache would destroy a lone replica's only sound copy.

**Test.** `DamageTest.aCheckWritesAgainWhatTheDiskHasDamagedBeneathItsCache`, in the store's tests. It reads a stand-in for the disk, so it could not be run against the old code.

**Cost.** The check reads every run from the disk, and one that is not cached twice.

**What is left.** The log's files, summaries and manifests are still read through the cache, and so is a file system that has no direct I/O.
