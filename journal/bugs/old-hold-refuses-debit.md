# A hold that expired during an upgrade's stop still got a debit refused for good

**Found by** the tester of [that fix](expired-hold-refuses-debit.md), a model.

**How it showed.** A hold was placed under 0.4.0, and its one node was stopped past `expires`, upgraded and finalized. A payment that needed those funds got a recorded 402.

**Cause.** An old hold was listed by its `expires` only when the sweep put it off at version 5. The first sweep after the start had done that at version 4.

**Fix.** At version 5 a shard walks its open holds once, 2,000 in an entry, and lists them (`HoldWalk`). Until the walk is far enough, all that an account holds counts as in doubt.

**Test.** `OldHoldsInDoubtTest`.

**Cost.** One read of each open hold after `finalize`.
