# An order that was repeated at the wrong moment let `root` return

**Found by** the tester of the latest fixes, a model. It came from [an earlier fix](stale-rescue-key-returns.md), and no release had it.

**How it showed.** `force-quorum` was given again while its node was paused, just after it had obeyed. A `root` whose revocation had got 503 then worked, and neither printed key did.

**Cause.** The node had one `rescue` file, which served one forced quorum. The second command wrote it for the next, so nothing was handed over, and the review takes no rescue to mean that the operator uses `root`.

**Fix.** Each count of forced quorums has its own file. Two orders that expect one count can also both be obeyed, as on a node that keeps crashing. So a file that has never been handed over serves a later count too.

**What was not chosen.** The review could turn `root` off whenever it has no rescue. That now happens only with a survivor or a command of 0.4.0, and it would
[stop the payments](upgrade-after-force-locks-out.md) of a cluster that uses only `root`, in the middle of its upgrade.

**Test.** `KeysAfterLossTest.norIfTheOrderIsGivenAgainJustAfterItWasObeyed` and `norIfTwoOrdersThatExpectedOneCountAreBothObeyed`, and `RescueKeyTest` on real processes.

**Cost.** Only one of the printed keys works, so the command says to keep each.
