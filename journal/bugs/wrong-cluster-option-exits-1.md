# A wrong choice of cluster exited with 1

**Found by** an independent tester, a model.

**How it showed.** `--dir` with `--cluster`, or a bad `--url` or `--timeout`, gave the status of a refusal.

**Cause.** They are checked after parsing, where a failure has status 1 unless it says otherwise.

**Fix.** They give 2. A bad URL in a cluster file is still a bad file.

**Tests.** `ExitStatusTest.aWrongOptionIsAWrongCommandLine`.

**Cost.** None.
