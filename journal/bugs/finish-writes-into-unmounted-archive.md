# `import finish` publishes into an archive that is not mounted

**Found by** the tester of the import, a model. **It is open.**

**How it showed.** With the archive's directory empty, `finish` wrote into it and exited with 0. Run again with the real one, it published properly.

**Cause.** It does not look for what `import run` had put there.

**Proposed fix.** Require the origin that `beginArchive` wrote. There was no time to make it and test it again.

**Test.** `CutOverTest.anArchiveThatIsNotMountedIsARefusal`, a known issue.
