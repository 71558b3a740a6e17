# A read-only key could reserve stops

**Found by** an independent tester, a model, by reading [an earlier fix](can-stop-allows-two-nodes.md).

**How it showed.** Any key could reserve a node's stop again and again, and so hold up the maintenance of its neighbours.

**Cause.** The new POST had the GET's role, so that jobs which asked with a lesser key would keep working.

**Fix.** Reserving needs an admin key. The command does not fall back on an unreserved answer, since two of those could again take a majority.

**Test.** `StopReservationsTest`.

**Cost.** Jobs that run `can-stop` need an admin key.
