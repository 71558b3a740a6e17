# `status` took a change of leader for a leader that does not answer

**Found by** a tester, a model, on real processes, before the sentence was released.

**How it showed.** With all three nodes answering, `status` said: "Shard 0's leader does not answer this node, but the nodes [0, 1, 2] follow it."

**Cause.** That sentence was given whenever no replica reported that it leads and some that they follow. The reports are not of one moment, so this also happens during a handover.

**Fix.** It is given only if one of the shard's nodes has not answered. Otherwise the shard "has no leader", as in 0.7.0, and no forced quorum is advised, since no node is silent.

**Test.** `ZonesTest.aChangeOfLeaderIsNotTakenForALeaderThatDoesNotAnswer`.

**Not changed.** Just after a node dies, `status` can say that its link "seems to be cut", since the others go by their last ping.
