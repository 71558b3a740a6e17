# A shard never started beside a slow archive that answered everything

**Found by** a tester, whose bucket took 1 s a request after a long outage. No payment was made in 120 s.

**Cause.** Once the replicas have dropped the log that the archive ends in, comparing the two takes up to four requests. Each try had 3 s, and threw a late result away.
A reading of the archive that ended between two tries was thrown away too.

**Fix.** `LateAnswers` keeps both for the next try: a reading for 6 s, since claims can change, and a comparison for as long as it concerns the same replica and the same end, up to ten minutes.
A longer patience would only have moved the limit, and would have slowed every election during an outage.

**Test.** `LateAnswersTest`. The simulation's store takes no time, so only the tester's bucket shows the whole story.
