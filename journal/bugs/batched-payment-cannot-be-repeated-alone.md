# A payment that a batch made gets 413 when it is repeated alone (open)

**Found by** an independent tester, a model.

**How it showed.** A valid payment with 72 KB of escaped metadata was made in a batch. The same key and body alone got 413.

**Cause.** A batch's item has no limit of its own. Valid metadata can take 135 KB if every character is escaped, and a body may have 64 KiB.

**Fix.** None yet. Limiting the items would refuse requests that work today. Raising the limits of a body and of a stream's line is right, and needs the
clients' limit and the charge for memory raised with them. A 413 records nothing, so the key still cannot pay twice.

**Test.** `LongAnswersTest.aPaymentThatABatchMadeCanBeRepeatedAlone`, which is expected to fail.

**Cost.** None.
