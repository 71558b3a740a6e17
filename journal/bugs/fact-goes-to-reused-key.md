# A fact about an old payment could go to a new one that reused its key

**Found by** the developers, models. The manual admitted it.

**How it showed.** A key expires and is used again. A new refund of the old payment, in the ledger's own format and named by
`payment_key`, was applied to the new payment.

**Cause.** Once a key had expired, nothing led from it to its old payment. The notice and everything that the ledger could look
up were then the same as if the key had been used once, and in that case the notice must be applied.

**Fix.** From cluster version 5, each first claim of a key leaves a lasting row on the key's shard (`KeyUses`). The rows move with
their slots, and a mending writes those of the claims that it finds. A refund, dispute or failure that names a key with a use that has
ended is listed and moves nothing, unless its charge has an age to judge by. From version 6, [every notice is](../reused-keys.md). A row starts with the period of its use, and two uses are
never in one period. So a payment writes its row without reading any, and the rows need no filter. Only such a notice reads them.

Uses from before version 5 are filled in after `finalize` (`Backfill`). Each shard walks over its claims, and then over its journal, where a payment has borne its key's prefix since 0.4.0.
The janitor carries each page to the keys' owners, and only then is the step logged. One use may be found twice, so these rows have shorter periods of their own, which tell whether it came before the present claim.
A fence starts the walk again if the forced shard may have lost its rows.

**A use from before 0.4.0** whose claim had expired by `finalize` has left no trace, so any key may be such a one. From cluster version 7, each shard that has a backfill looks for such a payment at the start of its journal
(`UntracedKeySearch`). If it finds one, it tells every shard, and later shards hear of it with their slots. A notice by key that could move money and has no charge's age is then only listed, for good.
A success and a charge with an age are still judged by their times, since refusing those would stop every checkout by key. Until the walk has ended, a notice that names a key gets 503.

**Test.** `ReusedKeysTest`, `BackfillTest`, of which `aKeyThatPaidAndExpiredBeforeVersion4IsKnownToHaveBeenUsed` was expected to fail until version 7, `MendingTest.aLostUseOfAKeyFromBeforeVersion5IsRememberedAgain` and
`MendingTest.aUseOfAKeyThatWasLostIsRememberedAgain`. The model used to demand that such a refund go to the new payment, and now demands that it does not.

**Cost.** A new table and rule. Each keyed request writes one more row, of about 12 bytes, which is kept for ever. A move copies all such rows of its
slots before it pauses them. Such a notice reads a block of each of the table's files, on a worker. A right refund of the new payment
is listed too if it names the key, since nothing tells it from the old one's. The walk reads the whole journal once, and writes a row for each old payment.

**What did not work.** A trial build kept a row only for each key that a notice had named. The refund still went to the new payment if no
notice had named the first use, and the rows' filters stayed in memory for good. Rows that start with the key would need a scan, which passes over the
whole memtable for each notice. Listing every refund that names a key, once the ledger is a month old, stops all of them for callers who never
reuse a key. Searching the journal reads every shard's whole history for each notice.

**What that fix broke.** An independent tester, a model, found that such a ledger also refused a success by key that named its charge, so new card payments stayed pending. A charge in the ledger's
own format has no age. Successes are now spared whatever their form (`BackfillTest.aLedgerWithUntracedKeysStillTakesAChargesSuccessByKey`).

That spared too much, as another tester, a model, saw once: an old success with a smaller total gave the rest of the new payment back.
One whose total is not the payment's amount is now listed (`BackfillTest.butNotOneForAnotherAmount`), so such a ledger needs the id for a
partial capture. One for the same amount looks exactly like the new payment's own, and still confirms it. The test after that one pins this.
