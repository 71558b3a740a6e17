# `--spare` accepts an alias of the archive

**Found by** the tester of the regions, a model. **It is open.**

**How it showed.** `cluster archive --spare` took a symbolic link to the archive, and reported that history was also kept there.

**Cause.** The two locations are compared by name.

**Proposed fix.** Look for the archive's own origin at the spare location, which catches any alias. There was no time to make it and test it again.

**Test.** `SpareLocationTest.anotherNameOfTheArchiveIsNoSpare`, a known issue.
