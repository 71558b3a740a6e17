# A half-rebuilt copy could be forced

**What happened.** A replica that is rebuilt after a forced quorum takes the new lineage at once, and may then copy the log from its start. If it stopped before the entry that records the forcing, it took a deposed
leader's last entries for committed ones. Forcing it could start the search for lost claims too late, and so pay twice.

**How it showed.** The mending's random stories.

**Fix.** Such a copy declines. `ExaminedOrderTest.aReplicaThatHasCopiedOnlyWhatCameBeforeAForcedQuorumDeclines` has the story.
