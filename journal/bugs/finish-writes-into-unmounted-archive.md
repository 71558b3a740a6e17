# `import finish` publishes into an archive that is not mounted

**Found by** the tester of the import, a model.

**How it showed.** With the archive's directory empty, `finish` wrote into it and exited with 0. Run again with the real one, it published properly.

**Cause.** It does not look for what `import run` had put there.

**Fix.** Every upload requires the origin that `beginArchive` wrote.

**Test.** `CutOverTest.anArchiveThatIsNotMountedIsARefusal`.
