# Writers that made one directory at once took it for a file

**Found by** the suite, on a fresh clone: `ObjectStoreTest.ofManyWhoCreateOneNameOnlyOneWins` failed now and then.

**How it showed.** One of the first uploads to a new archive or backup directory failed with "is not a directory".

**Cause.** `DirectoryStore.createRoot` asked whether the root was a directory, and then whether it existed. Another writer could make it between the two. It also made the directory
before it closed it to other users, so a second writer could use it while it was open, and a crash in between left it open for good.

**Fix.** One call makes the directory with its permissions, and only that call's failure says that the name is no directory.

**Test.** `ObjectStoreTest.manyMayCreateOneRootAtOnceAndEachFindsItPrivate`, which failed within a quarter of a second before the fix, on the permissions.

**Cost.** None.
