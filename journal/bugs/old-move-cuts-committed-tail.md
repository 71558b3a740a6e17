# An unfinished move of 0.3.0 made an order cut committed entries

**Found by** seed 7022178 of `ForcedQuorumTest`, after an upgrade.

**How it showed.** A copy held an acknowledged payment without knowing it to be committed. Release 0.3.0 had handed the key's slot over, and it had yet to arrive. The order cut the payment.

**Cause.** The check asks a slot's owner for the claim, or else the last shard to hand it over. That release noted no handover, so no shard qualified, and shard 0 was asked. It never had the claim.

**Fix.** A handover that has yet to end counts too (`Verdict.Obey.holderOf`).

**Test.** `MilestonesTest.aCommittedTailIsKeptThoughItsKeysSlotIsInAnUnfinishedMoveOfTheFirstReleases`.
