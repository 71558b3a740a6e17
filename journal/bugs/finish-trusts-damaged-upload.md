# `import finish` does not repair a damaged upload

**Found by** the tester of the import, a model.

**How it showed.** One bit was flipped in an uploaded file. `finish` exited with 0, twice, and the node logged for ever that the file was damaged. Copying the file from `--work` by hand started the node at once.

**Cause.** `SharedFiles.addAll` trusts a name and a size, and publishing skips everything once `import/final` exists.

**Fix.** If a node reports that it failed to copy the offered states, `finish` reads their files back and uploads any bad one again from `work/settled`. So does a `finish` that finds its own final note.

**Tests.** `CutOverTest.anUploadThatWasDamagedEarlierIsRepairedByTheFirstFinish` and `finishingAgainRepairsADamagedUpload`.
