# A backup waited for a time that the archive would never hold

**Found by** a developer, a model, in a new test.

**How it showed.** A backup into the archive of a cluster that had just started waited 40 s and exited with 3.

**Cause.** It insisted on the time at which it began, which lay before the first checkpoint. The same holds within any gap.

**Fix.** It takes the archive's newest time, once that is no earlier.

**Test.** The tests of `SharedLocationTest` that back up a new cluster at once. Three of their four runs failed so before the fix.

**Cost.** None.
