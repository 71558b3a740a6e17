# A production cluster had no archive by default

**Found by** the manual, which stated it as a limit.

**How it showed.** `init` and `restore` for separate machines wrote a cluster with no archive if the option was forgotten, even when the restore came
from one. They only printed a sentence about it.

**Cause.** There is no location that could be a default.

**Fix.** Beyond loopback, both demand `--archive`, which may be `none`.

**Test.** `InitCommandTest.refusesWhatCouldNotWork` and `aRestoreBeyondLoopbackDemandsAChoiceOfArchiveToo`.

**Cost.** Scripts that want no archive must say so.
