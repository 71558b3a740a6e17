# A survivor cut last entries that had been committed

**Found by** the developer who wrote [the check of a survivor's last entries](deposed-leader-opens-beside-retry.md), a model, and by that check's random stories. No release had the bug.

**How it showed.** The survivor held an acknowledged payment without knowing it to be committed, and then missed a whole move of its slot. Forcing set the payment aside if the slot's new shard had been forced
too, if the key had expired, or if the slot had moved on again.

**Cause.** The check took any answer but the claim for proof that there was none. A shard in doubt shows no claim, a former owner only points onward, and an expired claim is gone.

**Fix.** Only proof cuts an entry (`TailCheck`). It needs no new rule.

- It asks every shard that has had the whole slot, and each shows the claim or the home that it keeps, whether or not it may answer for it (`Query.Anyway`). A shard logs a slot's arrival after all of its rows, so
  even a forced one has them. That also removed the wait for a slot that was between two other shards.
- Once the key may have expired, a missing claim proves nothing. The entry is then cut only for a result or a transaction under the same key within that key's life. Transactions bear their key's prefix for good.
- Where no proof can be had the order is declined: a leader of 0.4.0 passes over the new field, and a transaction of 0.3.0 has no prefix.

**Tests.** The seven tests of `ForcedTailTest` from `alsoIfTheirNewShardWasForcedToo` on, and `ReplacedSurvivorTest.alsoIfTheNewShardIsForcedFirst` on whole nodes. The stories of
`ForcedQuorumTest.aSurvivorKeepsAllOfItsLastEntriesThatWereCommitted` used to excuse a cut after a second loss or a slot's return, and now excuse none.

**Cost.** Two queries have one more field. For an entry that is older than a key's life, the order waits for a read of 32 days of its payer's entries.

**What was turned down.** Waiting for the new shard's doubt to end never ends, since its mending needs the survivor.
