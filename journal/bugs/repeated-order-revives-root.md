# An order that is repeated at the wrong moment lets `root` return

**Found by** the tester of the latest fixes, a model. It is open.

**How it showed.** `force-quorum` was given again while its node was paused, just after it had obeyed. A `root` whose revocation had got 503 then worked, and neither printed key did.

**Cause.** The `rescue` file now serves one forced quorum only. The second command writes it for the next, so nothing is handed over, and the review takes no rescue to mean that the operator uses `root`.

**Fix and test.** None yet.
