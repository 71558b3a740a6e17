# A leader with a wrong row answered from it before any follower had compared

**Fixed, except where no second source runs.** **Found by** the developers, who admitted it in the manual. It is shown in the simulation of whole nodes.

**How it showed.** The leader lost the row that says a transfer was reversed, with valid checksums, as through bad memory. It acknowledged a second reversal that the majority refused, and a look-up showed the transfer as not reversed.

**Cause.** A leader answered a write when it had applied it, and followers compared [digests](../replica-digests.md) one entry later. A read, and a replay that writes nothing, were compared with nothing.

**Fix.** The leader holds each answer and polls its followers (`Polls`, `Opinions`).

- For an entry, it sends the commit at once, and a follower replies when it has applied it, with its digest and a hash of its replies, which covers the stored record of a replay.
- For a read, it sends the queries and the time of the state that it used. That question leaves before the commit of any later entry, so the follower nearly
  always answers from the same state. If the follower was already further on and differs, the leader reads again.
- A leader that is outvoted on an answer alone hands over, and is not rebuilt. A query whose answer wrongly depended on the replica would otherwise let a reader have one replica rebuilt after another.
  The text of an exception was such a case, since the JVM leaves it out once it has been thrown often. Every seed of the simulation checks that no two answers differ.
- What a move of slots copies is compared too, since a claim that only the leader lacked would be missing on every replica of the target. A page of claims used to end
  where expired rows happened to remain, and is now measured in live ones.
- A follower that damage has stopped says so, and the leader goes on alone if the third is away.

**What was tried first.** A prototype fetched the followers' digests every 2 ms after a quorum round. It did nothing for reads or replays, took the median at 1,000 payments a second from 14 to 24 ms,
and stopped a shard whose only running follower [cannot apply entries](read-of-rot-stops-replica-for-good.md). Putting the replies into the stored digest was rejected, since every later release would then have to repeat old replies byte for byte.

**Cost.** Each entry and each frame of reads waits for one more round trip and for a follower's work, and each read is made twice. A follower that is replaying holds answers up if the third replica is down. No stored format changed, and
0.4.0 passes over the new fields, so the fix needs no `finalize`.

**Open in 0.5.0.** If the only other replica that runs is [a copy of the wrong one](copy-outvotes-sound-replica.md), or cannot read, no right row is left to compare with. Refusing then was built, in one line of `Poll`. It hid the wrong row, but a sound copy
and its source look the same, so `aCopyAndItsSourceServeWhileTheThirdIsAway` failed, and 3 of 60 seeds that have no wrong row waited for ever, two of them after a forced quorum. That trades a fault of memory for an outage after two ordinary faults, so it was dropped.
What was kept needs evidence: once the third has contradicted the two, the copy no longer stands in for it (`theyShowNoneOnceTheThirdHasHadAnotherAnswer`). The shard then refuses requests while the third is away. Only that leader
remembers it, until it restarts or all rows have been found alike. A third that comes back so late that it copies a checkpoint too has lost its right row.

Followers also do not confirm what the janitor or a mending reads. Some of that depends on what a replica has in memory, or on which expired rows its store still has. The janitor only turns it into commands, which are confirmed.

**Tests.** `DivergenceTest.aLeaderThatDiffersAcknowledgesNothingThatTheMajorityRefuses`, `aLeaderShowsNoRowThatTheMajorityLacks`, `aLeaderListsNoBalanceThatTheMajorityLacks` and `aLeaderReplaysNoResultThatTheMajorityLacks`, `aMoveOfSlotsTakesAlongTheClaimsThatOnlyItsLeaderLacks`, `LiveClaimsTest` and `ReplyHashTest`.
`aCopyAndItsSourceShowNoWrongRowWhileTheThirdIsAway` was expected to fail. `twoThatDifferAnswerNothingUntilTheThirdIsBack` used to wait for the wrong leader's answer, and now requires that there is none.

**In 0.6.0** copies alone never stand in for a replica of another origin, so that test passes. A shard may have no other origin at all, as after a forced quorum. The leader now remembers which
followers have said that they are its copies, and goes on if all are. It forgets that when another origin gives an opinion, since a copy may have been compared meanwhile. A stored mark that the source was forced
would outlast a change of leader, but needs a new format, and would not cover two disks that were replaced in turn.

The cost is an outage after two ordinary faults, if the second comes before the comparison has ended. That took hours at 2% of a core. A copy's comparison now runs for 2 s in every 7, starts again as soon as
a missing replica is back, and is a problem in `status` meanwhile. A follower that cannot read, or that runs another release, still counts as running: refusing there would stop a shard in every rolling upgrade.
