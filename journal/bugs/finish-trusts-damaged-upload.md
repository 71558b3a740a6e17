# `import finish` does not repair a damaged upload

**Found by** the tester of the import, a model. **It is open.**

**How it showed.** One bit was flipped in an uploaded file. `finish` exited with 0, twice, and the node logged for ever that the file was damaged. Copying the file from `--work` by hand started the node at once.

**Cause.** `SharedFiles.addAll` trusts a name and a size, and publishing skips everything once `import/final` exists.

**Proposed fix.** A `finish` that finds its own final note reads the named files back, and uploads any bad one again from `work/settled`. There was no time to make it and test it again.

**Test.** `CutOverTest.finishingAgainRepairsADamagedUpload`, a known issue.
