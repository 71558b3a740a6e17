# `can-stop` let two of a shard's three nodes stop

**Found by** the manual, which stated it as a limit, and an independent tester, a model.

**How it showed.** Two jobs asked about one node each before either had stopped. Both were told yes, and ten of ten payments then got 503.

**Cause.** The answer judged the present status, and recorded nothing.

**Fix.** The command now asks with a POST, which records each yes in a register on shard 0 by compare-and-set. Reserved nodes count as down. A
reservation ends when the node reports another process, or after ten minutes. Ending it once the node is seen to be down was rejected, since a cut
link looks the same, and a quick restart may never be seen. The GET still only asks. Nodes of 0.6.0 cannot reserve, so until `finalize` the command
judges the status as before, and says so.

**Test.** `StopReservationsTest`, and `StopCheckTest.aNodeThatMayStopCountsAsDownUntilItHasRestartedOrItsTimeIsUp`.

**Cost.** A yes needs shard 0. One that is not acted on holds up the node's neighbours for ten minutes.
