# `pay` sent a made-up key that it had failed to print

**Found by** an independent tester, a model.

**How it showed.** With its output on a full disk, it paid and exited with 3. The key that would repeat it safely was written nowhere.

**Cause.** Nothing asked whether the write had worked.

**Fix.** The writer is made straight from the stream, so that it knows, and a failed write ends the command with 2 before it sends.

**Tests.** `ExitStatusTest.aKeyThatCannotBePrintedIsNotSent`.

**Cost.** None.
