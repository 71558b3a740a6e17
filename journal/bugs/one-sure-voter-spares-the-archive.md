# One sure voter let a replaced cluster elect a leader without the archive

**How it showed.** One old node kept running while a restore took over. The two others returned, were slow to read the claim, and elected a leader meanwhile.

**Cause.** Beside one sure voter, a failure to read the archive was no objection, and a voter that was away counted towards a sure majority. A sure voter shows that no quorum was forced, but not that no restore took over.

**Fix.** Every election without a majority of sure, active voters reads the archive, and waits if it cannot.
`status` does not advise a forced quorum for a shard that waits so, since `skip-archive` loses no payment.

**Not chosen.** Abstaining until a reading succeeds [stopped rolling restarts](blind-voter-revives-replaced-cluster.md). Here a restarted node still follows a leader. With a lease, an outage of the archive would stop every payment.

**Tests.** `TakenOverTest.returningNodesThatAreSlowToReadTheClaimElectNobody`, and `LostZoneAndArchiveTest` for the cost.

**Cost.** A zone that is lost together with the bucket stops nothing, and nor does a quick restart after that. A reboot after that makes the shard wait for the archive or `skip-archive`.
An election beside a voter that is away and one that is unsure now reads the archive first.
