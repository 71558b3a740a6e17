# A capture was put off in every entry

**Found by** an independent tester, a model.

**How it showed.** 2,000 notices waited for a capture's key, and five for its hold. Every try got 503. No release had
this.

**Cause.** The key's notices spent the entry's [allowance](../entry-work.md) before the capture ran, which then found
none left for the hold's.

**Fix.** A key's notices are counted once they have been applied.

**Test.** `EntryWorkTest.aCaptureIsNotPutOffByItsOwnWaitingFacts`.
