# The audit called a sound journal broken after its replica was rebuilt

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** Nodes returned from a forced quorum without a restart, set their files aside, and were rebuilt. `status` then listed
  "the journal from position 13 to 27 does not match its hash" for them, until `verify` found the ledger correct.
- **Cause.** The continuous audit kept its place and its hash across an interruption, unless it already had a finding. So it continued the hash
  of the history that had been set aside with the records of the new one.
- **Fix.** Each load of a replica's state has an identity. When a round sees another, the watch drops its place, its scrubs and its broken
  stretches. Dropping them at every interruption was the other choice, but each election would then restart a scrub that takes hours.
- **Test.** `AuditTest.aReplicaThatIsRebuiltWithAnotherHistoryHasNoFinding`.
