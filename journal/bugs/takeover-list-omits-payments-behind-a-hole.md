# An old node's list omits the payments behind a hole in the archive

**Found by** an independent tester, a model.

**How it showed.** An object in the middle of the archived log was missing, so the operator took over at the `--as-of` that `restore` offered. An old node
returned with its data, and listed none of the 20 later payments.

**Cause.** The claim tells old nodes how far the archive reaches. `TakeOver.measure` takes that from the checkpoints' names and the last chunk, and so cannot see a hole.

**Still open,** with no attempt and no test. The claim is written before the time to restore is chosen, so it would need a second object with that time.
