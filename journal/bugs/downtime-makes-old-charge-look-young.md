# After a long outage of one shard, an old charge's refund went to the payment that reused its key

**Found by** the tester of connectors, a model, by reading. A scripted test showed it. It was not shown on real nodes, since it takes days.

**How it showed.** A key expired and was used again, for a payment of the same amount on a shard that had been down for 21 days. A new refund of the first payment's charge went to the second payment.

**Cause.** A charge is doubted if it was made over half a key's life before its payment. The shard left its own downtime out of that, since it may have been a jump of the date.

**Fix.** The processor dates both the charge and its refund or dispute. From cluster version 5, the time between those, less the payment's age by the calendar, also counts. A wrong date on the ledger's side cannot lengthen that by jumping ahead.

**Test.** `ReusedKeysTest.norDoesOneOfItsChargeThoughThePaymentsShardHasBeenDown`, with seven stops.

**Cost.** None on a payment's path. A notice of the charge itself has no second time, and is judged as before.
