# An event before the upgrade's walk hid a release that 0.6.0 had counted

**Found by** an independent tester, a model. No release had it.

**How it showed.** Any event of the charge between `finalize` and the walk left the wrong sum unlisted for good.

**Cause.** The walk passed over every charge that had had a notice under cluster version 7.

**Fix.** It passes over only those whose release is known.

**Test.** `OldRefundsTest.anEventBeforeTheWalkDoesNotHideAReportedRelease`.

**Cost.** None.
