# After a long outage of one shard, an old charge's refund went to the payment that reused its key

**Found by** the tester of connectors, a model, by reading. A scripted test showed it. It was not shown on real nodes, since it takes days.

**How it showed.** A key expired and was used again, for a payment of the same amount on a shard that had been down for 21 days. A new refund of the first payment's charge went to the second payment.

**Cause.** A charge is doubted if it was made over half a key's life before its payment. The shard left its own downtime out of that, since it may have been a jump of the date.

**Fix.** From cluster version 5 the key's owner judges it too, by the calendar, if the key has had an earlier use. So a wrong date can cast doubt only on a key that has been reused.

**What failed.** The first fix took the charge's age from the time of its refund or dispute. The tester of that fix, a model, showed on a real node that it did not hold: the charge's own notice has no such time,
so it was applied, and the refund followed it when its event came again. That fix is undone.

**Test.** `ReusedKeysTest.noChargeGoesToAReusedKeyThoughThePaymentsShardHasBeenDown`, with seven stops.

**Cost.** One or two more reads for a notice of an old charge that names a key. If a capture reuses a key, and its hold was charged over half a key's life earlier, that charge is `unmatched` until it names the payment by id.
