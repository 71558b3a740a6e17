# A shard that had been down gave an old charge's refund to the payment that reused its key

**Found by** the simulation of bare shards, in seed 18019353 on 92543bb3. The tester of the fixes to moved keys, a model, had named a like lead. It was not shown on real nodes.

**How it showed.** A key had expired on its own shard, and was used again for a payment on a shard that had been down for three days. A new refund of the first payment's charge went to the second payment.

**Cause.** A shard doubts a fact's age only once some key may have expired. It judged that by its own running time, and allowed any other shard only a day more.

**Fix.** From cluster version 5 it judges by the calendar, which no shard's running time can exceed. Only the test of a fact's amount still waits for the shard's own running time. It guards nothing
that the key's owner lets pass, but for keys from before 0.4.0.

**What failed.** The first fix went by the calendar for amounts too. After a jump of the date, a young ledger then listed a fact that was larger than its payment as `unmatched`. About one bare seed in 700 found
that, such as 22005554. Going by the calendar only for charges failed the first seed again, which has a stale `timestamp`.

**Test.** `ReusedKeysTest.noChargeGoesToAReusedKeyThoughThePaymentsShardHasBeenDown`, and the one after it.

**Cost.** A young ledger that has been stopped for long lists a stale fact as `unmatched` sooner, as any older ledger does. Version 4 keeps its rule, so that its entries replay.
