# A shard that had been down gave an old charge's refund to the payment that reused its key

**Found by** the simulation of bare shards, in seed 18019353 on 92543bb3. The tester of the fixes to moved keys, a model, had named a like lead. It was not shown on real nodes.

**How it showed.** A key had expired on its own shard, and was used again for a payment on a shard that had been down for three days. A new refund of the first payment's charge went to the second payment.

**Cause.** A shard doubts a fact's age only once some key may have expired. It judged that by its own running time, and allowed any other shard only a day more.

**Fix.** From cluster version 5 it judges by the calendar, which no shard's running time can exceed.

**Test.** `ReusedKeysTest.norDoesOneOfItsChargeThoughThePaymentsShardHasBeenDown`.

**Cost.** A young ledger that has been stopped for long lists a stale fact as `unmatched` sooner, as any older ledger does. Version 4 keeps its rule, so that its entries replay.
