# An outdated copy held back the one that could be forced

**Found by** seed 2000013675. The simulated operator was first made to avoid it.

**How it showed.** Two survivors had equal logs, and another shard remembered an order of the second. The operator ordered both every 12 s. The first won the tie each time, bound the second for 10 s,
and was then declined for lacking that order. The shard never served. Nothing was lost.

**Fix.** A copy that its check has found wanting, beside a peer that has one too, lets 13 s pass before it makes its next claim. The peer is free by then, and its claim goes first.

| Not chosen | Why |
|---|---|
| Lose the tie, by a flag in the claim | The peer is still bound from the round before, and is bound again before its next order |
| Repeat the refusal at once | It can cease to be true, and it tells the operator to restore a backup |
| Stand back after any refusal | The usual one asks for another shard's nodes, and the outage would then last 13 s longer |

**Test.** `ExaminedOrderTest.aCopyThatWasFoundWantingHoldsNoPeerBackThoughBothAreOrderedAgainAndAgain`. The seed passes when this fix alone is put on the commit where it failed.
