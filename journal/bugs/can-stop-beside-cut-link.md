# `can-stop` let a leader stop whose followers could not hear each other

**Found by** a tester, a model, before the command was released.

**How it showed.** With the link between two followers cut, every replica was caught up, so the leader's stop was called safe. It halted the shard until the link healed.

**Cause.** The check asked only how each replica stood with the leader.

**Fix.** Each node reports the voters that missed its last ping, and only replicas that all hear each other count.

**Test.** `JoiningTest.theLeaderCannotStopWhileItsFollowersDoNotHearEachOther`.

**Cost.** Of two followers with a cut link, one is refused a stop that would be safe. Nodes of 0.5.0 do not report it, and a cut takes up to 2.5 s to show.
