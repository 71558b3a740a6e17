# `reconcile --json` did not notice that its output was lost

**Found by** the tester of clients and connectors, a model, by reading.

**How it showed.** With an output that could not be written, as on a full disk, the command exited as if it had printed every line.

**Cause.** It printed its lines by itself, and did not check the writer as the other commands do.

**Fix.** It checks the writer at its end, and exits 1.

**Test.** `ReconcileTest.anOutputThatCannotBeWrittenIsAFailure`.

**Cost.** None.
