# An archived end that could not be compared counted as the shard's own

**Found by** an independent tester (a model). [An earlier fix](pruned-term-start-hides-another-history.md) had left it, and had changed the test's forgery so that it no longer showed.

**How it showed.** Disks went back during an outage of the archive, which outlasted the nodes' log. The archive's last chunk was from 0.7.0, and the chunk in which its term began was gone. The shard served on, and an archived key paid again.

**Cause.** `ArchiveCheck.lacks` answered false when it could not compare.

**Fix.** [The comparison has a third answer](../three-answers.md#a-log-that-cannot-be-compared), which stops the shard until the operator chooses with `--prefer`. `restore --copy` now says that it cannot vouch for its source's end.

**Tests.** `RolledBackDisksTest.aLeaderStopsIfNothingShowsThatTheArchivesEndIsItsOwnAndTheOperatorChooses` has the first forgery again, and failed first. `aLeaderThatUploadedSuchAnEndItselfServesOn` is the control.

**Cost.** In the same rare case, a sound shard whose leader has changed stops too.
