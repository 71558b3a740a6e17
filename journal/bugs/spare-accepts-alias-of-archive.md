# `--spare` accepts an alias of the archive

**Found by** the tester of the regions, a model.

**How it showed.** `cluster archive --spare` took a symbolic link to the archive, and reported that history was also kept there.

**Cause.** The two locations are compared by name.

**Fix.** The trial object that the node writes to the spare location is also looked for in the archive. That catches any alias, also when it is the archive that moves. Looking for the archive's origin at the spare location, as first proposed, would have refused a true replica of the bucket.

**Test.** `SpareLocationTest.anotherNameOfTheArchiveIsNoSpare` and `anotherNameOfTheSpareIsNoArchive`.
