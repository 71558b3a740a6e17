# A bucket's empty 200 counted as a success

**Found by** an independent tester, a model.

**How it showed.** One such reply to a listing looked like an empty folder, and an error inside a 200 to a PUT like a stored object.

**Cause.** The SDK demands no field of either answer.

**Fix.** A listing must have `IsTruncated`, and a PUT an `ETag`. Pruning also stops unless the listing of backups shows the cluster's own folder.

**Tests.** `HollowAnswerTest`.

**Cost.** None.
