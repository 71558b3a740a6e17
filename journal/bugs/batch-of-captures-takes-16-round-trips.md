# A batch of captures took 16 round trips

**Found by** an independent tester, a model.

**How it showed.** With 400 ms for each fsync on one shard, 995 captures in a batch took 10.2 s, where 0.6.0 took 2.1 s.

**Cause.** Any of those answers [may repeat a large record](batch-of-captures-stops-node.md), so only 64 ran at a time, and each round waited for the slow shard.

**Fix.** From cluster version 9 they all start at once, each in a `Command.Brief`. The shard applies it as usual, but leaves a record of over 512 bytes out of its reply, and gives its size.
The batch fetches those with a replay, as many at a time as fit in 512 KB.

| Other option | Why it was not built |
|---|---|
| Let more run once the first answers were small | The crash would come back for a batch whose later records are large |
| A budget for each frame of replies | Frames mix batches, and a batch has frames on every shard, so it would bound nothing |
| Read each record's size first | Every batch would pay one more round trip |

**A second fix.** An independent tester, a model, saw applied items get 429 beside a slow disk, since their replays stood in the shard's line again. A replay now counts as admitted,
and gets 503 if it still fails (`LongAnswersTest.anItemThatWasAppliedNeverGets429`).

**Tests.** `SilentShardTest.aBatchOfSmallCapturesTakesFewRoundTrips` failed before. `LongAnswersTest.largeRecordsAfterManySmallOnesComeAFewAtATime` guards the bound, and
`recordsOfAKilobyteTakeFewRoundTrips` the second pass. The tester's slow disk was not set up again.

**Cost.** An item with a large record is logged twice. If its replay fails, it gets 503 although it was applied, and a retry gets the answer. All of a batch's items now run even if its
caller leaves during a long answer. Records just under the limit can make a first part of about 3 MB, which 64 large ones could before too.
