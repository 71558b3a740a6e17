# The Java client dropped a fee that was given beside splits

**Found by** an independent tester, a model.

**How it showed.** A payment with a fee of 50, and splits whose fees were 0, was applied with no fee. The API rejects the same fields.

**Cause.** The client removed `fee` from any payment or capture with splits, since its own factories put the splits' sum there.

**Fix.** It is removed only if it is that sum, or 0, which is how a `long` says that none was given. Any other is sent, and the ledger rejects it.
`payledger pay` and `hold capture` had relied on the removal, as `CommandsTest` showed, and now send no fee beside their splits.

**Test.** `BodiesTest.aFeeThatDisagreesWithTheSplitsIsLeftForTheLedgerToReject`.

**Cost.** Such a request is now `Unknown` with `invalid_request`.
