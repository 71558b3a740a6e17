# A payment that a batch made got 413 when it was repeated alone

**Found by** an independent tester, a model.

**How it showed.** A valid payment with 72 KB of escaped metadata was made in a batch. The same key and body alone got 413.

**Cause.** A batch's item has no limit of its own. Valid metadata can take 135 KB if every character is escaped, and a body could have 64 KiB.

**Fix.** A body may have 256 KiB, and a stream's line 512 KiB. Limiting the items instead would have refused requests that work. Memory is charged by
a body's real size, so that needed no change. The clients keep their limit of 127 KiB: they send UTF-8, in which the largest metadata takes 68 KB, and
nodes of 0.6.0 take no longer line.

**Test.** `LongAnswersTest.aPaymentThatABatchMadeCanBeRepeatedAlone`.

**Cost.** One request can hold four times as much memory, within the same total.
