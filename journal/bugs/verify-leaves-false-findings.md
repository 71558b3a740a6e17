# `verify` during a mending left false findings in `status`

**Found by** the tester of the operator's tools, a model.

**How it showed.** `verify` exited 3 and named nothing. But `status` then said that accounts of a healthy shard had received rights that were never given, until a later `verify` could check everything. The money was right.

**Cause.** [The earlier fix](verify-accuses-during-mending.md) left findings of rights and keys out of the report alone. Each replica had already added them to its standing findings.

**Fix.** A replica holds back those two kinds. If the verification ends without having met a mending, it tells each replica its own, even if something else went unchecked. Findings that stood before are cleared only by a complete check, as ever.
A replica with a finding that is held back does not vouch for a rebuild, or a wrong majority could have the right replica rebuilt. Having `Rights` confirm each finding, as [the running audit](audit-alarms-during-mending.md) does, was rejected:
it would miss keys, and could drop a true finding from a report that then passed.

**Tests.** In `DamageTest`, `booksThatHaveYetToBeMendedAreNotCalledCorrectOrWrong` and `theBooksOfAShardThatIsForcedDuringTheCheckAreNotCalledCorrectOrWrong` show the bug.
`wrongRightsStandThoughANodeIsDownAndOutlastALaterMending` and `aMajorityWhoseRightsAreWrongHasNoReplicaRebuilt` guard the true findings.

**Cost.** A true finding of those kinds reaches `status` when the verification ends. If that met a mending or a silent shard, or its node stopped, the finding waits for the next. A replica that has held one back vouches for no rebuild
for two minutes after the verification.
