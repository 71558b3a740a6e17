# Early notices of many charges stopped a shard

**Found by** the test that takes the documented limits together (`LimitsTogetherTest`), on its first run.

**How it showed.** 2,000 refunds and disputes of 100 charges waited for one payment. That payment's entry held every replica for 34 s, and the manual allows ten times as many notices.

**Cause.** A payment's row lists its charges, and each further charge has an exception that states the present sums. Every waiting notice wrote that row and those 99 exceptions again.
Each waiting failure of a charge also went through all the refunds before it.

**Fix.** From cluster version 7, the row and those exceptions are written once, after the last waiting notice. That also holds for the notices that wait for a hold's capture. If over 200 notices wait, the failures go first.
The money and the exceptions end the same, since they are functions of the facts.

**Tests.** `EntryWorkTest.waitingFactsOfManyChargesWriteTheirPaymentAndItsExceptionsOnce` and `waitingFailuresDoNotEachGoThroughAllRefunds`.

**Cost.** One more read for a payment that has waiting notices.
