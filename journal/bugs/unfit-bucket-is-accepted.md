# A bucket that overwrites, or lists out of order, was accepted

**Found by** a tester, on stand-ins. One restore had 7 of 78 payments and exited with 0. Another lost 31 s to a late upload.

**Cause.** Nothing tried the two things that the log relies on.

**Fix.** `requireFit` tries both when an archive is set, and at each start, in four requests. A listing of a range also fails if its answer is out of order. A node that finds its present bucket unfit lists that and goes on uploading, since stopping would lose more.

**Test.** `BucketHabitsTest`.
