# A backlog of reads made nodes refuse every payment

**Found by** a model that was looking for why payments starved for two minutes after 132 machines lost power. An independent tester (a model) had seen that collapse.

**How it showed.** 48 nodes were killed under load and started again. For the next 40 s, most payments that failed got 503: "this node reaches too few shards to check API keys". At first that was 22,000 a second, while 5,400 were served.
Every shard had a leader. No answer was wrong.

**Cause.** A node trusts its API keys for 2 s from the start of a read of the revocations, and that was an ordinary read. A leader answered about three rounds of 3 ms between two entries, so once entries took
hundreds of milliseconds, reads had a few percent of its loop. All then waited for 1.5 s, and most were dropped. A node whose lease had run out read up to nine lists every 100 ms, which made it worse.

**Fix.** Small reads of registers go to the front of a leader's line. A round's slice grows with the wait of its oldest read, to 50 ms. A read that has reached its place in the log is answered for 2.7 s.
A node without a lease waits a tick longer for each read that is unanswered, up to half a second.

**Test.** `ShardHostTest.aReadOfARegisterGoesBeforeTheReadsThatWait` and the two tests after it, and `LapsedLeaseTest`.

**Cost.** While reads wait for over 50 ms at a leader, they take more of its time from payments. After an outage of all shards, the first answer can come up to 0.4 s later.
[The collapse](../the-collapse.md) has the measurements.
