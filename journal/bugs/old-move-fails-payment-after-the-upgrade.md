# A charge's move that was planned before version 8 failed a payment after the upgrade

**Found by** an independent tester, a model, after [two narrower fixes](old-move-repeated-after-the-upgrade.md).

**How it showed.** A node was paused inside a move while the upgrade was finalized, and the first key then paid. The node woke and failed that payment. If the label returned, the charge confirmed none.

**Cause.** The earlier fixes made a stale step lose to a newer one. Where no other event of the charge had come, there was no newer one.

**Fix.** A shard at version 8 refuses every step of a move that has no generation, and records nothing. The node reads the file again and plans the move by the new rules, or answers 503 if it has
not heard of version 8 yet. Entries from before that version replay as they did. Steps that already wait under a key still count as older than any generation.

The refusal helps only if nothing final happens before the step that is refused, so four things were put in order.

- A move to an existing payment confirmed that in the commit that saved the move. It now waits until the first key has been told. Taking a move back asks the target by id whether it has the charge, since 0.7.0 may have told it.
- A move is listed after the first key has been told, so nothing needs to withdraw it.
- A second edit overwrote an unfinished move, whose first key then never heard of it, and two payments were confirmed. That key is now told first.
- One reading of a file asked for the cluster version several times, and could mix both sets of rules. It now asks once. This was found by reading, and has no test.

**What stays.** A failure that a shard took before version 8 is final. If 0.7.0 had confirmed the target and was then cut off, the first key's payment must fail too, or the charge would confirm two.

**Test.** In `StripeMovesTest`, `aChargeThatReturnsAfterSuchAPauseConfirmsOnePayment`, `suchAPauseInAMoveToASaleThatExistsFailsNoPayment` and `anEditThatIsPausedAcrossTheFinalizationForgetsNoUnfinishedMove` failed before the change.
