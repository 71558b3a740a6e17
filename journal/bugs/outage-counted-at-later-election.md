# An old outage was counted at a later election, and holds ended early

**Found by** the fixer of clocks, a model, in [a trial of another fix](witness-ignored-after-slow-time.md). It is shown in the simulation of whole nodes.

**How it showed.** Two replicas restarted while the third was cut off, and a hold was placed afterwards. At a later election the clocks had jumped ahead. The hold then ended before it had had its time, by the length of
the earlier outage, though not before ledger time had reached `expires`. Several outages added up to 19 s.

**Cause.** A replica works out an entry's age from the entry before it, so an outage between the two made the later one seem older. Only the replica's own date limited that. If the date was ahead, the replica kept the
error for good, and gave it to [each new leader](hold-outlives-expiry-after-election.md) and in [each word](hold-outlives-absent-witness.md). A replica that had yet to catch up reported the same error.

**Fix.** A replica that notices an outage starts counting ages afresh, since its word covers the time before. From what a peer that is behind has seen, a leader takes off what the log did not see between that peer's entry and its own.
Both only lower what is counted.

**Tests.** `UnseenOutageTest.aWitnessWhoseClockIsAheadAddsNoOutageToALaterElection` and `TimekeeperTest.whatAPeerSawBeforeTheLastEntryIsNotAddedAfterIt`.
In a trial of 480 holds in which the third's clock was an hour off, 156 had ended early and 97 late. None does now.

**Cost.** None that was seen. No rule changed.
