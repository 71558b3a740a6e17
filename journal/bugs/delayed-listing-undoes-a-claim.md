# A delayed listing of the claims undid a newer one

**Found by** a review. A replica that had been fenced could count again until the next poll.

**Cause.** Polls, returning replicas and elections each list the claims, and whichever answer was handled last replaced what the node knew. An election's [late answer](slow-archive-never-lets-a-shard-start.md)
could be handled seconds after it came. Its age was also counted from its arrival, so one that had hung for any time could allow an election.

**Fix.** Each listing is learned once, as it arrives. In `KnownClaims` it adds its names, and removes only those that were last seen before it began. An election needs a listing that was asked for in the last 3 s. If the rest of its reading took longer, it lists the claims alone once more.

**The first limit was wrong.** It was 10 s, which is longer than a takeover waits after its claim. On real processes, a tester held one listing back for 9.5 s, and the old cluster started and acknowledged 22 payments
after the takeover had ended. The limit was also checked before the comparison of the logs, which can take seconds more.

**Not chosen.** Keeping the listing that began last is wrong, since the one that began first may have been answered later. Never removing a name would keep an operator from deleting the claim of a restore that never served.

**Test.** `KnownClaimsTest`. `TakenOverTest.aListingOfTheClaimsThatComesLater…` tests the limit.

**Cost.** An archive that takes over 3 s for one listing counts as down. A delayed listing can bring back a claim that an operator has deleted, until the next poll.
