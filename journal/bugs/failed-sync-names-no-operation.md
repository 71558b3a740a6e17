# A failed sync did not say what had failed

**Found by** an independent tester, a model.

**How it showed.** `backup` to a share that cannot sync directories said only "DIR: Invalid argument".

**Cause.** A file's failure was given its path and the system's words, but not the operation.

**Fix.** `FileFailures.named` takes the operation, so each caller has to give it.

**Test.** `FileFailuresTest.aFailureNamesItsOperation`.

**Cost.** None.
