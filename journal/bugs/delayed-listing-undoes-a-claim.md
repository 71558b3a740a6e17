# A delayed listing of the claims undid a newer one

**Found by** a review. A replica that had been fenced could count again until the next poll.

**Cause.** Polls, returning replicas and elections each list the claims, and whichever answer was handled last replaced what the node knew. An election's [late answer](slow-archive-never-lets-a-shard-start.md)
could be handled seconds after it came. Its age was also counted from its arrival, so one that had hung for any time could allow an election.

**Fix.** Each listing is learned once, as it arrives. In `KnownClaims` it adds its names, and removes only those that were last seen before it began. An election accepts no listing that was asked for over 10 s ago.

**Not chosen.** Keeping the listing that began last is wrong, since the one that began first may have been answered later. Never removing a name would keep an operator from deleting the claim of a restore that never served.

**Test.** `KnownClaimsTest`. The limit of 10 s has none, since the simulation's store takes no time.

**Cost.** An archive that takes 10 s for one listing counts as down. A delayed listing can bring back a claim that an operator has deleted, until the next poll.
