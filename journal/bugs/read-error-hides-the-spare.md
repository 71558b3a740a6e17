# A read error hid a sound spare

**Found by** a tester, who had one chunk's first copy give an I/O error, as a bad sector or rot on a file system with checksums does. The restore failed.

**Cause.** The spare was read only if the first copy was missing, cold, or failed its checksum.

**Fix.** `Folder.readEither` tries the spare after any failure. The error still does not count as damage, since an outage gives the same one. [A later fix](unreadable-chunk-copy-is-never-mended.md) mends that copy.

**Test.** `FolderTest`.

**Cost.** During an outage, such a read fails only after two calls.
